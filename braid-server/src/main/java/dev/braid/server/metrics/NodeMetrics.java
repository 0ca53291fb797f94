package dev.braid.server.metrics;

import dev.braid.server.runtime.Futures;
import dev.braid.server.transport.TransportCounters;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The metrics of one node: the JVM's, the object store's, and those that its role adds. */
public final class NodeMetrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  /** Measures something at each scrape. */
  public interface Source {
    /** Starts to measure. The result adds the samples, and is called on a background thread. */
    CompletableFuture<Consumer<SampleSet>> collectSamples();
  }

  private final Executor executor;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final List<Source> sources = new CopyOnWriteArrayList<>();
  private final Counter objectStoreRequests =
      Counter.builder()
          .name("braid_object_store_requests")
          .help("Completed requests to the object store.")
          .labelNames("operation", "outcome")
          .withoutExemplars()
          .register(registry);

  /** Loading the management beans is slow, so it runs beside the node's start. */
  private final CompletableFuture<Void> jvmRegistration;

  public NodeMetrics(Executor executor) {
    this.executor = executor;
    jvmRegistration = CompletableFuture.runAsync(this::registerJvmMetrics, executor);
  }

  public void countObjectStoreRequest(String operation, boolean isSuccess) {
    objectStoreRequests.labelValues(operation, isSuccess ? "success" : "failure").inc();
  }

  public void addSource(Source source) {
    sources.add(source);
  }

  /** Adds samples that any thread can take at once. */
  public void addSampler(Consumer<SampleSet> sampler) {
    addSource(() -> CompletableFuture.completedFuture(sampler));
  }

  /** Adds the traffic of a transport, with {@code plane} as its label. */
  public void addTransport(String plane, TransportCounters counters) {
    addSampler(samples -> new TransportMetrics(plane, samples).addCounters(counters));
  }

  /** Returns all metrics in the Prometheus text format. */
  public CompletableFuture<byte[]> scrapeText() {
    return Futures.joinAll(sources.stream().map(Source::collectSamples).toList())
        .thenCombineAsync(jvmRegistration, (samplers, done) -> formatText(samplers), executor);
  }

  private byte[] formatText(List<Consumer<SampleSet>> samplers) {
    SampleSet samples = new SampleSet();
    samplers.forEach(sampler -> sampler.accept(samples));
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    registry.scrape().forEach(snapshots::metricSnapshot);
    samples.listSnapshots().forEach(snapshots::metricSnapshot);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, snapshots.build());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return text.toByteArray();
  }

  private void registerJvmMetrics() {
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }
}
