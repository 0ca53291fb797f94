package dev.braid.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageSignerTest {
  private static final int THREAD_COUNT = 4;
  private static final int MESSAGE_COUNT = 20_000;

  /** The network threads of a coordinator get the exit reports of one machine at the same time. */
  @Test
  void concurrentThreadsVerifyEveryValidMessage() throws InterruptedException, ExecutionException {
    MessageSigner signer = new MessageSigner(TestSecrets.createSettings("a", null));
    byte[] signed = signer.signMessage(new byte[200]);
    Callable<Long> countRefusals =
        () ->
            IntStream.range(0, MESSAGE_COUNT)
                .filter(index -> signer.verifyMessage(signed).isEmpty())
                .count();

    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      for (Future<Long> refusalCount :
          threads.invokeAll(Collections.nCopies(THREAD_COUNT, countRefusals))) {
        assertThat(refusalCount.get()).as("refused messages").isZero();
      }
    } finally {
      threads.shutdown();
    }
  }
}
