package dev.braid.simulation.checker;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the sizes of all production objects that are reachable from some roots, as a 64-bit JVM
 * with compressed references lays them out. It uses none of the product's own accounting. It stops
 * at the simulation's objects, which lead to all other machines, and which a library such as JOL
 * would follow. The JDK's containers are opened through their interfaces, and their overhead is
 * estimated.
 */
final class HeapMeter {
  private static final int OBJECT_HEADER_BYTES = 12;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;
  private static final int JDK_OBJECT_BYTES = 32;
  private static final Map<Class<?>, Integer> PRIMITIVE_BYTES =
      Map.of(
          boolean.class,
          1,
          byte.class,
          1,
          char.class,
          2,
          short.class,
          2,
          int.class,
          4,
          float.class,
          4,
          long.class,
          8,
          double.class,
          8);

  private record Layout(int sizeBytes, List<Field> references) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return computeLayout(type);
        }
      };

  /** {@code owner} is the nearest production class on the path to {@code target}. */
  private record Reference(Object target, Class<?> owner) {}

  private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Queue<Reference> pendingReferences = new ArrayDeque<>();

  private HeapMeter() {}

  /** Returns the bytes for each production class, including its arrays and containers. */
  static Map<Class<?>, Long> measureBytes(List<?> roots) {
    HeapMeter meter = new HeapMeter();
    roots.forEach(root -> meter.addReference(root, root.getClass()));
    Map<Class<?>, Long> bytesByOwner = new LinkedHashMap<>();
    while (!meter.pendingReferences.isEmpty()) {
      Reference reference = meter.pendingReferences.remove();
      long sizeBytes = meter.visitObject(reference.target(), reference.owner());
      bytesByOwner.merge(reference.owner(), (sizeBytes + Long.BYTES - 1) & -Long.BYTES, Long::sum);
    }
    return bytesByOwner;
  }

  private void addReference(@Nullable Object target, Class<?> owner) {
    if (target == null || target instanceof Enum) {
      return;
    }
    String name = target.getClass().getName();
    if (!name.startsWith("dev.braid.simulation.") && visitedObjects.add(target)) {
      boolean isOwner = name.startsWith("dev.braid.core.") || name.startsWith("dev.braid.state.");
      pendingReferences.add(new Reference(target, isOwner ? target.getClass() : owner));
    }
  }

  /** Queues what {@code object} refers to, and returns its own size. */
  private long visitObject(Object object, Class<?> owner) {
    Class<?> type = object.getClass();
    if (type.isArray()) {
      if (object instanceof Object[] elements) {
        Arrays.asList(elements).forEach(element -> addReference(element, owner));
      }
      return ARRAY_HEADER_BYTES
          + (long) Array.getLength(object) * getValueBytes(type.getComponentType());
    }
    if (type.getModule().isNamed()) {
      return JDK_OBJECT_BYTES + visitJdkContent(object, owner);
    }
    Layout layout = LAYOUTS.get(type);
    for (Field field : layout.references()) {
      try {
        addReference(field.get(object), owner);
      } catch (IllegalAccessException failure) {
        throw new LinkageError("cannot read " + field, failure);
      }
    }
    return layout.sizeBytes();
  }

  private long visitJdkContent(Object object, Class<?> owner) {
    if (object instanceof Map<?, ?> map) {
      map.forEach(
          (key, value) -> {
            addReference(key, owner);
            addReference(value, owner);
          });
      return (long) JDK_OBJECT_BYTES * map.size();
    } else if (object instanceof Collection<?> elements) {
      elements.forEach(element -> addReference(element, owner));
      return (long) (object instanceof Set ? JDK_OBJECT_BYTES : REFERENCE_BYTES) * elements.size();
    } else if (object instanceof String text) {
      return text.length();
    } else if (object instanceof BitSet bits) {
      return bits.size() / Byte.SIZE;
    } else if (object instanceof Optional<?> optional) {
      addReference(optional.orElse(null), owner);
    } else if (object instanceof AtomicReference<?> reference) {
      addReference(reference.get(), owner);
    } else if (object instanceof ByteBuffer buffer) {
      return buffer.capacity();
    }
    return 0;
  }

  private static Layout computeLayout(Class<?> type) {
    int sizeBytes = OBJECT_HEADER_BYTES;
    List<Field> references = new ArrayList<>();
    for (Class<?> current = type;
        !current.getModule().isNamed();
        current = current.getSuperclass()) {
      for (Field field : current.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          sizeBytes += getValueBytes(field.getType());
          if (!field.getType().isPrimitive()) {
            field.setAccessible(true);
            references.add(field);
          }
        }
      }
    }
    return new Layout(sizeBytes, references);
  }

  private static int getValueBytes(Class<?> type) {
    return PRIMITIVE_BYTES.getOrDefault(type, REFERENCE_BYTES);
  }
}
