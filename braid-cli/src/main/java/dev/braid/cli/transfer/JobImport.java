package dev.braid.cli.transfer;

import dev.braid.cli.Progress;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.state.format.SortedRunWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Uploads the imported rows of a job that waits for them. See journal/import.md. */
public final class JobImport {
  private static final int UPLOAD_THREAD_COUNT = 4;

  private JobImport() {}

  /**
   * Returns the row count of each view. No task gets its base until all files have proved valid,
   * and the job starts only once every task has one.
   */
  public static Map<String, Long> importFiles(
      JobObjects objects, Map<String, Path> filesByView, Progress progress) {
    JobTopology job = objects.getTopology();
    Map<TaskId, byte[]> bases = new HashMap<>();
    Map<String, Long> rowCounts = new LinkedHashMap<>();
    for (int view = 0; view < job.plan().views().size(); view++) {
      String name = job.plan().views().get(view).name();
      Path file = filesByView.get(name);
      rowCounts.put(name, 0L);
      if (file != null) {
        ViewImport viewImport = new ViewImport(job, view, file, progress);
        bases.putAll(viewImport.buildBases(objects::putObject));
        rowCounts.put(name, viewImport.getRowCount());
      }
    }
    ParallelActions.runActions(
        List.copyOf(bases.entrySet()),
        UPLOAD_THREAD_COUNT,
        base -> objects.putBase(base.getKey(), SortedRunWriter.BASE_ID, base.getValue()));
    return rowCounts;
  }
}
