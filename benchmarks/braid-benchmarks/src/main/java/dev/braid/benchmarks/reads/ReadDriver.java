package dev.braid.benchmarks.reads;

import dev.braid.cli.CommandException;
import dev.braid.cli.client.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One thread's share of the reads. Requests are due at a fixed rate, and each takes an idle
 * connection, without pipelining. Latency counts from the due time, so it includes the wait for a
 * connection and up to a millisecond until the next tick.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ReadDriver {
  private static final int MAX_REPLY_BYTES = 16 << 20;

  /** Requests that are not sent this long after the window count as failed. */
  private static final long SEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The outcome of one window.
   *
   * @param latenciesNanos of every request; for one that was never sent, its age at the end
   * @param failedCount the requests that were not sent, or that left a key unanswered
   */
  record Outcome(LongArrayList latenciesNanos, long failedCount) {}

  private final EventLoop loop;
  private final AnswerChecker checker;
  private final IntSupplier sellers;
  private final Queue<Connection> idleConnections = new ArrayDeque<>();
  private @Nullable Window window;

  ReadDriver(EventLoop loop, AnswerChecker checker, IntSupplier sellers) {
    this.loop = loop;
    this.checker = checker;
    this.sellers = sellers;
  }

  /** Opens {@code count} connections to each worker. */
  void openConnections(List<URI> workers, int count) throws InterruptedException, SSLException {
    Credentials credentials = Credentials.ofEnvironment();
    SslContext tls =
        SslContextBuilder.forClient()
            .trustManager(credentials.findCaFile().map(Path::toFile).orElse(null))
            .build();
    for (int index = 0; index < count * workers.size(); index++) {
      URI worker = workers.get(index % workers.size());
      String headers =
          "Host: "
              + worker.getAuthority()
              + "\r\n"
              + credentials
                  .findAuthorization(worker)
                  .map(value -> "Authorization: " + value + "\r\n")
                  .orElse("");
      new Bootstrap()
          .group(loop)
          .channel(NioSocketChannel.class)
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  if (worker.getScheme().equals("https")) {
                    channel
                        .pipeline()
                        .addLast(
                            tls.newHandler(channel.alloc(), worker.getHost(), worker.getPort()));
                  }
                  channel
                      .pipeline()
                      .addLast(
                          new HttpResponseDecoder(),
                          new HttpObjectAggregator(MAX_REPLY_BYTES),
                          new Connection(channel, headers));
                }
              })
          .connect(worker.getHost(), worker.getPort())
          .sync();
    }
  }

  CompletableFuture<Outcome> runWindow(
      double requestsPerSecond, int keysPerRequest, Duration duration) {
    return CompletableFuture.supplyAsync(
            () -> {
              Window started = new Window(requestsPerSecond, keysPerRequest, duration);
              window = started;
              Future<?> ticks =
                  loop.scheduleAtFixedRate(started::sendDueRequests, 0, 1, TimeUnit.MILLISECONDS);
              return started.outcome.whenComplete((outcome, failure) -> ticks.cancel(false));
            },
            loop)
        .thenCompose(outcome -> outcome);
  }

  private final class Window {
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final double intervalNanos;
    private final int keysPerRequest;
    private final int requestCount;
    private final LongArrayList latenciesNanos;
    private final long startNanos;
    private int nextIndex;
    private long failedCount;

    Window(double requestsPerSecond, int keysPerRequest, Duration duration) {
      this.keysPerRequest = keysPerRequest;
      intervalNanos = 1e9 / requestsPerSecond;
      requestCount = (int) (duration.toNanos() / intervalNanos);
      latenciesNanos = new LongArrayList(requestCount);
      startNanos = System.nanoTime();
    }

    void sendDueRequests() {
      long nowNanos = System.nanoTime();
      if (nowNanos - getDueNanos(requestCount) > SEND_TIMEOUT_NANOS) {
        while (nextIndex < requestCount) {
          recordRequest(getDueNanos(nextIndex++), false);
        }
      }
      while (nextIndex < requestCount
          && nowNanos - getDueNanos(nextIndex) >= 0
          && !idleConnections.isEmpty()) {
        int[] keys = new int[keysPerRequest];
        Arrays.setAll(keys, unused -> sellers.getAsInt());
        idleConnections
            .remove()
            .sendRequest(new ReadExchange(checker, keys, getDueNanos(nextIndex++)));
      }
      if (latenciesNanos.size() == requestCount) {
        outcome.complete(new Outcome(latenciesNanos, failedCount));
      }
    }

    void recordRequest(long dueNanos, boolean isAnswered) {
      latenciesNanos.add(System.nanoTime() - dueNanos);
      failedCount += isAnswered ? 0 : 1;
    }

    private long getDueNanos(int index) {
      return startNanos + (long) (index * intervalNanos);
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Channel channel;
    private final String headers;
    private @Nullable ReadExchange exchange;

    Connection(Channel channel, String headers) {
      this.channel = channel;
      this.headers = headers;
    }

    void sendRequest(ReadExchange next) {
      exchange = next;
      channel.writeAndFlush(ByteBufUtil.writeAscii(channel.alloc(), next.formatRequest(headers)));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      idleConnections.add(this);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) {
      ReadExchange answered = Objects.requireNonNull(exchange);
      boolean isAnswered =
          answered.checkReply(reply.status(), ByteBufUtil.getBytes(reply.content()));
      Objects.requireNonNull(window).recordRequest(answered.getDueNanos(), isAnswered);
      idleConnections.add(this);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (window != null) {
        window.sendDueRequests();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new CommandException("a worker has closed a connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (window != null) {
        window.outcome.completeExceptionally(failure);
      }
    }
  }
}
