package dev.braid.connectors.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryPool;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResponseAdmissionTest {
  private static final int RESPONSE_BYTES = 16 << 20;

  private final MemoryPool pool = new MemoryPool(12 << 20);
  private final ResponseAdmission admission = new ResponseAdmission();
  private int shortageCount;

  @BeforeEach
  void setMemory() {
    admission.setMemory(pool, () -> shortageCount++);
  }

  @Test
  void largeResponsesWaitInTheirOrderAfterUrgentOnes() {
    admission.setUrgent("e", true);

    assertThat(offerResponses("a", "b", "c", "d", "e")).containsExactly("a", "b");
    assertThat(admission.tryAdmitResponse("small", 2 << 20, 0)).isTrue();
    admission.removeResponse("a");
    pool.addBytes(RESPONSE_BYTES);
    assertThat(admission.admitWaitingResponses(0)).isEmpty();
    pool.addBytes(-RESPONSE_BYTES);
    assertThat(offerResponses("f")).isEmpty();
    assertThat(admission.admitWaitingResponses(0)).containsExactly("e");
    admission.removeResponse("b");
    assertThat(admission.admitWaitingResponses(0)).containsExactly("c");
    assertThat(offerResponses("c", "d", "e")).containsExactly("c", "e");
  }

  @Test
  void memoryOfPausedReadersBlocksNoResponseForGoodButSlowTransfersDo() {
    pool.addBytes(2L * RESPONSE_BYTES);
    assertThat(offerResponses("a", "b")).isEmpty();

    assertThat(admission.admitWaitingResponses(999)).isEmpty();
    assertThat(admission.admitWaitingResponses(1000)).containsExactly("a");
    assertThat(shortageCount).isOne();
    assertThat(admission.admitWaitingResponses(60_000)).isEmpty();
    admission.removeResponse("a");
    assertThat(admission.admitWaitingResponses(60_000)).containsExactly("b");
  }

  private List<String> offerResponses(String... connectionIds) {
    return Stream.of(connectionIds)
        .filter(id -> admission.tryAdmitResponse(id, RESPONSE_BYTES, 0))
        .toList();
  }
}
