package dev.braid.server.exit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the watcher's script as the child of a shell, which stands for the worker. */
@Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExitWatcherTest {
  /** It writes more than a pipe holds, so the watcher has started when it prints. */
  private static final String WORKER_SCRIPT =
      """
      exec 3> >(exec bash "$1")
      for ((index = 0; index < 5000; index++)); do echo "earlier-report $2"; done >&3
      echo "last-report $2" >&3
      kill -TERM $!
      echo started
      read -r
      exec 3>&- >&-
      read -r
      """;

  private ServerSocket coordinator;
  private Process worker;
  private BufferedReader output;

  @BeforeEach
  void startWorker() throws Exception {
    coordinator = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    String script = Path.of(ExitWatcher.class.getResource("exit-watcher.sh").toURI()).toString();
    String address = "127.0.0.1:" + coordinator.getLocalPort();
    worker = new ProcessBuilder("bash", "-c", WORKER_SCRIPT, "worker", script, address).start();
    output = worker.inputReader(US_ASCII);
    assertThat(output.readLine()).isEqualTo("started");
  }

  @AfterEach
  void stopWorker() throws IOException {
    worker.destroyForcibly();
    coordinator.close();
  }

  @Test
  void lastReportIsSentAfterAKillAndItsSenderEndsWithoutAnAnswer() throws IOException {
    worker.toHandle().destroyForcibly();

    try (Socket connection = coordinator.accept()) {
      BufferedReader lines =
          new BufferedReader(new InputStreamReader(connection.getInputStream(), US_ASCII));
      assertThat(lines.lines()).containsExactly("last-report");
    }
  }

  @Test
  void pipeThatALiveWorkerClosesSendsNothing() throws IOException {
    worker.getOutputStream().write('\n');
    worker.getOutputStream().flush();

    assertThat(output.readLine()).as("output after the watcher has ended").isNull();
    assertThat(worker.isAlive()).isTrue();
    coordinator.setSoTimeout(1);
    assertThatThrownBy(coordinator::accept).isInstanceOf(SocketTimeoutException.class);
  }
}
