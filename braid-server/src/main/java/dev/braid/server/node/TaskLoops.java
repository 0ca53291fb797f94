package dev.braid.server.node;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.TaskHost;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.server.api.LocalTasks;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A worker's task hosts. Each method may be called on any thread, and moves to the host's loop. */
record TaskLoops(List<HostLoop> hostLoops) implements LocalTasks {
  record HostLoop(EventLoop loop, TaskHost host) {
    boolean offerReadMessages(byte[] packet) {
      return loop.offerPriorityMessage(
          packet.length,
          () ->
              CoreWiring.deliverMessage(
                  packet, bytes -> host.handlePacket(bytes, MessageType::isRead)));
    }

    boolean offerOtherMessages(byte[] packet) {
      return CoreWiring.offerMessage(
          loop, packet, bytes -> host.handlePacket(bytes, type -> !type.isRead()));
    }
  }

  void applyAssignment(int loopIndex, HostAssignment assignment) {
    HostLoop target = hostLoops.get(loopIndex);
    target.loop().execute(() -> target.host().applyAssignment(assignment));
  }

  /**
   * Returns false if an inbox is full, or if only an earlier process had such a loop. Read messages
   * take the priority inbox, so that no backlog of deltas counts toward a read's timeout.
   */
  boolean deliverPacket(int loopIndex, byte[] packet) {
    if (loopIndex >= hostLoops.size()) {
      return false;
    }
    HostLoop target = hostLoops.get(loopIndex);
    Set<MessageType> types;
    try {
      types = PacketFormat.collectTypes(packet);
    } catch (FormatException malformed) {
      CoreWiring.logMalformedMessage(packet, malformed);
      return true;
    }
    boolean hasReads = types.removeIf(MessageType::isRead);
    boolean areOthersQueued = types.isEmpty() || target.offerOtherMessages(packet);
    return (!hasReads || target.offerReadMessages(packet)) && areOthersQueued;
  }

  /** Returns the longest {@link EventLoop#measureBusyNanos} of any loop. */
  long measureMaxBusyNanos() {
    return hostLoops.stream().mapToLong(host -> host.loop().measureBusyNanos()).max().orElse(0);
  }

  @Override
  public Executor getLoop(int loopIndex) {
    return hostLoops.get(loopIndex).loop()::executeWithPriority;
  }

  @Override
  public int getLoopCount() {
    return hostLoops.size();
  }

  @Override
  public CompletableFuture<List<ReadResult>> readRows(int loopIndex, ReadRequest request) {
    CompletableFuture<List<ReadResult>> results = new CompletableFuture<>();
    HostLoop target = hostLoops.get(loopIndex);
    target.loop().executeWithPriority(() -> target.host().read(request, results::complete));
    return results;
  }

  @Override
  public CompletableFuture<Optional<PageResult>> readPage(int loopIndex, PageRequest request) {
    CompletableFuture<Optional<PageResult>> result = new CompletableFuture<>();
    HostLoop target = hostLoops.get(loopIndex);
    target.loop().executeWithPriority(() -> target.host().readPage(request, result::complete));
    return result;
  }

  @Override
  public CompletableFuture<TopResult> readTop(int loopIndex, TopRequest request) {
    CompletableFuture<TopResult> result = new CompletableFuture<>();
    HostLoop target = hostLoops.get(loopIndex);
    target.loop().executeWithPriority(() -> target.host().readTop(request, result::complete));
    return result;
  }

  @Override
  public CompletableFuture<Boolean> restartTask(int jobId, TaskId task, long holdNanos) {
    return callAllHosts(host -> host.restartTask(jobId, task, holdNanos))
        .thenApply(outcomes -> outcomes.contains(true));
  }

  @Override
  public CompletableFuture<List<TaskId>> pollBackups(int jobId, long requestId) {
    return callAllHosts(host -> host.pollBackups(jobId, requestId))
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  @Override
  public CompletableFuture<List<TaskStatistics>> collectStatistics() {
    return callAllHosts(TaskHost::collectStatistics)
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  <T> CompletableFuture<List<T>> callAllHosts(Function<TaskHost, T> call) {
    return Futures.joinAll(
        hostLoops.stream()
            .map(target -> target.loop().submitQuery(() -> call.apply(target.host())))
            .toList());
  }
}
