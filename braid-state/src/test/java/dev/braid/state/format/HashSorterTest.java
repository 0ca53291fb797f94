package dev.braid.state.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashSorterTest {
  @ParameterizedTest
  @CsvSource({"0,0", "1,0", "2,0", "1024,0", "1025,0", "5000,4", "5000,40", "5000,62"})
  void hashesEndInSignedOrderBesideTheirValuesWhateverBitsTheyShare(int count, int sharedBits) {
    long[] hashes = new SplittableRandom(count).longs(count).map(h -> h >> sharedBits).toArray();
    long[] values = Arrays.stream(hashes).map(hash -> ~hash).toArray();
    long[] expected = Arrays.stream(hashes).sorted().toArray();

    HashSorter.sortPairs(hashes, values);

    assertThat(hashes).isEqualTo(expected);
    assertThat(values).isEqualTo(Arrays.stream(expected).map(hash -> ~hash).toArray());
  }
}
