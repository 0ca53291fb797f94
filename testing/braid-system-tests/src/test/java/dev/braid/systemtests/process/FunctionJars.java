package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.UserFunction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Compiles user-defined functions against the API alone. */
final class FunctionJars {
  private FunctionJars() {}

  static void buildJar(Path sources, Path target, Path scratchDirectory) throws Exception {
    Path classes = Files.createTempDirectory(scratchDirectory, "classes");
    String api =
        Path.of(UserFunction.class.getProtectionDomain().getCodeSource().getLocation().toURI())
            .toString();
    List<String> arguments = new ArrayList<>(List.of("-cp", api, "-d", classes.toString()));
    try (Stream<Path> files = Files.list(sources)) {
      files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(arguments::add);
    }
    runTool("javac", arguments.toArray(String[]::new));
    Files.createDirectories(target.getParent());
    runTool("jar", "--create", "--file", target.toString(), "-C", classes.toString(), ".");
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
