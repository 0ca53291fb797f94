package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka topic that receives a view's rows.
 *
 * @param view the index in {@link JobPlan#views}
 * @param commitIntervalMillis the shortest time between two rows of one key
 * @param addedLater whether the view existed before the sink, and so may have older rows
 * @param drop null unless the sink was dropped
 */
public record SinkPlan(
    String name,
    int view,
    String bootstrapServers,
    String topic,
    int commitIntervalMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean addedLater,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DropPhase drop) {
  /** Creates a sink that starts together with its view. */
  public SinkPlan(
      String name, int view, String bootstrapServers, String topic, int commitIntervalMillis) {
    this(name, view, bootstrapServers, topic, commitIntervalMillis, false, null);
  }

  public SinkPlan withBootstrapServers(String servers) {
    return new SinkPlan(name, view, servers, topic, commitIntervalMillis, addedLater, drop);
  }

  public SinkPlan withCommitInterval(int intervalMillis) {
    return new SinkPlan(name, view, bootstrapServers, topic, intervalMillis, addedLater, drop);
  }

  public SinkPlan withView(int newView, boolean isAddedLater) {
    return new SinkPlan(
        name, newView, bootstrapServers, topic, commitIntervalMillis, isAddedLater, drop);
  }

  public SinkPlan withDrop(DropPhase phase) {
    return new SinkPlan(
        name, view, bootstrapServers, topic, commitIntervalMillis, addedLater, phase);
  }

  @JsonIgnore
  public boolean isDropped() {
    return drop != null;
  }
}
