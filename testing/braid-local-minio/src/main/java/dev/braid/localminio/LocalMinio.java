package dev.braid.localminio;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A MinIO server on a loopback port, with one bucket and random credentials. */
public final class LocalMinio implements Closeable {
  public static final String BUCKET = "braid";

  private static final String ACCESS_KEY = "braid";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final int PROBE_TIMEOUT_MILLIS = 1000;
  private static final int PROBE_INTERVAL_MILLIS = 20;

  private final Process process;
  private final Path directory;
  private final URI endpoint;
  private final String secretKey;
  private final Thread shutdownHook = new Thread(this::killProcess);

  private LocalMinio(Process process, Path directory, URI endpoint, String secretKey) {
    this.process = process;
    this.directory = directory;
    this.endpoint = endpoint;
    this.secretKey = secretKey;
  }

  /** Returns the program {@code minio} on {@code PATH}. */
  private static Optional<Path> findExecutable() {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(directory -> Path.of(directory, "minio").toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Starts a server in a new directory under {@code parent}, and waits until it is ready. */
  public static LocalMinio startServer(Path parent) throws IOException, InterruptedException {
    Path executable =
        findExecutable().orElseThrow(() -> new IOException("the program minio is not on PATH"));
    Path directory = Files.createTempDirectory(parent, "minio-").toAbsolutePath();
    Path dataDirectory = directory.resolve("data");
    // MinIO serves each directory below its data directory as a bucket.
    Files.createDirectories(dataDirectory.resolve(BUCKET));
    Path logFile = directory.resolve("minio.log");
    String address = "127.0.0.1:" + findFreePort();
    String secretKey = UUID.randomUUID().toString();
    ProcessBuilder builder =
        new ProcessBuilder(
                executable.toString(),
                "server",
                "--address=" + address,
                "--certs-dir=" + directory.resolve("certs"),
                dataDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("MINIO_"));
    builder.environment().put("MINIO_ROOT_USER", ACCESS_KEY);
    builder.environment().put("MINIO_ROOT_PASSWORD", secretKey);
    builder.environment().put("MINIO_UPDATE", "off");
    builder.environment().put("MINIO_BROWSER", "off");
    // By default, deleted objects keep their disk space for five minutes.
    builder.environment().put("MINIO_API_DELETE_CLEANUP_INTERVAL", "5s");
    LocalMinio server =
        new LocalMinio(builder.start(), directory, URI.create("http://" + address), secretKey);
    Runtime.getRuntime().addShutdownHook(server.shutdownHook);
    try {
      server.waitUntilReady(logFile);
      return server;
    } catch (IOException | InterruptedException failure) {
      server.close();
      throw failure;
    }
  }

  public URI getEndpoint() {
    return endpoint;
  }

  /** Returns the directory that {@link #close} deletes. */
  public Path getDirectory() {
    return directory;
  }

  public long getPid() {
    return process.pid();
  }

  /**
   * Returns the system properties that direct the AWS SDK to this server and to no other host.
   *
   * @param clientEndpoint {@link #getEndpoint}, or a proxy in front of it
   */
  public Map<String, String> getSdkProperties(URI clientEndpoint) {
    return new TreeMap<>(
        Map.of(
            "aws.endpointUrlS3",
            clientEndpoint.toString(),
            "aws.region",
            "us-east-1",
            "aws.accessKeyId",
            ACCESS_KEY,
            "aws.secretAccessKey",
            secretKey,
            "aws.disableEc2Metadata",
            "true"));
  }

  /** Returns {@link #getSdkProperties} as options of a JVM. */
  public List<String> listJvmOptions(URI clientEndpoint) {
    return getSdkProperties(clientEndpoint).entrySet().stream()
        .map(property -> "-D" + property.getKey() + "=" + property.getValue())
        .toList();
  }

  /** Kills the server and deletes its data. */
  @Override
  public void close() throws IOException {
    killProcess();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shuttingDown) {
      // The hook finds the process gone.
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  private void waitUntilReady(Path logFile) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!isReady()) {
      if (process.waitFor(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw new IOException(
            "MinIO exited or was not ready within %d s: %s"
                .formatted(START_TIMEOUT.toSeconds(), Files.readString(logFile)));
      }
    }
  }

  private boolean isReady() throws IOException {
    HttpURLConnection probe =
        (HttpURLConnection)
            endpoint.resolve("/minio/health/cluster").toURL().openConnection(Proxy.NO_PROXY);
    probe.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
    probe.setReadTimeout(PROBE_TIMEOUT_MILLIS);
    try {
      return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException notListening) {
      return false;
    } finally {
      probe.disconnect();
    }
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
