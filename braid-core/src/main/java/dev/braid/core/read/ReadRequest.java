package dev.braid.core.read;

import java.util.List;

/**
 * A read of several keys of one view.
 *
 * @param view the index in the job's plan
 * @param keys encoded keys, which may repeat
 * @param minimumVersion a row below this version counts as unavailable
 */
public record ReadRequest(
    int jobId, int view, List<byte[]> keys, long minimumVersion, long timeoutNanos) {}
