package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.FormatException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Reads the sections that a {@link SectionWriter} has written, in any order. */
final class SectionReader {
  private final Map<Section, ByteReader> contents = new EnumMap<>(Section.class);

  SectionReader(ByteReader reader) {
    while (reader.hasRemaining()) {
      Section section = Section.parseTag(reader.readByte());
      int length = reader.readInt();
      ByteReader content = new ByteReader(reader.getArray(), reader.skipBytes(length), length);
      if (contents.put(section, content) != null) {
        throw new FormatException("checkpoint metadata has section " + section + " twice");
      }
    }
  }

  <T> T readSection(Section section, Function<ByteReader, T> contentReader) {
    return readOptionalSection(section, contentReader)
        .orElseThrow(() -> new FormatException("checkpoint metadata lacks section " + section));
  }

  <T> Optional<T> readOptionalSection(Section section, Function<ByteReader, T> contentReader) {
    ByteReader content = contents.get(section);
    if (content == null) {
      return Optional.empty();
    }
    T value = contentReader.apply(content);
    if (content.hasRemaining()) {
      throw new FormatException(
          "section %s of checkpoint metadata has %d trailing bytes"
              .formatted(section, content.getRemaining()));
    }
    return Optional.of(value);
  }
}
