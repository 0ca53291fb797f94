package dev.braid.cli.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code GET /v1/jobs/{job}/tasks}.
 *
 * @param worker null while the task has no worker
 * @param partition null unless the task is a source
 * @param metrics by lower-case name; empty if the task's worker did not answer
 */
public record TaskInfo(
    String id,
    String kind,
    @Nullable String worker,
    int epoch,
    String state,
    String storagePrefix,
    long restoredBytes,
    boolean isStateLocal,
    @Nullable String movingTo,
    @Nullable String standby,
    boolean isStandbyWarm,
    @Nullable Integer partition,
    Map<String, Long> metrics) {

  public boolean isRunning() {
    return state.equals("running");
  }
}
