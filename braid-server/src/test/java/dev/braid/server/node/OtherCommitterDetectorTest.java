package dev.braid.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.GroupOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OtherCommitterDetectorTest {
  private static final CommitSignature OWN = new CommitSignature(List.of("a1", "a2", "a3"), 2);
  private static final CommitSignature OTHER = new CommitSignature(List.of("a1", "b2", "b3"), 2);

  private final OtherCommitterDetector detector = new OtherCommitterDetector("group", 0);

  @Test
  void commitsAtOnceToAnEmptyGroupAndAfterTheReplacementOfOneCoordinator() {
    CommitSignature earlier = new CommitSignature(List.of("a1", "a2", "c3"), 2);

    assertThat(detector.checkCommit(Set.of(0), Map.of(), OWN, 0)).isTrue();
    assertThat(checkCommit(5, earlier.createMetadata(), 0)).isTrue();
  }

  @Test
  void overwritesTheOffsetOfAStoppedClusterAfterTheObservation() {
    String metadata = OTHER.createMetadata();

    assertThat(checkCommit(5, metadata, 0)).isFalse();
    assertThat(checkCommit(5, metadata, 20)).isFalse();
    assertThat(checkCommit(5, metadata, 30)).isTrue();
  }

  @Test
  void yieldsToAnIdleClusterUntilThatHasBeenAbsentForTenMinutes() {
    for (int second = 0; second < 1000; second += 10) {
      assertThat(checkCommit(5, OTHER.createMetadata(), second)).isFalse();
    }
    String metadata = OTHER.createMetadata();

    assertThat(checkCommit(5, metadata, 1000)).isFalse();
    assertThat(checkCommit(5, metadata, 1590)).isFalse();
    assertThat(checkCommit(5, metadata, 1600)).isTrue();
  }

  /** An earlier release commits no metadata, so it shows only once its offset changes. */
  @Test
  void yieldsToAnEarlierReleaseThatWasIdleDuringTheObservation() {
    assertThat(checkCommit(5, "", 0)).isFalse();
    assertThat(checkCommit(5, "", 30)).isTrue();
    assertThat(checkCommit(5, OWN.createMetadata(), 40)).isTrue();

    assertThat(checkCommit(6, "", 50)).isFalse();
    assertThat(checkCommit(6, "", 100)).isFalse();
  }

  @Test
  void ownCommitsFromBeforeASecondTakeoverShowNoOtherCluster() {
    assertThat(checkCommit(5, "", 0)).isFalse();
    Map<Integer, GroupOffset> offsets = Map.of(0, new GroupOffset(6, OWN.createMetadata()));

    assertThat(detector.checkCommit(Set.of(0), offsets, OTHER, SECONDS.toNanos(40))).isFalse();
    assertThat(detector.checkCommit(Set.of(0), offsets, OTHER, SECONDS.toNanos(70))).isTrue();
  }

  @Test
  void onlyTheCompleteSignatureOfAnotherClusterConflicts() {
    CommitSignature incomplete = new CommitSignature(List.of("b2"), 2);

    assertThat(checkOtherSignature(OTHER.createMetadata())).isTrue();
    assertThat(checkOtherSignature(OWN.createMetadata())).isFalse();
    assertThat(checkOtherSignature(incomplete.createMetadata())).isFalse();
    assertThat(checkOtherSignature("")).isFalse();
  }

  private boolean checkOtherSignature(String metadata) {
    return detector.checkOtherSignature(Map.of(0, new GroupOffset(5, metadata)), OWN);
  }

  private boolean checkCommit(long offset, String metadata, int second) {
    return detector.checkCommit(
        Set.of(0), Map.of(0, new GroupOffset(offset, metadata)), OWN, SECONDS.toNanos(second));
  }
}
