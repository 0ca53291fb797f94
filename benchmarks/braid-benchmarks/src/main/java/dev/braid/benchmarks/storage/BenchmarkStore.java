package dev.braid.benchmarks.storage;

import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.localminio.LocalMinio;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** An empty MinIO server behind a {@link StoreProxy}. Closing it deletes the server's data. */
public final class BenchmarkStore implements Closeable {
  private final LocalMinio server;
  private final StoreProxy proxy;

  private BenchmarkStore(LocalMinio server, StoreProxy proxy) {
    this.server = server;
    this.proxy = proxy;
  }

  /** Starts the server in a new directory under {@code parent}, on this thread's cores. */
  public static BenchmarkStore startStore(Path parent, Duration latency, long bytesPerSecond)
      throws IOException, InterruptedException {
    LocalMinio server = LocalMinio.startServer(parent);
    try {
      StoreProxy proxy = StoreProxy.startProxy(server.getEndpoint());
      proxy.setLatency(latency);
      proxy.setBandwidth(bytesPerSecond);
      return new BenchmarkStore(server, proxy);
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  /** Returns {@code settings} for a cluster whose nodes reach this store through the proxy. */
  public ClusterSettings applyTo(ClusterSettings settings) {
    List<String> jvmOptions = new ArrayList<>(settings.jvmOptions());
    jvmOptions.addAll(server.listJvmOptions(proxy.getEndpoint()));
    // Without a prefix, the keys in the request log are the objects' names.
    return settings.withStorage("s3://" + LocalMinio.BUCKET).withJvmOptions(jvmOptions);
  }

  public StoreProxy getProxy() {
    return proxy;
  }

  public LocalMinio getServer() {
    return server;
  }

  @Override
  public void close() throws IOException {
    proxy.close();
    server.close();
  }
}
