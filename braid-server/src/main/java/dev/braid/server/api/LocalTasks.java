package dev.braid.server.api;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A worker's task hosts, as its HTTP routes see them. No call blocks. */
public interface LocalTasks {
  int getLoopCount();

  Executor getLoop(int loopIndex);

  /** Reads any keys through the host of the loop {@code loopIndex}, and completes on that loop. */
  CompletableFuture<List<ReadResult>> readRows(int loopIndex, ReadRequest request);

  /** Like {@link #readRows}, for a page. The result is empty after the request's timeout. */
  CompletableFuture<Optional<PageResult>> readPage(int loopIndex, PageRequest request);

  /** Like {@link #readRows}, for a ranking. */
  CompletableFuture<TopResult> readTop(int loopIndex, TopRequest request);

  /** Completes with false if the task does not run on this worker. */
  CompletableFuture<Boolean> restartTask(int jobId, TaskId task, long holdNanos);

  /** See {@link dev.braid.core.host.TaskHost#pollBackups}. */
  CompletableFuture<List<TaskId>> pollBackups(int jobId, long requestId);

  CompletableFuture<List<TaskStatistics>> collectStatistics();
}
