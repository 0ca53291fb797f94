package dev.braid.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One node in {@code cluster.json}.
 *
 * @param pid of the process that was started last, which may have ended since
 * @param url null for Kafka
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record NodeEntry(
    String id, NodeRole role, String rack, long pid, @Nullable String url, String dataDirectory) {}
