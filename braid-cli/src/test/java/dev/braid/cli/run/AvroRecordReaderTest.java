package dev.braid.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.avro.WriterSchema;
import dev.braid.core.record.RegistryPrefix;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroRecordReaderTest {
  private static final WriterSchema.Parsed SCHEMA = WriterSchema.parseSchema("\"bytes\"");
  private static final int RECORD_COUNT = 10_000;
  private static final int VALUE_BYTES = 60;

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2"})
  void blockIsReadThroughASmallerBuffer(String codec) throws IOException {
    AvroRecordReader records = openReader(codec, createBlock(codec));

    Random random = new Random(1);
    for (int index = 0; index < RECORD_COUNT; index++) {
      assertThat(records.advanceRecord()).isTrue();
      int end = records.getStart() + records.getLength();
      assertThat(records.getLength()).isEqualTo(RegistryPrefix.LENGTH + 1 + VALUE_BYTES);
      assertThat(Arrays.copyOfRange(records.getBytes(), end - VALUE_BYTES, end))
          .isEqualTo(generateValue(random));
    }

    assertThat(records.advanceRecord()).isFalse();
    assertThat(records.getBytes().length).isLessThan(RECORD_COUNT * VALUE_BYTES / 4);
  }

  @Test
  void snappyChecksumIsVerified() throws IOException {
    byte[] block = createBlock("snappy");
    block[block.length - 1]++;
    AvroRecordReader records = openReader("snappy", block);

    assertThatThrownBy(
            () -> {
              for (int index = 0; index <= RECORD_COUNT; index++) {
                records.advanceRecord();
              }
            })
        .hasMessageContaining("checksum");
  }

  @Test
  void snappyCopyMayReferToTheStartOfItsBlock() throws IOException {
    byte[] expected = new byte[300_004];
    new Random(1).nextBytes(expected);
    System.arraycopy(expected, 0, expected, 300_000, 4);
    CRC32 checksum = new CRC32();
    checksum.update(expected);
    // The length, a literal with a length of four bytes, and a copy with an offset of four bytes.
    ByteBuffer block = ByteBuffer.allocate(300_017).order(ByteOrder.LITTLE_ENDIAN);
    block.put(new byte[] {(byte) 0xE4, (byte) 0xA7, 0x12});
    block.put((byte) (63 << 2)).putInt(299_999).put(expected, 0, 300_000);
    block.put((byte) (3 << 2 | 3)).putInt(300_000);
    block.order(ByteOrder.BIG_ENDIAN).putInt((int) checksum.getValue());

    assertThat(
            AvroCodec.SNAPPY
                .openStream(new ByteArrayInputStream(block.array()), block.limit())
                .readAllBytes())
        .isEqualTo(expected);
  }

  private static AvroRecordReader openReader(String codec, byte[] block) throws IOException {
    InputStream values =
        AvroCodec.parseName(codec).openStream(new ByteArrayInputStream(block), block.length);
    return new AvroRecordReader(values, RECORD_COUNT, SCHEMA);
  }

  /** Returns the compressed content of a file's only block. */
  private static byte[] createBlock(String codec) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Random random = new Random(1);
    int headerLength;
    try (DataFileWriter<ByteBuffer> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.setCodec(CodecFactory.fromString(codec)).setSyncInterval(1 << 20);
      writer.create(Schema.create(Schema.Type.BYTES), file).flush();
      headerLength = file.size();
      for (int index = 0; index < RECORD_COUNT; index++) {
        writer.append(ByteBuffer.wrap(generateValue(random)));
      }
    }
    int length = file.size() - headerLength - DataFileConstants.SYNC_SIZE;
    Decoder decoder =
        DecoderFactory.get().binaryDecoder(file.toByteArray(), headerLength, length, null);
    assertThat(decoder.readLong()).isEqualTo(RECORD_COUNT);
    return decoder.readBytes(null).array();
  }

  /** The second half can be compressed. */
  private static byte[] generateValue(Random random) {
    byte[] prefix = new byte[VALUE_BYTES / 2];
    random.nextBytes(prefix);
    return Arrays.copyOf(prefix, VALUE_BYTES);
  }
}
