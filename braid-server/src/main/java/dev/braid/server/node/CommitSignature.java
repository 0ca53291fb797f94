package dev.braid.server.node;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.ProcessIdentity;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * Identifies a cluster in the metadata of its group offsets. A cluster on a copy of the store has
 * other data directories for most coordinators.
 *
 * @param directoryHashes one for each coordinator whose data directory is known
 */
record CommitSignature(List<String> directoryHashes, int majorityCount) {
  static CommitSignature ofState(ClusterState state) {
    return new CommitSignature(
        state.getCoordinators().stream()
            .map(CoordinatorRecord::identity)
            .filter(ProcessIdentity::hasDirectoryId)
            .map(identity -> Integer.toHexString(identity.directoryId().hashCode()))
            .toList(),
        state.getMajorityCount());
  }

  /** Returns a new value each time, so that the commits of an idle job differ too. */
  String createMetadata() {
    return "braid " + String.join(" ", directoryHashes) + " " + UUID.randomUUID();
  }

  /** Returns whether {@code metadata} identifies a cluster, and that is not this one. */
  boolean conflictsWithMetadata(String metadata) {
    int hashCount =
        (int) Arrays.stream(metadata.split(" ")).filter(word -> !word.isEmpty()).count() - 2;
    return metadata.startsWith("braid ")
        && hashCount >= majorityCount
        && !matchesMetadata(metadata);
  }

  boolean matchesMetadata(String metadata) {
    return Arrays.stream(metadata.split(" ")).filter(directoryHashes::contains).count()
        >= majorityCount;
  }
}
