package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.Payload;
import java.util.ArrayList;

/** An owner's answer to a {@link PageQuery}. */
record PageReply(long readId, PageResult page) implements Payload {
  static PageReply readFrom(ByteReader reader) {
    long readId = reader.readLong();
    PageResult page = new PageResult(new ArrayList<>(), new ArrayList<>(), reader.readLong());
    while (reader.hasRemaining()) {
      page.keys().add(reader.readSizedBytes());
      page.rows().add(ReadReply.readAvailableResult(reader));
    }
    return new PageReply(readId, page);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(readId);
    writer.writeLong(page.endHash());
    for (int index = 0; index < page.keys().size(); index++) {
      byte[] key = page.keys().get(index);
      writer.writeSizedBytes(key, 0, key.length);
      ReadReply.writeAvailableResult(page.rows().get(index), writer);
    }
  }
}
