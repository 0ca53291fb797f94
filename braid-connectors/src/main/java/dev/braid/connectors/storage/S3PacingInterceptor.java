package dev.braid.connectors.storage;

import dev.braid.core.coordinator.store.StoreOrigin;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Applies a {@link WritePacer} to each attempt of a write. The cluster's state is exempt, so it
 * gets the capacity that the other writes leave.
 */
final class S3PacingInterceptor implements ExecutionInterceptor {
  private final WritePacer pacer = new WritePacer();

  @Override
  public void beforeTransmission(
      Context.BeforeTransmission context, ExecutionAttributes attributes) {
    if (!isPaced(context.httpRequest())) {
      return;
    }
    long delayNanos =
        pacer
            .reserveWrite(System.nanoTime())
            .orElseThrow(
                () ->
                    NonRetryableException.create(
                        "the store throttles writes, and too many of this node are waiting"));
    try {
      TimeUnit.NANOSECONDS.sleep(delayNanos);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw AbortedException.create("the write was interrupted while it was paced", interrupted);
    }
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (isPaced(context.httpRequest())) {
      pacer.recordReply(S3Clients.isThrottlingStatus(context.httpResponse().statusCode()));
    }
  }

  private static boolean isPaced(SdkHttpRequest request) {
    return request.method() != SdkHttpMethod.GET
        && !request.encodedPath().endsWith("/" + StoreOrigin.OBJECT_NAME);
  }
}
