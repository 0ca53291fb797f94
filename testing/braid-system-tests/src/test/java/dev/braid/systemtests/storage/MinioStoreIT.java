package dev.braid.systemtests.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.localminio.LocalMinio;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MinioStoreIT extends ObjectStoreContract {
  @RegisterExtension static final TestMinio MINIO = new TestMinio();

  private final String uri = "s3://" + LocalMinio.BUCKET + "/" + UUID.randomUUID();

  @Override
  BlockingObjectStore openClient() {
    return openStore(uri);
  }

  /** See "What the store must guarantee" in docs/object-stores.md. */
  @Override
  boolean mayIgnoreTagOfAbsentObject() {
    return true;
  }

  @AfterEach
  void clearSdkProperties() {
    getSdkProperties().keySet().forEach(System::clearProperty);
  }

  @Test
  void consecutiveConflictsAreAllReportedAsConflicts() throws IOException {
    store.put("a", encodeText("1"));
    for (int index = 0; index < 50; index++) {
      assertThat(store.compareAndSwap("a", null, encodeText("2"))).isEmpty();
    }
  }

  @Test
  void objectThatWasDeletedAfterItsReadDoesNotReturn() throws IOException {
    store.put("a", encodeText("1"));
    String tag = store.get("a").orElseThrow().tag();
    store.delete("a");

    assertThat(store.compareAndSwap("a", tag, encodeText("2"))).isEmpty();
    assertThat(store.get("a")).isEmpty();
  }

  @Test
  void storeWithALongerPrefixIsSeparate() throws IOException {
    try (BlockingObjectStore other = openStore(uri + "2")) {
      other.put("a/b", encodeText("1"));
    }
    assertThat(store.get("a/b")).isEmpty();
    assertThat(store.list("a/")).isEmpty();
  }

  @Test
  void warmUpLeavesNoObject() throws IOException {
    store.warmUp();
    assertThat(store.list("cluster/")).isEmpty();
  }

  @Test
  void missingBucketIsAnOutage() {
    try (BlockingObjectStore client = openStore("s3://missing-bucket/prefix")) {
      assertOutage(client, "bucket does not exist");
    }
  }

  @Test
  void wrongSecretKeyIsAnOutage() {
    System.setProperty("aws.secretAccessKey", "wrong");
    try (BlockingObjectStore client = BlockingObjectStores.openStore(URI.create(uri))) {
      assertOutage(client, "signature");
    }
  }

  private static void assertOutage(BlockingObjectStore client, String cause) {
    assertThatIOException().isThrownBy(() -> client.get("a")).withMessageContaining(cause);
    assertThatIOException()
        .isThrownBy(() -> client.getRange("a", 0, 1))
        .withMessageContaining(cause);
    assertThatIOException().isThrownBy(() -> client.list("a/")).withMessageContaining(cause);
    assertThatIOException().isThrownBy(() -> client.delete("a")).withMessageContaining(cause);
    assertThatIOException()
        .isThrownBy(() -> client.compareAndSwap("a", "tag", new byte[1]))
        .withMessageContaining(cause);
  }

  private static BlockingObjectStore openStore(String storageUri) {
    getSdkProperties().forEach(System::setProperty);
    return BlockingObjectStores.openStore(URI.create(storageUri));
  }

  private static Map<String, String> getSdkProperties() {
    return MINIO.getServer().getSdkProperties(MINIO.getServer().getEndpoint());
  }
}
