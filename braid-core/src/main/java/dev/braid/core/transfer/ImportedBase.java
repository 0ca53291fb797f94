package dev.braid.core.transfer;

import dev.braid.core.host.BaseStores;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.origin.BaseMetadata;
import dev.braid.core.record.WindowKey;
import dev.braid.state.KeyTime;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SortedRunWriter;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the base checkpoint of one owner from its imported rows. */
public final class ImportedBase {
  private final JobTopology job;
  private final TaskId owner;
  private final SortedRunWriter run;

  /** Null unless the view has a retention. */
  private final @Nullable KeyTime windowEnd;

  private long lastWindowEndMillis = Long.MIN_VALUE;

  /** {@code onSegment} gets the objects to upload before the checkpoint. */
  public ImportedBase(
      JobTopology job, TaskId owner, int segmentBytes, BiConsumer<ObjectName, byte[]> onSegment) {
    this.job = job;
    this.owner = owner;
    run = new SortedRunWriter(segmentBytes, onSegment);
    windowEnd =
        job.plan()
            .views()
            .get(owner.stage())
            .findExpiringWindow()
            .map(WindowKey::createEndParser)
            .orElse(null);
  }

  /** See {@link SortedRunWriter#addEntry}. */
  public void addEntry(long hash, EntryCursor cursor) {
    run.addEntry(hash, cursor);
    if (windowEnd != null) {
      lastWindowEndMillis =
          Math.max(
              lastWindowEndMillis,
              windowEnd.getTime(cursor.getArray(), cursor.getKeyOffset(), cursor.getKeyLength()));
    }
  }

  /** Returns the content for {@link BaseUpload}. */
  public byte[] finishCheckpoint() {
    return run.finishCheckpoint(
        BaseStores.specifyStore(job, owner),
        BaseMetadata.createImportedMetadata(job, owner, lastWindowEndMillis));
  }
}
