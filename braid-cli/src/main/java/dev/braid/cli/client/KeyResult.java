package dev.braid.cli.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of reading one key.
 *
 * @param key a string, or an array for a view with several grouping columns
 * @param status {@code ok}, {@code absent} or {@code unavailable}
 * @param row null unless the status is {@code ok}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record KeyResult(JsonNode key, String status, @Nullable JsonNode row) {
  public KeyResult {
    row = row == null || row.isNull() ? null : row;
  }
}
