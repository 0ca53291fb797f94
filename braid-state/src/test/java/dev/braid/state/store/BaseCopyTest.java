package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStateCopy;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SortedRunWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BaseCopyTest {
  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final StoreSpecification original = specifyStore("original/");

  @Test
  void copyThatResumesAfterTheDeletionOfTheOriginalKeepsTheBase() {
    // An imported base has the same name as an empty one.
    String baseName = ObjectName.ofCheckpoint(SortedRunWriter.BASE_ID).toString();
    worker.objects.objects.put(
        "original/" + baseName, SortedRunWriter.encodeEmptyCheckpoint(original, new byte[] {1}));
    worker.objects.holdCondition = request -> request.name().startsWith("original/");
    TaskStateCopy paused = openCopy();
    runCopy(paused);
    assertThat(worker.objects.getHeldCount()).isOne();
    worker.objects.holdCondition = request -> false;
    runCopy(openCopy());
    worker.objects.objects.remove("original/" + baseName);
    Map<String, byte[]> base = Map.copyOf(worker.objects.objects);
    assertThat(base).containsKey("next/" + baseName);

    worker.objects.releaseRequests();
    runCopy(paused);

    assertThat(worker.objects.objects).isEqualTo(base);
  }

  private TaskStateCopy openCopy() {
    TestLoop loop = worker.loop;
    return new LogStructuredStores(worker.objects, loop, loop.random, loop, worker.resources)
        .openCopy(
            specifyStore("next/"),
            original,
            (metadata, isFromParent) -> metadata == null ? new byte[0] : metadata,
            () -> {});
  }

  private void runCopy(TaskStateCopy copy) {
    for (int step = 0; step < 100; step++) {
      copy.step(worker.loop.getNanos());
      worker.loop.runFor(10 * TestLoop.MILLISECOND);
    }
  }

  private static StoreSpecification specifyStore(String prefix) {
    return new StoreSpecification(prefix, 0, TestTask.ADDITION, TestTask.RESIDENT_WIDTH);
  }
}
