package dev.braid.systemtests.process;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resumes the samples whose sources switch to the current input rules. */
class StoredFormats1And2IT extends StoredSampleFixture {
  @ParameterizedTest
  @CsvSource({"3ae93be, 1", "version-2, 2"})
  void jobOfAReleaseOpensWholeAndContinuesExactly(String release, int formatVersion)
      throws Exception {
    assertJobOpensWholeAndContinuesExactly(release, formatVersion);
  }
}
