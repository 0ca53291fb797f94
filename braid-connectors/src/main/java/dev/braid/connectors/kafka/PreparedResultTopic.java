package dev.braid.connectors.kafka;

import dev.braid.core.job.ResultTopic;

/**
 * A result topic that a job can write to.
 *
 * @param holdsRecords whether it has earlier records, whose versions a new job would start below
 */
public record PreparedResultTopic(ResultTopic topic, boolean holdsRecords) {}
