package dev.braid.benchmarks.state;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.benchmarks.storage.StoreRequest;
import dev.braid.cli.client.TaskInfo;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Evaluates the object store's request log. */
record RequestReport(List<StoreRequest> requests, List<TaskInfo> tasks) {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final int SECONDS_PER_DAY = 86_400;
  private static final int PRODUCTION_TASK_COUNT = 40_000;

  /** S3 Standard in us-east-1. A LIST costs as much as a PUT, and a DELETE nothing. */
  private static final double DOLLARS_PER_PUT = 0.005 / 1_000;

  private static final double DOLLARS_PER_GET = 0.0004 / 1_000;

  /** The tasks' rates are scaled to 40,000 tasks. The coordinators' requests are counted apart. */
  List<String> listSteadyLines(long startNanos, long endNanos, long eventCount) {
    List<StoreRequest> all = selectWindow(startNanos, endNanos);
    List<StoreRequest> window = selectRequests(all, request -> !isMetadata(request));
    double scale =
        NANOS_PER_SECOND / (double) (endNanos - startNanos) * PRODUCTION_TASK_COUNT / tasks.size();
    double putRate = countRequests(window, "PUT") * scale;
    double getRate = countRequests(window, "GET") * scale;
    double listRate = countRequests(window, "LIST") * scale;
    List<StoreRequest> checkpoints = selectRequests(window, RequestReport::isCheckpoint);
    long writtenBytes = window.stream().mapToLong(StoreRequest::requestBytes).sum();
    return List.of(
        "written checkpoints=%d mb=%.1f kb_per_checkpoint=%.0f bytes_per_event=%.1f"
            .formatted(
                checkpoints.size(),
                (double) writtenBytes / 1e6,
                (double) writtenBytes / 1e3 / checkpoints.size(),
                (double) writtenBytes / (double) eventCount),
        "requests tasks=%d put=%d get=%d list=%d delete=%d metadata=%d"
            .formatted(
                tasks.size(),
                countRequests(window, "PUT"),
                countRequests(window, "GET"),
                countRequests(window, "LIST"),
                countRequests(window, "DELETE"),
                all.size() - window.size()),
        "at_40000_tasks put_per_s=%.0f get_per_s=%.0f list_per_s=%.0f delete_per_s=%.0f dollars_per_day=%.0f"
            .formatted(
                putRate,
                getRate,
                listRate,
                countRequests(window, "DELETE") * scale,
                ((putRate + listRate) * DOLLARS_PER_PUT + getRate * DOLLARS_PER_GET)
                    * SECONDS_PER_DAY));
  }

  List<String> listOutageLines(Outage outage, long storeBytesPerSecond) {
    Set<String> lostPrefixes = collectPrefixes(outage.lostTasks());
    Set<String> allPrefixes = collectPrefixes(tasks);
    List<StoreRequest> window = selectWindow(outage.startNanos(), outage.restoredNanos());
    List<StoreRequest> lost =
        selectRequests(window, request -> lostPrefixes.contains(getPrefix(request)));
    List<StoreRequest> others =
        selectRequests(window, request -> !lostPrefixes.contains(getPrefix(request)));
    List<StoreRequest> healthy =
        selectRequests(others, request -> allPrefixes.contains(getPrefix(request)));
    List<StoreRequest> checkpoints = selectRequests(healthy, RequestReport::isCheckpoint);
    int metadataCount = selectRequests(others, RequestReport::isMetadata).size();
    double readBytes = (double) lost.stream().mapToLong(StoreRequest::responseBytes).sum();
    double seconds = (double) (outage.restoredNanos() - outage.startNanos()) / NANOS_PER_SECOND;
    double idealSeconds = (double) outage.stateBytes() / (double) storeBytesPerSecond;
    return List.of(
        "restore lost_tasks=%d local_s=%.1f ideal_s=%.1f time_ratio=%.2f read_ratio=%.3f get=%d list=%d"
            .formatted(
                outage.lostTasks().size(),
                seconds,
                idealSeconds,
                seconds / idealSeconds,
                readBytes / (double) outage.stateBytes(),
                countRequests(lost, "GET"),
                countRequests(lost, "LIST")),
        "healthy get=%d list=%d checkpoints=%d put_ms=%s metadata=%d unknown=%d"
            .formatted(
                countRequests(healthy, "GET"),
                countRequests(healthy, "LIST"),
                checkpoints.size(),
                Percentiles.ofNanos(
                        checkpoints.stream().mapToLong(put -> put.endNanos() - put.startNanos()))
                    .formatTail(),
                metadataCount,
                others.size() - healthy.size() - metadataCount));
  }

  private List<StoreRequest> selectWindow(long startNanos, long endNanos) {
    return selectRequests(
        requests, request -> request.startNanos() >= startNanos && request.startNanos() < endNanos);
  }

  private static List<StoreRequest> selectRequests(
      List<StoreRequest> all, Predicate<StoreRequest> condition) {
    return all.stream().filter(condition).toList();
  }

  private static int countRequests(List<StoreRequest> all, String method) {
    return selectRequests(all, request -> request.method().equals(method)).size();
  }

  private static boolean isCheckpoint(StoreRequest request) {
    return request.method().equals("PUT") && request.name().endsWith(".checkpoint");
  }

  private static boolean isMetadata(StoreRequest request) {
    return request.name().startsWith("cluster/");
  }

  private static String getPrefix(StoreRequest request) {
    return request.name().substring(0, request.name().lastIndexOf('/') + 1);
  }

  private static Set<String> collectPrefixes(List<TaskInfo> selected) {
    return selected.stream().map(TaskInfo::storagePrefix).collect(Collectors.toSet());
  }
}
