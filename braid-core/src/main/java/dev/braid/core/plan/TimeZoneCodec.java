package dev.braid.core.plan;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The stored form of a {@link TimeZoneTable}: the Base64 of these deflated varints and strings.
 *
 * <pre>
 * table       count, zone...
 * zone        count, name..., first offset, count, transition..., count, annual rule...
 * transition  seconds since the previous one or since 1970, offset after it
 * </pre>
 */
final class TimeZoneCodec {
  private TimeZoneCodec() {}

  static String encodeRules(Map<String, ZoneRules> rulesByName) {
    Map<ZoneRules, List<String>> namesByRules = new LinkedHashMap<>();
    rulesByName.forEach(
        (name, rules) ->
            namesByRules.computeIfAbsent(rules, unused -> new ArrayList<>()).add(name));
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(namesByRules.size());
    namesByRules.forEach(
        (rules, names) -> {
          writer.writeVarLong(names.size());
          names.forEach(writer::writeString);
          writeZone(rules, writer);
        });
    ByteArrayOutputStream deflated = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(deflated)) {
      output.write(writer.toByteArray());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Base64.getEncoder().encodeToString(deflated.toByteArray());
  }

  static Map<String, ZoneRules> decodeRules(String encodedRules) {
    ByteReader reader;
    try (InputStream input =
        new InflaterInputStream(
            new ByteArrayInputStream(Base64.getDecoder().decode(encodedRules)))) {
      reader = new ByteReader(input.readAllBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    Map<String, ZoneRules> rulesByName = new HashMap<>();
    for (int zoneCount = reader.readVarInt(); zoneCount > 0; zoneCount--) {
      List<String> names = new ArrayList<>();
      for (int nameCount = reader.readVarInt(); nameCount > 0; nameCount--) {
        names.add(reader.readString());
      }
      ZoneRules rules = readZone(reader);
      names.forEach(name -> rulesByName.put(name, rules));
    }
    return rulesByName;
  }

  private static void writeZone(ZoneRules rules, ByteWriter writer) {
    List<ZoneOffsetTransition> transitions = rules.getTransitions();
    writeOffset(
        transitions.isEmpty()
            ? rules.getOffset(Instant.EPOCH)
            : transitions.get(0).getOffsetBefore(),
        writer);
    writer.writeVarLong(transitions.size());
    long previousSecond = 0;
    for (ZoneOffsetTransition transition : transitions) {
      writer.writeSignedVarLong(transition.toEpochSecond() - previousSecond);
      writeOffset(transition.getOffsetAfter(), writer);
      previousSecond = transition.toEpochSecond();
    }
    writer.writeVarLong(rules.getTransitionRules().size());
    for (ZoneOffsetTransitionRule rule : rules.getTransitionRules()) {
      writer.writeVarLong(rule.getMonth().getValue());
      writer.writeSignedVarLong(rule.getDayOfMonthIndicator());
      writer.writeVarLong(rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue());
      writer.writeVarLong(rule.getLocalTime().toSecondOfDay());
      writer.writeBoolean(rule.isMidnightEndOfDay());
      writer.writeString(rule.getTimeDefinition().name());
      writeOffset(rule.getStandardOffset(), writer);
      writeOffset(rule.getOffsetBefore(), writer);
      writeOffset(rule.getOffsetAfter(), writer);
    }
  }

  /** The result has the zone's wall offsets, but not the history of its standard offset. */
  private static ZoneRules readZone(ByteReader reader) {
    ZoneOffset firstOffset = readOffset(reader);
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffset offset = firstOffset;
    long epochSecond = 0;
    for (int count = reader.readVarInt(); count > 0; count--) {
      epochSecond += reader.readSignedVarLong();
      ZoneOffset nextOffset = readOffset(reader);
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(epochSecond, 0, offset), offset, nextOffset));
      offset = nextOffset;
    }
    List<ZoneOffsetTransitionRule> annualRules = new ArrayList<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      annualRules.add(readAnnualRule(reader));
    }
    return ZoneRules.of(firstOffset, firstOffset, List.of(), transitions, annualRules);
  }

  private static ZoneOffsetTransitionRule readAnnualRule(ByteReader reader) {
    Month month = Month.of(reader.readVarInt());
    int dayOfMonth = (int) reader.readSignedVarLong();
    int dayOfWeek = reader.readVarInt();
    return ZoneOffsetTransitionRule.of(
        month,
        dayOfMonth,
        dayOfWeek == 0 ? null : DayOfWeek.of(dayOfWeek),
        LocalTime.ofSecondOfDay(reader.readVarInt()),
        reader.readBoolean(),
        ZoneOffsetTransitionRule.TimeDefinition.valueOf(reader.readString()),
        readOffset(reader),
        readOffset(reader),
        readOffset(reader));
  }

  private static void writeOffset(ZoneOffset offset, ByteWriter writer) {
    writer.writeSignedVarLong(offset.getTotalSeconds());
  }

  private static ZoneOffset readOffset(ByteReader reader) {
    return ZoneOffset.ofTotalSeconds((int) reader.readSignedVarLong());
  }
}
