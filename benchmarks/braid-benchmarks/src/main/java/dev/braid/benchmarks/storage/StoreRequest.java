package dev.braid.benchmarks.storage;

import org.jspecify.annotations.Nullable;

/**
 * An entry of the proxy's request log. Times are those of {@link System#nanoTime}, and sizes count
 * bodies only.
 *
 * @param method the HTTP method, or {@code LIST} for one page of a listing
 * @param name the object's key or the listed prefix, without the bucket
 * @param range the value of the {@code Range} header
 * @param status 0 if the client got no complete reply
 */
public record StoreRequest(
    long startNanos,
    long endNanos,
    String method,
    String name,
    @Nullable String range,
    long requestBytes,
    long responseBytes,
    int status) {}
