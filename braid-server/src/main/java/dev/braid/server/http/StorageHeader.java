package dev.braid.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * Names the sender's store in a request between nodes. A cluster on a copy of a store knows the
 * URLs of the original's nodes, which must not answer it.
 */
public record StorageHeader(String value) {
  public static final String NAME = "braid-storage";

  /** Matches every store. */
  public static final StorageHeader ANY = new StorageHeader("*");

  public static StorageHeader ofStorage(String storageUri) {
    return new StorageHeader(
        UUID.nameUUIDFromBytes(storageUri.getBytes(StandardCharsets.UTF_8)).toString());
  }

  void checkRequest(HttpHeaders headers) {
    String received = headers.get(NAME, ANY.value);
    if (!received.equals(value) && !received.equals(ANY.value) && !equals(ANY)) {
      throw HttpException.ofUnavailable("this node belongs to a cluster on another store");
    }
  }
}
