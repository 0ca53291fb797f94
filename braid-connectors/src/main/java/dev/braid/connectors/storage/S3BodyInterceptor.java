package dev.braid.connectors.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;

/**
 * Reads each XML body before the SDK parses it. For a failed read, the SDK's parser can throw an
 * {@link java.io.UncheckedIOException}, which the SDK neither retries nor wraps.
 */
final class S3BodyInterceptor implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    return context.request() instanceof GetObjectRequest && context.httpResponse().isSuccessful()
        ? context.responseBody()
        : context.responseBody().map(S3BodyInterceptor::bufferBody);
  }

  private static InputStream bufferBody(InputStream body) {
    try (body) {
      return new ByteArrayInputStream(body.readAllBytes());
    } catch (IOException interrupted) {
      throw RetryableException.create("cannot read the body: " + interrupted, interrupted);
    }
  }
}
