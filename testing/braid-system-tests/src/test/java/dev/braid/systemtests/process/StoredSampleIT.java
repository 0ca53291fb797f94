package dev.braid.systemtests.process;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resumes the samples of format version 5 and later. */
class StoredSampleIT extends StoredSampleFixture {
  @ParameterizedTest
  @CsvSource({
    "version-5, 5",
    "version-6, 6",
    "version-7, 7",
    "version-8, 8",
    "version-9, 9",
    "version-10, 10"
  })
  void jobOfAReleaseOpensWholeAndContinuesExactly(String release, int formatVersion)
      throws Exception {
    assertJobOpensWholeAndContinuesExactly(release, formatVersion);
  }
}
