package dev.braid.cli.transfer;

import dev.braid.cli.CommandException;
import dev.braid.cli.Progress;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.server.imports.ImportException;
import dev.braid.server.imports.ParallelActions;
import dev.braid.server.imports.ViewImport;
import dev.braid.state.format.SortedRunWriter;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Uploads the imported rows of a job that waits for them. See journal/import.md. */
public final class JobImport {
  private static final int UPLOAD_THREAD_COUNT = 4;
  private static final int SORT_THREAD_COUNT =
      Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int BUFFER_BYTES =
      (int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / SORT_THREAD_COUNT / 16);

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
        ViewImport viewImport =
            new ViewImport(job, view, file.toString(), SORT_THREAD_COUNT, progress::maybePrint);
        bases.putAll(buildBases(viewImport, file, objects));
        rowCounts.put(name, viewImport.getRowCount());
      }
    }
    ParallelActions.runActions(
        List.copyOf(bases.entrySet()),
        UPLOAD_THREAD_COUNT,
        base -> objects.putBase(base.getKey(), SortedRunWriter.BASE_ID, base.getValue()));
    return rowCounts;
  }

  private static Map<TaskId, byte[]> buildBases(
      ViewImport viewImport, Path file, JobObjects objects) {
    // Unlike the streams of Files, this one can read a pipe.
    try (InputStream input = new FileInputStream(file.toFile())) {
      return viewImport.buildBases(input, objects::putObject, BUFFER_BYTES);
    } catch (ImportException invalid) {
      throw new CommandException(String.valueOf(invalid.getMessage()), invalid);
    } catch (IOException | UncheckedIOException e) {
      throw new CommandException(
          "cannot import %s, which is sorted in java.io.tmpdir (%s): %s"
              .formatted(file, System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    }
  }
}
