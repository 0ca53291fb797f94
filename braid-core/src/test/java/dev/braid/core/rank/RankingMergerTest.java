package dev.braid.core.rank;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.record.RankedKey;
import dev.braid.core.record.RecordLimits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankingMergerTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 7", "10, 3", "100, 8", "100, 2000"})
  void everyMergeIsExactAndFewRoundsReachIt(int limit, int ownerCount) {
    Random random = new Random(limit + ownerCount);
    RankingMerger merger = new RankingMerger(limit, ownerCount);
    for (int trial = 0; trial < 20; trial++) {
      // In every other trial, one owner has all the best keys.
      int bestOwner = trial % 2 == 0 ? -1 : random.nextInt(ownerCount);
      List<List<RankedKey>> keysByOwner = new ArrayList<>();
      for (int owner = 0; owner < ownerCount; owner++) {
        List<RankedKey> keys = new ArrayList<>();
        for (int index = random.nextInt(owner == bestOwner ? 300 : 40); index > 0; index--) {
          keys.add(
              createKey(owner + "-" + index, random.nextInt(50) + (owner == bestOwner ? 50 : 0)));
        }
        keysByOwner.add(keys.stream().sorted().toList());
      }

      KeyRanking merged = null;
      for (int round = 0; merged == null; round++) {
        assertThat(round).isLessThan(5);
        for (int owner = 0; owner < ownerCount; owner++) {
          List<RankedKey> keys = keysByOwner.get(owner);
          int keyCount = Math.min(keys.size(), merger.getKeyCount(owner));
          merger.recordReport(
              owner,
              KeyRanking.ofKeys(keys.subList(0, keyCount), keyCount < keys.size(), 9 + owner));
        }
        merged = merger.mergeReports();
      }

      assertThat(merged.keys())
          .isEqualTo(keysByOwner.stream().flatMap(List::stream).sorted().limit(limit).toList());
      assertThat(merged.rankedThroughMillis()).isEqualTo(9);
    }
  }

  @Test
  void ownerWithoutAReportPreventsAResult() {
    RankingMerger merger = new RankingMerger(1, 2);
    merger.recordReport(0, KeyRanking.ofKeys(List.of(createKey("a", 1)), false, 1));

    assertThat(merger.mergeReports()).isNull();
  }

  @Test
  void candidatesAreTheExactFirstKeysWhileScoresRiseAndFall() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      CandidateSet candidates = new CandidateSet(8);
      Map<Integer, RankedKey> keys = new HashMap<>();
      for (int step = 0; step < 100; step++) {
        int number = random.nextInt(20);
        keys.put(number, createKey("k" + number, random.nextInt(-5, 30)));
        candidates.offerKey(keys.get(number));

        List<RankedKey> members = candidates.listBestKeys(8);
        assertThat(members)
            .usingElementComparator(Comparator.naturalOrder())
            .isEqualTo(keys.values().stream().sorted().limit(members.size()).toList());
        assertThat(candidates.coversKeys(members.size() + 1) && members.size() < keys.size())
            .isFalse();
      }
    }
  }

  @Test
  void oversizedKeysAreNotSent() {
    RankedKey key = new RankedKey(new byte[RecordLimits.MAX_KEY_BYTES], null);

    assertThat(KeyRanking.ofKeys(Collections.nCopies(129, key), false, 1).status())
        .isEqualTo(TopResult.Status.OVERSIZED);
  }

  /** A negative score stands for NULL. */
  private static RankedKey createKey(String key, int score) {
    return new RankedKey(key.getBytes(UTF_8), score < 0 ? null : BigInteger.valueOf(score));
  }
}
