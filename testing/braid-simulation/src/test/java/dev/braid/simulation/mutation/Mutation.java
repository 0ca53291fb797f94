package dev.braid.simulation.mutation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** The edits of production code that remove one rule, or one clause of it. */
record Mutation(String name, List<Edit> edits) {
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  /**
   * Replaces the only occurrence of {@code original}, without regard to white space.
   *
   * @param className the path below {@code dev/braid}, whose first element names the module
   */
  record Edit(String className, String original, String replacement) {
    Path getSourcePath() {
      String module = "braid-" + className.substring(0, className.indexOf('/'));
      String parent = module.equals("braid-simulation") ? "testing" : "";
      return Path.of(parent, module, "src/main/java/dev/braid", className + ".java");
    }
  }

  /**
   * Returns the content of each edited file.
   *
   * @throws IllegalStateException if an edit does not match exactly once
   */
  Map<Path, String> editSources(Path projectDirectory) throws IOException {
    Map<Path, String> sources = new LinkedHashMap<>();
    for (Edit edit : edits) {
      Path path = projectDirectory.resolve(edit.getSourcePath());
      String source = sources.containsKey(path) ? sources.get(path) : Files.readString(path);
      String regex =
          TOKEN
              .matcher(edit.original())
              .results()
              .map(token -> Pattern.quote(token.group()))
              .collect(Collectors.joining("\\s*"));
      Matcher matcher = Pattern.compile(regex).matcher(source);
      long matchCount = matcher.results().count();
      if (matchCount != 1) {
        throw new IllegalStateException(
            "mutation %s expects '%s' once in %s, but found it %d times"
                .formatted(name, edit.original(), edit.getSourcePath(), matchCount));
      }
      sources.put(path, matcher.replaceFirst(Matcher.quoteReplacement(edit.replacement())));
    }
    return sources;
  }

  /** Compiles the edited files against this JVM's class path, into {@code outputDirectory}. */
  void compileSources(Path projectDirectory, Path outputDirectory) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("-proc:none", "-encoding", "UTF-8", "-d", outputDirectory.toString()));
    arguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    for (Map.Entry<Path, String> source : editSources(projectDirectory).entrySet()) {
      Path copy = outputDirectory.resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    ByteArrayOutputStream diagnostics = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, diagnostics, diagnostics, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException(
          "mutation "
              + name
              + " does not compile: "
              + diagnostics.toString(StandardCharsets.UTF_8));
    }
  }
}
