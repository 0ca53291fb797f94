package dev.braid.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.Shard;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PageServerTest {
  private static final Endpoint ENDPOINT = new Endpoint("worker", 0);
  private static final TaskId OWNER = new TaskId(TaskKind.AGGREGATE, 0, 0);

  @Test
  void onlyAsManyPagesLoadAsFitTheShareAndTheOthersFollow() {
    SlowRows rows = new SlowRows();
    Parallelism parallelism = Parallelism.ofAggregateCount(1);
    PageServer server =
        new PageServer(
            new Outbox(ENDPOINT),
            new MessageHeader(MessageType.PAGE_REPLY, 1, OWNER),
            () -> SampleTopologies.createTopology(parallelism, 1, 1).plan().views().get(0),
            rows,
            () -> 12 * PageServer.MAX_ROW_COUNT,
            Shard.ofOwner(parallelism, OWNER),
            1);
    for (int readId = 0; readId < 8; readId++) {
      ByteWriter payload = new ByteWriter();
      new PageQuery(readId, readId, 1, null, null).writeTo(payload);
      MessageHeader header = new MessageHeader(MessageType.PAGE_QUERY, 1, OWNER);
      server.handleQuery(
          new Message(header, ENDPOINT, OWNER, new ByteReader(payload.toByteArray())), 0);
    }

    server.step(0, 0);

    assertThat(rows.polledHashes).containsExactlyInAnyOrder(0L, 1L, 2L);
    rows.isLoaded = true;
    for (int step = 0; step < 8; step++) {
      server.step(0, 0);
    }
    assertThat(server.hasQueries()).isFalse();
  }

  private static final class SlowRows implements PageServer.Rows {
    private final Set<Long> polledHashes = new HashSet<>();
    private boolean isLoaded;

    @Override
    public PageRead readPage(long fromHash, long maxEndHash, int maxRowCount) {
      return () -> {
        polledHashes.add(fromHash);
        return isLoaded ? new RowPage(List.of(), RowPage.END) : null;
      };
    }

    @Override
    public PageResult completePage(RowPage page, long completeThroughMillis) {
      return new PageResult(List.of(), List.of(), page.endHash());
    }

    @Override
    public ReadResult findWindowRefusal(long startMillis) {
      return null;
    }
  }
}
