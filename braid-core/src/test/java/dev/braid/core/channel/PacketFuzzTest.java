package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RowLayout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PacketFuzzTest {
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "READ_.*")
  void mutatedPacketIsDecodedOrRefused(MessageType type) {
    ByteWriter payload = new ByteWriter();
    payload.writeBytes(DecoderFuzzer.createOnes(64), 0, 64);
    ByteWriter packet = new ByteWriter();
    PacketFormat.writePreamble(packet, new Endpoint("host:1", 2));
    PacketFormat.writeHeader(
        packet, new MessageHeader(type, 1, TaskId.ofSource(3), DecoderFuzzer.createOnes(8)));
    PacketFormat.writeEntry(packet, TaskId.ofSource(4), payload);

    DecoderFuzzer.fuzzDecoder(
        packet.toByteArray(),
        bytes -> PacketFormat.readMessages(bytes, PacketFuzzTest::decodeMessage));
  }

  private static void decodeMessage(Message message) {
    SourceProgress.decode(message.header().fields());
    switch (message.header().type()) {
      case DELTA_FRAME -> decodeEntries(DeltaFrame.readFrom(message.payload()).deltas());
      case ROW_FRAME -> decodeEntries(RowFrame.readFrom(message.payload()).rows());
      case DELTA_NOTICES -> NoticeBatch.readNotices(message, (task, frame) -> {});
      case DELTA_STATUS -> DeltaStatus.readFrom(message.payload());
      case ROW_STATUS -> RowStatus.readFrom(message.payload());
      case REPLAY_REFUSAL -> ReplayRefusal.readFrom(message.payload());
      case VERSION_QUERY -> VersionQuery.readFrom(message.payload());
      case VERSION_REPLY -> VersionReply.readFrom(message.payload());
      default -> {}
    }
  }

  private static void decodeEntries(ByteReader entries) {
    EntryCodec.readEntries(entries, new RowLayout(1, 0), (key, offset, length, words, blobs) -> {});
  }
}
