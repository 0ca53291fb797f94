package dev.braid.state.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.braid.state.CheckpointId;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointObjectTest {
  @Test
  void largeMetadataIsCopiedOnce() {
    byte[] metadata = new byte[10 << 20];
    Manifest manifest =
        new Manifest(new CheckpointId(1, 1), 1, 1, List.of(), List.of(), metadata, "job/task");
    ObjectName name = ObjectName.ofCheckpoint(manifest.id());
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long previousBytes = threads.getCurrentThreadAllocatedBytes();

    byte[] content = new CheckpointObject(manifest.id()).encodeObject(manifest);

    assertThat(threads.getCurrentThreadAllocatedBytes() - previousBytes)
        .isLessThan(2L * metadata.length);
    assertThat(CheckpointObject.decodeManifest(name, content).metadata()).hasSameSizeAs(metadata);
  }
}
