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
import java.util.Arrays;
import java.util.Random;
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
