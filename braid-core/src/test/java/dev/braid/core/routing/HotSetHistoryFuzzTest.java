package dev.braid.core.routing;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.channel.DecoderFuzzer;
import org.junit.jupiter.api.Test;

class HotSetHistoryFuzzTest {
  @Test
  void mutatedCheckpointMetadataIsDecodedOrRefused() {
    DecoderFuzzer.fuzzDecoder(
        DecoderFuzzer.createOnes(24), bytes -> HotSetHistory.readFrom(new ByteReader(bytes), 2));
  }
}
