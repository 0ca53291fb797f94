package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class JobDirectoryTest {
  private static final JobListing EMPTY = new JobListing(List.of());
  private static final JobListing RUNNING = createListing("running");
  private static final JobListing CANCELLED = createListing("cancelled");

  @Test
  void jobIsNotFoundOnlyIfAMajorityAgreesAndNoneObjects() {
    assertThat(checkStatus("sellers", EMPTY, EMPTY)).isEqualTo(404);
    assertThat(checkStatus("sellers")).isEqualTo(503);
    assertThat(checkStatus("sellers", EMPTY)).isEqualTo(503);
    assertThat(checkStatus("sellers", EMPTY, EMPTY, RUNNING)).isEqualTo(503);
  }

  @Test
  void unknownViewOfAKnownJobIsNotFound() {
    assertThat(checkStatus("buyers", RUNNING, RUNNING)).isEqualTo(404);
  }

  @Test
  void cancelledJobIsAConflictUnlessItWasJustResumed() {
    assertThat(checkStatus("sellers", CANCELLED, CANCELLED)).isEqualTo(409);
    assertThat(checkStatus("sellers", CANCELLED, RUNNING)).isEqualTo(503);
  }

  private static JobListing createListing(String state) {
    return new JobListing(List.of(new JobListing.Entry("job", state, List.of("sellers"))));
  }

  private static int checkStatus(String view, JobListing... listings) {
    return JobDirectory.judgeListings(List.of(listings), 3, "job", view)
        .getResponse()
        .status()
        .code();
  }
}
