package dev.braid.connectors.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.Arguments;
import dev.braid.api.ScalarFunction;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import dev.braid.base.runtime.PermanentFailureException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FunctionDirectoryTest {
  private static final String CLASS_NAME = ResourceLength.class.getName();

  @TempDir Path directory;

  /** Returns the length of a resource in its jar. */
  public static final class ResourceLength implements ScalarFunction {
    @Override
    public Signature getSignature() {
      return Signature.of(SqlType.BIGINT);
    }

    @Override
    public Object computeResult(Arguments arguments) {
      try (InputStream input = getClass().getResourceAsStream("/data")) {
        return (long) input.readAllBytes().length;
      } catch (IOException failure) {
        throw new IllegalStateException(failure);
      }
    }
  }

  /** Needs a library that Braid has and the jar lacks. */
  public static final class NeedsLibrary extends ObjectMapper {}

  /** Is no function. */
  public static final class Other {}

  @Test
  void replacedJarChangesNoLoadedJobAndIsRefusedByAnotherProcess() throws IOException {
    FunctionDirectory library = new FunctionDirectory(directory);
    writeJar(1);
    String first = library.computeDigest("a.jar");
    assertThat(callFunction(library, first)).isEqualTo(1L);
    writeJar(2);
    String second = library.computeDigest("a.jar");

    assertThat(callFunction(library, second)).isEqualTo(2L);
    assertThat(callFunction(library, first)).isEqualTo(1L);
    assertRefused(
        () -> callFunction(new FunctionDirectory(directory), first),
        "has the SHA-256 " + second + ", but the job was submitted with " + first);
  }

  @Test
  void onlyAJarInTheDirectoryCanBeNamed() throws IOException {
    writeJar(1);
    FunctionDirectory empty =
        new FunctionDirectory(Files.createDirectory(directory.resolve("empty")));

    assertRefused(() -> empty.computeDigest("a.jar"), "has no a.jar");
    assertRefused(() -> empty.computeDigest("../a.jar"), "is not a file name");
    assertRefused(() -> new FunctionDirectory(null).computeDigest("a.jar"), "--function-directory");
  }

  @Test
  void onlyAFunctionInTheJarCanBeNamed() throws IOException {
    writeJar(1);
    FunctionDirectory library = new FunctionDirectory(directory);
    String digest = library.computeDigest("a.jar");

    assertRefused(
        () -> library.loadFunction("a.jar", digest, "java.lang.Object"), "there is no class");
    assertRefused(
        () -> library.loadFunction("a.jar", digest, Other.class.getName()), "implements neither");
    assertRefused(
        () -> library.loadFunction("a.jar", digest, NeedsLibrary.class.getName()),
        "NoClassDefFoundError");
  }

  @Test
  void oversizedContentIsRefused() throws IOException {
    writeJar(FunctionDirectory.MAX_JAR_BYTES);
    FunctionDirectory library = new FunctionDirectory(directory);

    assertRefused(() -> callFunction(library, library.computeDigest("a.jar")), "exceeds the limit");
  }

  private void writeJar(int resourceLength) throws IOException {
    try (ZipOutputStream jar =
        new ZipOutputStream(Files.newOutputStream(directory.resolve("a.jar")))) {
      for (Class<?> type : new Class<?>[] {ResourceLength.class, NeedsLibrary.class, Other.class}) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new ZipEntry(name));
        try (InputStream input = type.getResourceAsStream("/" + name)) {
          input.transferTo(jar);
        }
      }
      jar.putNextEntry(new ZipEntry("data"));
      jar.write(new byte[resourceLength]);
    }
  }

  private static Object callFunction(FunctionDirectory library, String digest) {
    return ((ScalarFunction) library.loadFunction("a.jar", digest, CLASS_NAME))
        .computeResult(Arguments.of());
  }

  private static void assertRefused(ThrowingCallable action, String message) {
    assertThatExceptionOfType(PermanentFailureException.class)
        .isThrownBy(action)
        .withMessageContaining(message);
  }
}
