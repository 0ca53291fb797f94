package dev.braid.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.accumulator.TextSelection;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.read.ReadResult.Status;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bounds on what reads cost an owner's event loop in one step. */
class ReadServerTest {
  private static final Endpoint ENDPOINT = new Endpoint("worker:1", 0);
  private static final TaskId OWNER = new TaskId(TaskKind.AGGREGATE, 0, 0);
  private static final ReadResult SMALL_ROW = createRow(8);
  private static final ReadResult LARGE_ROW = createRow(128 << 10);

  private final Outbox outbox = new Outbox(ENDPOINT);
  private int mergeCount;

  @Test
  void largeRowsAreDeferredToTheNextStepAndSmallOnesAreNot() {
    for (int step = 0; step < 2; step++) {
      for (int index = 0; index < 200; index++) {
        ReadServer.answerQuery(outbox, createQuery(), key -> LARGE_ROW);
      }
      ReadServer.answerQuery(outbox, createQuery(), key -> SMALL_ROW);

      List<ReadResult> results = flushResults();
      assertThat(results).hasSize(201).filteredOn(row -> row.status() == Status.OK).hasSize(33);
      assertThat(results.get(200).status()).isEqualTo(Status.OK);
    }
  }

  @Test
  void mergesBeyondTheBudgetDoNotStart() {
    for (int index = 0; index < 200; index++) {
      ReadServer.answerWindowQuery(
          outbox,
          createQuery(),
          (subset, budget) -> {
            mergeCount++;
            budget.addMergedBytes(1 << 20);
            return SMALL_ROW;
          });
    }

    assertThat(mergeCount).isEqualTo(16);
    assertThat(flushResults()).filteredOn(row -> row.status() == Status.UNAVAILABLE).hasSize(184);
  }

  @Test
  void oversizedMergeIsAnsweredWithItsCause() {
    WindowMerger merger =
        new WindowMerger(
            new RowLayout(1, 0, 0, 0, List.of(new TextSelection(TextSelection.Order.MAX))));
    for (int index = 0; index < 10_000; index++) {
      merger.addResult(createRow(16 << 10));
    }
    ReadServer.answerWindowQuery(outbox, createQuery(), (subset, budget) -> merger.buildResult());

    ReadResult result = flushResults().get(0);
    assertThat(result.status()).isEqualTo(Status.MERGE_FAILED);
    assertThat(result.decodeMergeFailure()).contains("choose a lower last");
  }

  private List<ReadResult> flushResults() {
    List<ReadResult> results = new ArrayList<>();
    outbox.flush(
        (destination, packet) ->
            PacketFormat.readMessages(
                packet, reply -> results.addAll(ReadReply.readFrom(reply.payload()).results())));
    return results;
  }

  private static Message createQuery() {
    ByteWriter payload = new ByteWriter();
    new ReadQuery(1, IntList.of(0), List.of(new byte[1])).writeTo(payload);
    return new Message(
        new MessageHeader(MessageType.READ_QUERY, 1, OWNER),
        ENDPOINT,
        OWNER,
        new ByteReader(payload.toByteArray()));
  }

  private static ReadResult createRow(int blobBytes) {
    return new ReadResult(Status.OK, new long[] {1}, new byte[][] {new byte[blobBytes]}, 1, 0);
  }
}
