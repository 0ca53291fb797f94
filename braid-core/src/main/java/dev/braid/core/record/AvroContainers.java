package dev.braid.core.record;

import dev.braid.core.avro.AvroCursor;
import dev.braid.core.avro.AvroType;
import dev.braid.core.plan.InputRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Binds Avro's records, maps, unions and arrays to declared fields. A record or a map reads like a
 * JSON object. The declared columns bound the recursion, also for a recursive schema.
 */
final class AvroContainers {
  /** How well a field's name or alias matches a declared name, from worst to best. */
  private enum MatchKind {
    INEXACT_ALIAS,
    EXACT_ALIAS,
    INEXACT_NAME,
    EXACT_NAME
  }

  private record FieldMatch(int index, MatchKind kind) {}

  private final InputRules rules;

  AvroContainers(InputRules rules) {
    this.rules = rules;
  }

  AvroBinding bindValue(AvroType type, Field field) {
    FieldIndex members = field.members;
    JsonArray array = field.value.array;
    return switch (type.getKind()) {
      case UNION -> bindUnion(type, field);
      case RECORD ->
          members == null
              ? bindMismatch(type, field, JsonType.OBJECT)
              : bindRecord(type, field, members);
      case MAP ->
          members == null
              ? bindMismatch(type, field, JsonType.OBJECT)
              : bindMap(type.getChild(0), field, members);
      case ARRAY ->
          array == null
              ? bindMismatch(type, field, JsonType.ARRAY)
              : bindArray(type.getChild(0), field, array);
      default -> AvroScalar.bindScalar(type, field, rules);
    };
  }

  private static AvroBinding bindMismatch(AvroType type, Field field, JsonType actual) {
    return (cursor, depth) -> {
      cursor.skipValue(type, depth);
      field.setJsonType(actual);
    };
  }

  /** Branches are bound at their first use, since nested unions have exponentially many paths. */
  private AvroBinding bindUnion(AvroType type, Field field) {
    @Nullable AvroBinding[] branches = new AvroBinding[type.getChildCount()];
    return (cursor, depth) -> {
      int index = cursor.readIndex(branches.length);
      AvroBinding branch = branches[index];
      if (branch == null) {
        branch = bindValue(type.getChild(index), field);
        branches[index] = branch;
      }
      branch.readValue(cursor, depth + 1);
    };
  }

  private AvroBinding bindRecord(AvroType type, Field field, FieldIndex members) {
    @Nullable AvroBinding[] bindings = new AvroBinding[type.getChildCount()];
    matchFields(type, members)
        .forEach(
            (member, match) ->
                bindings[match.index] =
                    combineBindings(
                        bindings[match.index], bindValue(type.getChild(match.index), member)));
    return (cursor, depth) -> {
      cursor.countValues(bindings.length, depth);
      for (int index = 0; index < bindings.length; index++) {
        AvroBinding binding = bindings[index];
        if (binding == null) {
          cursor.skipValue(type.getChild(index), depth + 1);
        } else {
          binding.readValue(cursor, depth + 1);
        }
      }
      field.setJsonType(JsonType.OBJECT);
    };
  }

  /** Returns the best match of each declared member. Of equally good ones, the last counts. */
  private static Map<Field, FieldMatch> matchFields(AvroType type, FieldIndex members) {
    Map<Field, FieldMatch> matches = new LinkedHashMap<>();
    for (int index = 0; index < type.getChildCount(); index++) {
      List<String> names = new ArrayList<>(Arrays.asList(type.getFieldName(index)));
      names.addAll(type.listFieldAliases(index));
      for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
        FieldIndex.Match match = members.findField(names.get(nameIndex));
        if (match != null) {
          matches.merge(
              match.field(),
              new FieldMatch(index, classifyMatch(nameIndex > 0, match.isExact())),
              (earlier, later) -> later.kind.compareTo(earlier.kind) >= 0 ? later : earlier);
        }
      }
    }
    return matches;
  }

  private static MatchKind classifyMatch(boolean isAlias, boolean isExact) {
    if (isAlias) {
      return isExact ? MatchKind.EXACT_ALIAS : MatchKind.INEXACT_ALIAS;
    }
    return isExact ? MatchKind.EXACT_NAME : MatchKind.INEXACT_NAME;
  }

  /** A source may declare a renamed field under both of its names. */
  private static AvroBinding combineBindings(@Nullable AvroBinding first, AvroBinding second) {
    if (first == null) {
      return second;
    }
    return (cursor, depth) -> {
      int start = cursor.getPosition();
      first.readValue(cursor, depth);
      cursor.rewindTo(start);
      second.readValue(cursor, depth);
    };
  }

  private AvroBinding bindMap(AvroType valueType, Field field, FieldIndex members) {
    Map<Field, AvroBinding> bindings = new HashMap<>();
    return (cursor, depth) -> {
      for (long count = cursor.readBlockCount(depth);
          count > 0;
          count = cursor.readBlockCount(depth)) {
        for (; count > 0; count--) {
          FieldIndex.Match match = readKey(cursor, members);
          if (match == null || (!match.isExact() && match.field().hasExactName())) {
            cursor.skipValue(valueType, depth + 1);
          } else {
            readEntry(
                cursor,
                depth + 1,
                match,
                bindings.computeIfAbsent(match.field(), member -> bindValue(valueType, member)));
          }
        }
      }
      field.setJsonType(JsonType.OBJECT);
    };
  }

  private static FieldIndex.@Nullable Match readKey(AvroCursor cursor, FieldIndex members) {
    int start = cursor.skipSizedBytes();
    int end = cursor.getPosition();
    return JsonStrings.isValidUtf8(cursor.getBytes(), start, end)
        ? members.findField(cursor.getBytes(), start, end - start)
        : null;
  }

  private static void readEntry(
      AvroCursor cursor, int depth, FieldIndex.Match match, AvroBinding binding) {
    Field member = match.field();
    if (member.members != null) {
      // Of two entries with one key, the last counts as a whole.
      member.members.markMissing();
    }
    binding.readValue(cursor, depth);
    if (!match.isExact()) {
      member.markInexactName();
    }
  }

  private static AvroBinding bindArray(AvroType elementType, Field field, JsonArray array) {
    return (cursor, depth) -> {
      int arrayStart = cursor.getPosition();
      array.startAvroElements(elementType);
      for (long count = cursor.readBlockCount(depth);
          count > 0;
          count = cursor.readBlockCount(depth)) {
        for (; count > 0; count--) {
          int start = cursor.getPosition();
          cursor.skipValue(elementType, depth + 1);
          array.addElement(start, cursor.getPosition());
        }
      }
      field.value.setText(cursor.getBytes(), arrayStart, cursor.getPosition() - arrayStart);
      field.setJsonType(JsonType.AVRO_ARRAY);
    };
  }
}
