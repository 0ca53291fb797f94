package dev.braid.core.origin;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobTopology;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers the queries of an {@link InputInspector} with the connectors that source tasks use. */
public final class ConnectorInspection {

  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private final Connectors connectors;
  private final JobTopology job;
  private final Iterator<InputInspector.Query> queries;
  private final Callback<Map<InputInspector.Query, PartitionOffsets>> callback;
  private final Map<InputInspector.Query, PartitionOffsets> answers = new HashMap<>();
  private @Nullable Exception failure;
  private int requestCount;

  /** {@code connectors} must run their callbacks on the thread that calls {@link #sendRequests}. */
  public ConnectorInspection(
      Connectors connectors,
      JobTopology job,
      Set<InputInspector.Query> queries,
      Callback<Map<InputInspector.Query, PartitionOffsets>> callback) {
    this.connectors = connectors;
    this.job = job;
    this.queries = queries.iterator();
    this.callback = callback;
  }

  /** Starts the inspection. Its callback runs once, after all requests have ended. */
  public void sendRequests() {
    while (failure == null && queries.hasNext() && requestCount < MAX_CONCURRENT_REQUESTS) {
      InputInspector.Query query = queries.next();
      InputPartition partition = connectors.openInputPartition(job, query.partition());
      requestCount++;
      partition.requestOffsetsAndEpochEnd(
          query.leaderEpoch(),
          Callback.of(
              offsets -> {
                answers.put(query, offsets);
                completeRequest(partition);
              },
              cause -> {
                failure = cause;
                completeRequest(partition);
              }));
    }
  }

  private void completeRequest(InputPartition partition) {
    partition.close();
    requestCount--;
    if (failure == null && queries.hasNext()) {
      sendRequests();
    } else if (requestCount == 0 && failure != null) {
      callback.handleFailure(failure);
    } else if (requestCount == 0) {
      callback.handleSuccess(answers);
    }
  }
}
