package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteWriter;
import java.util.function.Consumer;

/** Appends sections: a tag (1 byte), the content's length (4 bytes) and the content. */
final class SectionWriter {
  private final ByteWriter writer;

  SectionWriter(ByteWriter writer) {
    this.writer = writer;
  }

  void writeSection(Section section, Consumer<ByteWriter> contentWriter) {
    writer.writeByte(section.getTag());
    int lengthPosition = writer.size();
    writer.writeInt(0);
    contentWriter.accept(writer);
    writer.setInt(lengthPosition, writer.size() - lengthPosition - Integer.BYTES);
  }
}
