package dev.braid.simulation.kafka;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.SourceLayout;
import dev.braid.core.job.TaskId;
import dev.braid.core.repair.RepairPlanner;
import dev.braid.core.repair.TopicSnapshot;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.InterruptionPoint;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The input topic and the result topics of one job. */
public final class SimulatedKafka {
  private static final long MAX_LATENCY_NANOS = 4 * MILLISECOND;

  /** Sees each result record when a {@code read_committed} consumer can first read it. */
  public interface ResultListener {
    void handleResult(int sink, int partition, byte[] key, byte[] value);
  }

  private record ConnectionId(SimulatedThread thread, int partition) {}

  private final SimulationContext context;
  private final RemoteService service;
  private final Interceptor<String> offsetReplies = new Interceptor<>();
  private final int maxFetchOffsetCount;
  private ResultListener resultListener;
  private final List<InputLog> inputLogs = new ArrayList<>();
  private final Map<String, ResultLogs> resultLogsByTask = new TreeMap<>();

  /** The open connections, oldest first. A started source task's precedes its replay task's. */
  private final Map<SimulatedInputPartition, ConnectionId> connections = new LinkedHashMap<>();

  private final Map<Object, SimulatedProcess> openClients = new HashMap<>();

  /** The ids of recreated topics. A client of any other id fails. */
  private @Nullable String newInputTopicId;

  private @Nullable String newResultTopicId;
  private SourceLayout inputLayout = new SourceLayout(List.of());
  private Map<Integer, Long> groupOffsets = Map.of();
  private int recreationCount;
  private boolean permitsAppends;
  private boolean hasMarkerChecksums;
  private long partialCommitCount;
  private RecordSizeLimit sizeLimit = RecordSizeLimit.NONE;

  public SimulatedKafka(
      SimulationContext context, int maxFetchOffsetCount, ResultListener resultListener) {
    this.context = context;
    this.service =
        new RemoteService(
            context, "kafka", InterruptionPoint.BEFORE_KAFKA_REQUEST, MAX_LATENCY_NANOS);
    this.maxFetchOffsetCount = maxFetchOffsetCount;
    this.resultListener = resultListener;
  }

  /** Lets a script delay the answers to a source's offset requests, by the task's name. */
  public Interceptor<String> getOffsetReplies() {
    return offsetReplies;
  }

  /**
   * Returns the request path. Its operations are {@code fetch}, {@code compareBatch}, {@code
   * listOffsets}, {@code initialize}, {@code produce}, {@code commit}, {@code append}, {@code scan}
   * and {@code findEpochEnds}, and its targets are task names. {@code listGroupOffsets} and a
   * worker's {@code probe} have an empty target.
   */
  public RemoteService getService() {
    return service;
  }

  /** Sets the offsets of every consumer group, by source index. No simulated worker commits any. */
  public void setGroupOffsets(Map<Integer, Long> offsets) {
    groupOffsets = Map.copyOf(offsets);
  }

  public List<InputLog> getInputLogs() {
    return Collections.unmodifiableList(inputLogs);
  }

  public void addInputPartition(int startOffset) {
    addInputPartition(0, startOffset);
  }

  /** The job must list each added partition before another topic gains one. */
  public void addInputPartition(int topicIndex, int startOffset) {
    inputLogs.add(new InputLog(startOffset));
    inputLayout =
        inputLayout.withPartitionCount(topicIndex, inputLayout.countPartitions(topicIndex) + 1);
  }

  /** Makes each input partition a topic of its own. Such topics cannot be recreated. */
  public void splitInputTopic() {
    inputLayout = SourceLayout.ofPartitionCounts(Collections.nCopies(inputLogs.size(), 1));
  }

  /** Returns the topic and the partition of each of {@link #getInputLogs}. */
  public SourceLayout getInputLayout() {
    return inputLayout;
  }

  int countPartitions(int topicIndex) {
    return inputLayout.countPartitions(topicIndex);
  }

  /**
   * Deletes the input that the source on {@code thread} declares unneeded with its retention
   * margin.
   */
  public void applyRetention(SimulatedThread thread, int partition, long marginOffsets) {
    ConnectionId id = new ConnectionId(thread, partition);
    SimulatedInputPartition connection =
        connections.keySet().stream()
            .filter(each -> id.equals(connections.get(each)))
            .findFirst()
            .orElseThrow();
    long offset = connection.getReportedStartOffset() + marginOffsets;
    long deletedCount = inputLogs.get(partition).deleteRecordsBefore(offset);
    if (deletedCount > 0) {
      context.coverage().countPath("input offsets deleted by retention", deletedCount);
      context.trace().recordEvent("kafka", "partition " + partition + " starts at " + offset);
    }
  }

  /** Replaces the input topic with an empty one. */
  public void recreateInputTopic() {
    newInputTopicId = "recreated-" + ++recreationCount;
    inputLogs.replaceAll(log -> new InputLog(0));
  }

  /** Replaces all result topics with empty ones. */
  public void recreateResultTopics() {
    newResultTopicId = "recreated-" + ++recreationCount;
  }

  /** Ends the effect of {@link #recreateResultTopics}, for a later job with topics of its own. */
  public void forgetResultTopicRecreation() {
    newResultTopicId = null;
  }

  /** Replaces the listener of the result topics that are first used from now on. */
  public void setResultListener(ResultListener resultListener) {
    this.resultListener = resultListener;
  }

  /** Returns the present id of the input topic that {@code job} has read. */
  public String getInputTopicId(JobTopology job) {
    return Objects.requireNonNullElse(newInputTopicId, job.input().topicId());
  }

  public void setSizeLimit(RecordSizeLimit sizeLimit) {
    this.sizeLimit = sizeLimit;
  }

  /** Makes each write visible in parts, as one is that takes several transactions. */
  public void permitAppends() {
    permitsAppends = true;
  }

  /** Applies {@link ResultLogs#enableMarkerChecksums} to the topics that are first used later. */
  public void enableMarkerChecksums() {
    hasMarkerChecksums = true;
  }

  boolean permitsAppends() {
    return permitsAppends;
  }

  /** Makes each writer report one more transaction of the batch that it is committing. */
  public void addPartialCommit() {
    partialCommitCount++;
  }

  long getPartialCommitCount() {
    return partialCommitCount;
  }

  RecordSizeLimit getSizeLimit() {
    return sizeLimit;
  }

  public ResultLogs getResultLogs(JobTopology job, TaskId sinkTask) {
    return resultLogsByTask.computeIfAbsent(
        job.results().get(sinkTask.stage()).topicId() + sinkTask,
        key -> {
          ResultLogs logs = new ResultLogs(job, sinkTask, resultListener);
          if (hasMarkerChecksums) {
            logs.enableMarkerChecksums();
          }
          return logs;
        });
  }

  /** Shows the listener every record that the result topics hold now. */
  public void replayResults() {
    resultLogsByTask.values().stream()
        .filter(logs -> newResultTopicId == null || newResultTopicId.equals(logs.getTopicId()))
        .forEach(ResultLogs::replayRecords);
  }

  /** Describes the topics for a repair of {@code failures}. */
  public TopicSnapshot captureTopics(JobTopology job, List<TaskReport> failures) {
    return new TopicSnapshot(
        getInputTopicId(job),
        inputLogs.stream().map(InputLog::getStartOffset).toList(),
        inputLogs.stream().map(InputLog::getEndOffset).toList(),
        inputLogs.stream().map(InputLog::getLeaderEpoch).toList(),
        RepairPlanner.listSinksWithoutTopic(failures).stream()
            .collect(Collectors.toMap(sink -> sink, sink -> requireNonNull(newResultTopicId))));
  }

  public Connectors openConnectors(SimulatedThread thread) {
    SimulatedThread fetchThread = thread.getProcess().startThread("fetcher");
    return new Connectors() {
      @Override
      public InputPartition openInputPartition(JobTopology job, int partition) {
        String taskName = job.getTaskName(TaskId.ofSource(partition));
        SourceLayout.Location location = job.locateSource(partition);
        SimulatedInputPartition connection =
            new SimulatedInputPartition(
                context,
                SimulatedKafka.this,
                thread,
                fetchThread,
                taskName,
                job.input().topicId(),
                location.topicIndex(),
                inputLogs.get(inputLayout.findSource(location)));
        connections.put(connection, new ConnectionId(thread, partition));
        return connection;
      }

      @Override
      public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
        ResultLogs logs = getResultLogs(job, sinkTask);
        return new SimulatedResultWriter(
            context, SimulatedKafka.this, thread, job.getTaskName(sinkTask), logs);
      }

      @Override
      public void requestGroupOffsets(
          JobTopology job, int viewGroup, Callback<Map<Integer, Long>> callback) {
        service.sendRequest(thread, "listGroupOffsets", "", () -> groupOffsets, callback);
      }
    };
  }

  /** Returns the number of partitions, readers and writers that live processes have not closed. */
  public long countOpenClients() {
    return openClients.values().stream().filter(SimulatedProcess::isAlive).count();
  }

  void recordOpened(Object client, SimulatedThread thread) {
    openClients.put(client, thread.getProcess());
  }

  void recordClosed(Object client) {
    openClients.remove(client);
    connections.remove(client);
  }

  int drawFetchOffsetCount() {
    return 1 + context.random().nextInt(maxFetchOffsetCount);
  }

  void checkInputTopic(String topicId) {
    checkTopicId(topicId, newInputTopicId);
  }

  void checkResultTopic(String topicId) {
    checkTopicId(topicId, newResultTopicId);
  }

  private static void checkTopicId(String topicId, @Nullable String newTopicId) {
    if (newTopicId != null && !newTopicId.equals(topicId)) {
      throw new PermanentFailureException(
          "the topic was recreated", Diagnosis.ofKind(Diagnosis.Kind.TOPIC_CHANGED));
    }
  }
}
