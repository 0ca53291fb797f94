package dev.braid.core.coordinator.report;

import dev.braid.core.control.EncodedStatistics;

/** The last statistics that one worker has sent, and how long ago they arrived. */
public record PushedStatistics(EncodedStatistics encodedTasks, long ageMillis) {}
