package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExportScheduleTest {
  @Test
  void exportHasTheWholeRowOfASplitKey() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(4 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(2 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).result().candidateMask()).isEqualTo(0b11);

    ExportClient export = new ExportClient(job.simulation, job.owner);
    export.requestPage();
    job.simulation.runUntil("the export ends", () -> export.getPassCount() > 0);

    assertThat(job.countPath("rows exported")).isOne();
    job.assertConverges();
  }
}
