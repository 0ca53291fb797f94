package dev.braid.blackbox.fault;

import dev.braid.blackbox.cluster.Node;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.List;

/** Damages the data directory of a node, which may be running. */
public final class DiskFaults {
  /** Smaller than a block of a run, so that none stays intact. */
  private static final int CORRUPTION_STRIDE_BYTES = 1000;

  private DiskFaults() {}

  /**
   * Inverts bytes throughout every file, cuts every third one in half, and returns their number.
   */
  public static int corruptFiles(Node node) throws IOException {
    int corruptedCount = 0;
    for (File path : listFiles(node.getDataDirectory().toFile())) {
      try (RandomAccessFile file = new RandomAccessFile(path, "rw")) {
        for (long offset = 0; offset < file.length(); offset += CORRUPTION_STRIDE_BYTES) {
          file.seek(offset);
          int oldByte = file.read();
          file.seek(offset);
          file.write(~oldByte);
        }
        if (++corruptedCount % 3 == 0) {
          file.setLength(file.length() / 2);
        }
      }
    }
    return corruptedCount;
  }

  /** Deletes every file, and returns their number. */
  public static long deleteFiles(Node node) {
    return listFiles(node.getDataDirectory().toFile()).stream().filter(File::delete).count();
  }

  /**
   * Makes the running process's writes fail after a file's first KiB, or lets them succeed again.
   * Unlike a small file system, a resource limit needs no privileges.
   */
  public static void setDiskFull(Node node, boolean isFull)
      throws IOException, InterruptedException {
    List<String> command =
        List.of(
            "prlimit",
            "--pid=" + node.findPid().orElseThrow(),
            "--fsize=" + (isFull ? "1024" : "unlimited") + ":");
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException(command + " exited with code " + exitCode);
    }
  }

  /** Unlike {@code Files.walk}, this tolerates files that the node deletes meanwhile. */
  private static List<File> listFiles(File directory) {
    List<File> files = new ArrayList<>();
    File[] entries = directory.listFiles();
    for (File entry : entries == null ? new File[0] : entries) {
      if (entry.isDirectory()) {
        files.addAll(listFiles(entry));
      } else if (entry.length() > 0) {
        files.add(entry);
      }
    }
    return files;
  }
}
