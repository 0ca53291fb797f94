package dev.braid.core.metadata;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.KeyRouter;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint metadata of a partial task.
 *
 * @param mayPrecedeLostState whether the task had yet to replay events that it had once saved. Only
 *     earlier releases stored that.
 * @param expiry null unless the view has a retention
 */
public record PartialMetadata(
    StoredCursors cursors,
    StoredChangeLog changeLog,
    boolean mayPrecedeLostState,
    @Nullable StoredPartialExpiry expiry)
    implements ReceiverMetadata {
  static PartialMetadata createInitial(JobTopology job, TaskId task) {
    boolean hasRetention = job.plan().views().get(task.stage()).findExpiringWindow().isPresent();
    Rescale rescale = job.parallelism().rescale();
    boolean countsByParent =
        hasRetention
            && rescale != null
            && new KeyRouter(job).listOwners(task).stream().noneMatch(rescale::isSplit);
    return new PartialMetadata(
        StoredCursors.INITIAL,
        StoredChangeLog.EMPTY,
        /* mayPrecedeLostState= */ false,
        hasRetention
            ? StoredPartialExpiry.createInitial(
                new KeyRouter(countsByParent ? job.deriveParentJob() : job).listOwners(task).size())
            : null);
  }

  static PartialMetadata readSections(SectionReader sections) {
    return new PartialMetadata(
        sections.readSection(Section.CURSORS, StoredCursors::readFrom),
        sections.readSection(Section.CHANGE_LOG, StoredChangeLog::readFrom),
        /* mayPrecedeLostState= */ false,
        sections
            .readOptionalSection(Section.PARTIAL_EXPIRY, StoredPartialExpiry::readFrom)
            .orElse(null));
  }

  void writeSections(SectionWriter sections) {
    sections.writeSection(Section.CURSORS, cursors::writeTo);
    sections.writeSection(Section.CHANGE_LOG, changeLog::writeTo);

    if (expiry != null) {
      sections.writeSection(Section.PARTIAL_EXPIRY, expiry::writeTo);
    }
  }
}
