package dev.braid.core.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.store.DiskCache;
import dev.braid.state.table.Blobs;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WrittenVersionsTest {
  private final Map<String, byte[]> entries = new HashMap<>();
  private final TemporaryFiles files = new TemporaryFiles(new MapDisk(), "versions-");
  private long writtenBytes;
  private int readCount;

  @ParameterizedTest
  @CsvSource({
    "4, 1, 0",
    "64, 50, 500",
    "4, 300, 5000",
    "128, 129, 2000",
    "16, 20000, 40000",
    "8192, 100000, 150000"
  })
  void findsTheLastValueOfEachKey(int bufferEntryCount, int keyCount, int recordCount) {
    Random random = new Random(recordCount);
    WrittenVersions versions =
        new WrittenVersions(files, bufferEntryCount, new VersionHasher(random.nextLong()));
    long[] expectedValueHashes = new long[keyCount];
    for (int record = 0; record < recordCount; record++) {
      int key = random.nextInt(keyCount);
      expectedValueHashes[key] = random.nextLong();
      addRecord(versions, key, expectedValueHashes[key]);
    }
    assertThat(versions.getBufferBytes())
        .isLessThanOrEqualTo(2L * bufferEntryCount * VersionEntry.BYTES);
    prepareLookups(versions);

    readCount = 0;
    long[] foundValueHashes = new long[keyCount];
    for (int key = 0; key < keyCount; key++) {
      VersionEntry entry = findEntry(versions, key);
      foundValueHashes[key] = entry == null ? 0 : entry.valueHash();
    }

    assertThat(foundValueHashes).isEqualTo(expectedValueHashes);
    assertThat(readCount).as("disk reads of the lookups").isLessThan(2 * keyCount);
    assertThat(writtenBytes).isLessThanOrEqualTo(5L * recordCount * VersionEntry.BYTES);
    assertThat(entries.values().stream().mapToLong(content -> content.length).sum())
        .as("bytes that stay on the disk")
        .isLessThanOrEqualTo((VersionEntry.BYTES + 1L) * keyCount);
  }

  @ParameterizedTest
  @CsvSource({"80000, 11", "60, 120"})
  void frameIsLookedUpInShortStepsWithFewReads(int rowCount, int maxReadCount) {
    VersionHasher hasher = new VersionHasher(1);
    WrittenVersions onDisk = new WrittenVersions(files, 8192, hasher);
    IntStream.range(0, 80_000).forEach(key -> addRecord(onDisk, 2 * key, key));
    prepareLookups(onDisk);
    WrittenVersions later = new WrittenVersions(files, 8192, hasher);
    addRecord(later, 2, -7);
    RowLayout layout = new RowLayout(1, 0);
    ByteWriter rows = new ByteWriter();
    for (int key = 0; key < rowCount; key++) {
      byte[] bytes = ("s-" + key).getBytes(UTF_8);
      EntryCodec.writeEntry(rows, bytes, 0, bytes.length, new long[] {1}, 0, 1, Blobs.NONE);
    }
    FrameLookup lookup =
        new FrameLookup(new ByteReader(rows.toByteArray()), layout, hasher, List.of(later, onDisk));

    readCount = 0;
    for (boolean isComplete = false; !isComplete; ) {
      int startReadCount = readCount;
      isComplete = lookup.advanceLookup();
      assertThat(readCount - startReadCount).isLessThan(2 * FrameLookup.MAX_STEP_READ_COUNT);
    }

    assertThat(readCount).isBetween(1, maxReadCount);
    entries.clear();
    for (int key = 0; key < rowCount; key++) {
      assertThat(lookup.takeResult())
          .isEqualTo(key % 2 == 1 ? null : new VersionEntry(0, 0, key == 2 ? -7 : key / 2, key));
    }
  }

  @Test
  void runsAreMergedForLookupsInStepsWithFewReads() {
    WrittenVersions versions = new WrittenVersions(files, 16_384, new VersionHasher(1));
    IntStream.range(0, 80_000).forEach(key -> addRecord(versions, key, key));

    for (boolean isPrepared = false; !isPrepared; ) {
      readCount = 0;
      isPrepared = versions.prepareLookups();
      assertThat(readCount).isLessThanOrEqualTo(FrameLookup.MAX_STEP_READ_COUNT);
    }

    assertThat(findEntry(versions, 79_999).valueHash()).isEqualTo(79_999);
  }

  @Test
  void corruptFileFailsTheLookup() {
    WrittenVersions versions = createVersionsOnDisk();
    entries.values().forEach(content -> content[2 * Long.BYTES] ^= 1);

    assertThatThrownBy(() -> findEntry(versions, 1))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("wrong checksum");
  }

  @Test
  void evictedFileFailsTheLookup() {
    WrittenVersions versions = createVersionsOnDisk();
    entries.clear();

    assertThatThrownBy(() -> findEntry(versions, 1))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("is missing");
  }

  @Test
  void fileThatIsWrittenAfterTheCloseIsDeletedToo() {
    createVersionsOnDisk();
    assertThat(files.close()).isTrue();
    files.deleteAllFiles();

    assertThatThrownBy(() -> files.writeFile(new byte[1])).isInstanceOf(UncheckedIOException.class);
    assertThat(entries).isEmpty();
  }

  private WrittenVersions createVersionsOnDisk() {
    WrittenVersions versions = new WrittenVersions(files, 4, new VersionHasher(1));
    for (int key = 0; key < 100; key++) {
      addRecord(versions, key, 1);
    }
    prepareLookups(versions);
    return versions;
  }

  private static void prepareLookups(WrittenVersions versions) {
    for (int stepCount = 0; !versions.prepareLookups(); stepCount++) {
      assertThat(stepCount).isLessThan(100_000);
    }
  }

  private static void addRecord(WrittenVersions versions, int key, long valueHash) {
    byte[] bytes = ("s-" + key).getBytes(UTF_8);
    versions.addRecord(bytes, 0, bytes.length, valueHash, key);
  }

  private static VersionEntry findEntry(WrittenVersions versions, int key) {
    byte[] padded = ("..s-" + key).getBytes(UTF_8);
    return versions.findEntry(padded, 2, padded.length - 2);
  }

  private final class MapDisk implements DiskCache {
    @Override
    public void write(String name, byte[] content) {
      writtenBytes += content.length;
      entries.put(name, content);
    }

    @Override
    public byte[] read(String name, int offset, int length) {
      readCount++;
      byte[] content = entries.get(name);
      return content == null
          ? null
          : Arrays.copyOfRange(content, offset, Math.min(content.length, offset + length));
    }

    @Override
    public void delete(String name) {
      entries.remove(name);
    }
  }
}
