package dev.braid.simulation.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads {@code mutations.txt}, and reads and writes the hints beside it. */
final class MutationCatalogue {
  private static final String HINT_HEADER =
      "# What caught each mutation last. Written by bin/braid-mutate --update-hints.";

  private final Path mutationFile;
  private final Path hintFile;

  MutationCatalogue(Path projectDirectory) {
    mutationFile =
        projectDirectory.resolve("testing/braid-simulation/src/test/resources/mutations.txt");
    hintFile = mutationFile.resolveSibling("mutation-hints.txt");
  }

  List<Mutation> readMutations() throws IOException {
    List<Mutation> mutations = new ArrayList<>();
    List<Mutation.Edit> edits = new ArrayList<>();
    String className = "";
    String original = "";
    for (String line : readLines(mutationFile)) {
      String text = line.substring(1).strip();
      switch (line.charAt(0)) {
        case '=' -> {
          edits = new ArrayList<>();
          mutations.add(new Mutation(text, edits));
        }
        case '@' -> className = text;
        case '-' -> original = text;
        case '+' -> edits.add(new Mutation.Edit(className, original, text));
        default ->
            throw new IllegalStateException(
                mutationFile + " has a line that starts with none of '=@-+#': " + line);
      }
    }
    return mutations;
  }

  /** Returns the {@link Trial} name for each mutation name. */
  Map<String, String> readHints() throws IOException {
    Map<String, String> hints = new TreeMap<>();
    for (String line : readLines(hintFile)) {
      String[] fields = line.split(" +", 2);
      hints.put(fields[0], fields[1]);
    }
    return hints;
  }

  /** Writes the hints of the catalogue's mutations, in its order. */
  void writeHints(Map<String, String> hints) throws IOException {
    List<String> lines = new ArrayList<>(List.of(HINT_HEADER));
    readMutations().stream()
        .map(Mutation::name)
        .filter(hints::containsKey)
        .forEach(name -> lines.add(name + " " + hints.get(name)));
    Files.write(hintFile, lines);
  }

  private static List<String> readLines(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .toList();
  }
}
