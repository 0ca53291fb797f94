package dev.braid.benchmarks.engine;

import dev.braid.cli.load.IdentifierFormat;
import dev.braid.cli.pollenfeed.JobInstance;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One run of the main job.
 *
 * @param commitInterval null for Braid's default, or a peer's tuned value
 * @param peerSettings override a peer's settings for this job
 */
public record JobSpec(
    JobInstance instance,
    IdentifierFormat identifiers,
    @Nullable Duration commitInterval,
    Map<String, String> peerSettings) {}
