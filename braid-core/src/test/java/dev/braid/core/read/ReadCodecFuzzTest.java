package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.channel.DecoderFuzzer;
import org.junit.jupiter.api.Test;

class ReadCodecFuzzTest {
  private static final byte[] SAMPLE = DecoderFuzzer.createOnes(Long.BYTES + 42);

  @Test
  void mutatedQueryIsDecodedOrRefused() {
    DecoderFuzzer.fuzzDecoder(SAMPLE, bytes -> ReadQuery.readFrom(new ByteReader(bytes)));
  }

  @Test
  void mutatedReplyIsDecodedOrRefused() {
    DecoderFuzzer.fuzzDecoder(SAMPLE, bytes -> ReadReply.readFrom(new ByteReader(bytes)));
  }

  @Test
  void mutatedPageMessagesAreDecodedOrRefused() {
    byte[] sample = DecoderFuzzer.createOnes(2 * Long.BYTES + 40);
    DecoderFuzzer.fuzzDecoder(sample, bytes -> PageQuery.readFrom(new ByteReader(bytes)));
    DecoderFuzzer.fuzzDecoder(sample, bytes -> PageReply.readFrom(new ByteReader(bytes)));
  }
}
