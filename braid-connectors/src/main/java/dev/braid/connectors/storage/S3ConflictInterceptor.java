package dev.braid.connectors.storage;

import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;

/**
 * Discards the connection that carried a 412. MinIO closes it without saying so in a header. The
 * next conditional write on it would need a retry, after which a conflict is ambiguous.
 */
final class S3ConflictInterceptor implements ExecutionInterceptor {
  static final int PRECONDITION_FAILED = 412;

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    if (context.httpResponse().statusCode() == PRECONDITION_FAILED
        && context.responseBody().orElse(null) instanceof Abortable body) {
      // Reading the body to its end would return the connection to the pool.
      body.abort();
      return Optional.of(InputStream.nullInputStream());
    }
    return context.responseBody();
  }
}
