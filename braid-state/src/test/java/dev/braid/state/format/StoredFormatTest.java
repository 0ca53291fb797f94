package dev.braid.state.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.CheckpointId;
import dev.braid.state.table.Blobs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Pins the stored formats, and feeds damaged copies of them to the decoders. */
class StoredFormatTest {
  private static final int WIDTH = 3;
  private static final CheckpointId ID = new CheckpointId(3, 17);
  private static final ObjectName NAME = ObjectName.ofCheckpoint(ID);

  /** Changing these bytes makes existing checkpoints unreadable. */
  private static final byte[] GOLDEN_OBJECT =
      HexFormat.of()
          .parseHex(
              """
              08732d34320c0e01feffffffffffffffff010d6974656d2d310304d8040001020103000000632d6e
              c476e7a38b120000002d4548f4b23560406b57eda81d0000007c3a58cbc294d3380580062d200000
              00fa4bfd9200000000000000000000004000810000000400008008000c0000100000080108000000
              080001000000040080000000000000000200004000000000000000000006686f74010a0311030102
              01632d6ec476e7a38b200311002075c0952eea01fbffffffffffffff640209046455feca00000103
              110095010604bd17f4030102039b00000001c40c1fba
              """
                  .replace("\n", ""));

  @Test
  void theEncoderWritesTheGoldenObject() {
    RowBatch rows = new RowBatch(WIDTH, 0, 3);
    addRow(rows, "s-42", false, 7, -1, Long.MAX_VALUE);
    addRow(rows, "", false, 1, 0, 0);
    addRow(rows, "item-1", true, 2, 300, 0);
    RowBatch residentRows = new RowBatch(1, 0, 1);
    addRow(residentRows, "hot", false, 5);
    CheckpointObject object = new CheckpointObject(ID);
    SegmentDescriptor segment = object.addSegment(rows.encodeRun(1000, 10).get(0));
    SegmentDescriptor olderSegment =
        new SegmentDescriptor(-5, 100, new Section(new ObjectName(2, 9, 4), 100, 85, 0xCAFE));
    Manifest manifest =
        new Manifest(
            ID,
            WIDTH,
            1,
            List.of(List.of(segment), List.of(olderSegment)),
            List.of(object.addSection(residentRows.encodeEntries())),
            new byte[] {1, 2, 3},
            /* stateName= */ null);

    assertThat(object.encodeObject(manifest)).isEqualTo(GOLDEN_OBJECT);
  }

  @Test
  void theDecoderReadsTheGoldenObject() {
    Manifest manifest = CheckpointObject.decodeManifest(NAME, GOLDEN_OBJECT);

    assertThat(manifest.metadata()).containsExactly(1, 2, 3);
    assertThat(manifest.collectObjects().stream().map(ObjectName::toString))
        .containsExactlyInAnyOrder(
            "0000000003-000000000017.checkpoint", "0000000002-000000000009-4.run");
    assertThat(decodeEntries(manifest.runs().get(0).get(0), GOLDEN_OBJECT))
        .containsExactlyInAnyOrder(
            "s-42 = [7, -1, 9223372036854775807]", " = [1, 0, 0]", "item-1 += [2, 300, 0]");
  }

  @Test
  void version2AppendsTheStateNameToTheManifest() {
    Manifest manifest = new Manifest(ID, WIDTH, 1, List.of(), List.of(), new byte[] {7}, "j/t");

    byte[] content = new CheckpointObject(ID).encodeObject(manifest);

    assertThat(HexFormat.of().formatHex(content, 0, content.length - Integer.BYTES))
        .isEqualTo("0311030100000107036a2f740000000002");
    assertThat(CheckpointObject.decodeManifest(NAME, content).stateName()).isEqualTo("j/t");
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsDetected() {
    SegmentDescriptor segment = getGoldenSegment();
    for (int bit = 0; bit < GOLDEN_OBJECT.length * Byte.SIZE; bit++) {
      byte[] flipped = GOLDEN_OBJECT.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      byte[] truncated = Arrays.copyOf(GOLDEN_OBJECT, bit / Byte.SIZE);
      for (byte[] damaged : List.of(flipped, truncated)) {
        assertThatThrownBy(() -> CheckpointObject.decodeManifest(NAME, damaged))
            .isInstanceOf(FormatException.class);
        if (bit / Byte.SIZE < segment.getSizeBytes()) {
          assertThatThrownBy(() -> decodeEntries(segment, damaged))
              .isInstanceOf(FormatException.class);
        }
      }
    }
  }

  @Test
  void anObjectUnderAnotherNameIsRefused() {
    assertThatThrownBy(
            () -> CheckpointObject.decodeManifest(new ObjectName(3, 18, 0), GOLDEN_OBJECT))
        .isInstanceOf(FormatException.class);
  }

  @Test
  void anIntactObjectOfAnotherVersionIsAPermanentFailure() {
    byte[] content = GOLDEN_OBJECT.clone();
    content[content.length - 5] = 3;

    assertThatThrownBy(() -> CheckpointObject.decodeManifest(NAME, repairChecksum(content)))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("format version 3");
  }

  /** The checksums are repaired, so that the mutations reach the code behind them. */
  @Test
  void decodersThrowOnlyFormatErrorsForRandomMutations() {
    SplittableRandom random = new SplittableRandom(1);
    SegmentDescriptor golden = getGoldenSegment();
    int refusalCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] content = GOLDEN_OBJECT.clone();
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        content[random.nextInt(content.length)] =
            (byte) (random.nextBoolean() ? -1 : random.nextInt());
      }
      SegmentDescriptor segment =
          new EncodedSegment(0, golden.dataBytes(), Arrays.copyOf(content, golden.getSizeBytes()))
              .describeAt(NAME, 0);
      List<Runnable> decoders =
          List.of(
              () -> CheckpointObject.decodeManifest(NAME, repairChecksum(content)),
              () -> decodeEntries(segment, content),
              () -> describeEntries(new EntryCursor(content, 0, golden.dataBytes())));
      for (Runnable decoder : decoders) {
        Throwable failure = catchThrowable(decoder::run);
        if (failure != null) {
          assertThat(failure)
              .isInstanceOfAny(FormatException.class, PermanentFailureException.class);
          refusalCount++;
        }
      }
    }
    assertThat(refusalCount).isGreaterThan(10_000);
  }

  @Test
  void namesSortLikeCheckpointsAndForeignNamesAreIgnored() {
    ObjectName earlier = new ObjectName(9, 1000, 0);
    ObjectName later = new ObjectName(10, 2, 31);

    assertThat(earlier.toString()).isLessThan(later.toString());
    assertThat(ObjectName.parseName(earlier.toString())).contains(earlier);
    assertThat(ObjectName.parseName(later.toString())).contains(later);
    assertThat(ObjectName.parseName("9999999999-000000000001.checkpoint")).isEmpty();
    assertThat(ObjectName.parseName(later + ".tmp")).isEmpty();
  }

  private static SegmentDescriptor getGoldenSegment() {
    return CheckpointObject.decodeManifest(NAME, GOLDEN_OBJECT).runs().get(0).get(0);
  }

  private static void addRow(RowBatch rows, String key, boolean isDelta, long... value) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    rows.getKeyWriter().writeBytes(bytes, 0, bytes.length);
    rows.addRow(value, 0, Blobs.NONE, isDelta);
  }

  /** Decodes the segment at the start of {@code content}, as far as its index leads to the keys. */
  private static List<String> decodeEntries(SegmentDescriptor segment, byte[] content) {
    byte[] padded = Arrays.copyOf(content, Math.max(content.length, segment.dataBytes()));
    SegmentIndex index =
        SegmentIndex.decodeIndex(
            segment,
            Arrays.copyOfRange(
                padded, segment.dataBytes(), Math.min(padded.length, segment.getSizeBytes())));
    index.verifyData(content);
    Set<String> entries = new TreeSet<>();
    for (EntryCursor entry = new EntryCursor(content, 0, segment.dataBytes());
        entry.advanceEntry(); ) {
      int block = index.findBlock(entry.hashKey());
      if (block != SegmentIndex.NO_BLOCK) {
        entries.addAll(
            describeEntries(
                new EntryCursor(
                    content, index.getBlockOffset(block), index.getBlockLength(block))));
      }
    }
    return List.copyOf(entries);
  }

  private static List<String> describeEntries(EntryCursor entry) {
    List<String> entries = new ArrayList<>();
    long[] value = new long[WIDTH];
    while (entry.advanceEntry()) {
      entry.readValue(value, 0, WIDTH, Blobs.NONE);
      String key =
          new String(
              entry.getArray(), entry.getKeyOffset(), entry.getKeyLength(), StandardCharsets.UTF_8);
      entries.add(key + (entry.isDelta() ? " += " : " = ") + Arrays.toString(value));
    }
    return entries;
  }

  private static byte[] repairChecksum(byte[] content) {
    int length = content.length - Integer.BYTES;
    ByteWriter repaired = new ByteWriter();
    repaired.writeBytes(content, 0, length);
    repaired.writeInt(Checksums.computeChecksum(content, 0, length));
    return repaired.toByteArray();
  }
}
