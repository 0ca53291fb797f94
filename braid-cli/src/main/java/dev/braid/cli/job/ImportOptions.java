package dev.braid.cli.job;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Json;
import dev.braid.cli.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code braid submit} that start a job from existing totals. */
final class ImportOptions {
  @Option(
      names = "--import",
      paramLabel = "VIEW=FILE",
      arity = "1..*",
      description =
          "Start the view with the rows of this CSV or JSON Lines file, which has the view's columns and version. Repeatable.")
  private List<String> imports = new ArrayList<>();

  @Option(
      names = "--import-offsets",
      paramLabel = "FILE",
      description =
          "With --import, the first offsets that the rows do not count, as JSON: {\"TOPIC\": {\"PARTITION\": OFFSET}}.")
  private @Nullable Path offsetsFile;

  boolean isImport() {
    return !imports.isEmpty();
  }

  /** Returns the fields that these options add to the request. */
  Map<String, Object> toRequestFields(boolean hasOtherStart) {
    if (isImport() != (offsetsFile != null)) {
      throw new CommandException("--import and --import-offsets need each other");
    }
    if (offsetsFile == null) {
      return Map.of();
    }
    if (hasOtherStart) {
      throw new CommandException("--import starts a new job, so it excludes --update and --from");
    }
    return Map.of(
        "import", Map.of("views", parseImports().keySet(), "offsets", readOffsets(offsetsFile)));
  }

  /** Returns the files by view. */
  Map<String, Path> parseImports() {
    Map<String, Path> filesByView = new LinkedHashMap<>();
    for (String argument : imports) {
      String[] parts = argument.split("=", 2);
      if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
        throw new CommandException("--import takes VIEW=FILE, but got '" + argument + "'");
      }
      Path file = Path.of(parts[1]);
      if (!Files.isReadable(file) || Files.isDirectory(file)) {
        throw new CommandException(
            "the import file " + file + " does not exist or is not a readable file");
      }
      if (filesByView.put(parts[0], file) != null) {
        throw new CommandException("--import names view " + parts[0] + " twice; join its files");
      }
    }
    return filesByView;
  }

  private static JsonNode readOffsets(Path file) {
    try {
      return Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(TextFiles.readText(file, "offsets file"));
    } catch (JsonProcessingException malformed) {
      throw new CommandException(
          "the offsets file %s is not valid JSON: %s"
              .formatted(file, malformed.getOriginalMessage()),
          malformed);
    }
  }
}
