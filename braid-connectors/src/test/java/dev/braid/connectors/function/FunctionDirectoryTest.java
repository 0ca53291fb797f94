package dev.braid.connectors.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.Arguments;
import dev.braid.api.ScalarFunction;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.function.FunctionReference;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RecordEvaluator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** Counts the providers in its jar, by its own class loader and by the thread's. */
  public static final class ProviderCount implements ScalarFunction {
    private final long initialCount = ServiceLoader.load(Other.class).stream().count();

    @Override
    public Signature getSignature() {
      return Signature.of(SqlType.VARCHAR);
    }

    @Override
    public Object computeResult(Arguments arguments) {
      return "%d %d %d %b"
          .formatted(
              ServiceLoader.load(Other.class, getClass().getClassLoader()).stream().count(),
              initialCount,
              ServiceLoader.load(Other.class).stream().count(),
              getClass().getClassLoader().equals(Thread.currentThread().getContextClassLoader()));
    }
  }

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
  void jarIsUnloadedOnceItIsNeitherRetainedNorInUse() throws IOException {
    FunctionDirectory library = new FunctionDirectory(directory);
    writeJar(1);
    String digest = library.computeDigest("a.jar");
    library.retainJars(Set.of(digest));
    assertThat(callFunction(library, digest)).isEqualTo(1L);
    Files.delete(directory.resolve("a.jar"));
    System.gc();
    assertThat(callFunction(library, digest)).isEqualTo(1L);

    library.retainJars(Set.of());
    System.gc();

    assertRefused(() -> callFunction(library, digest), "has no a.jar");
  }

  @Test
  void jarThatIsInUseIsNotLoadedTwice() throws IOException {
    FunctionDirectory library = new FunctionDirectory(directory);
    library.retainJars(Set.of());
    writeJar(1);
    String digest = library.computeDigest("a.jar");
    Object function = library.loadFunction("a.jar", digest, CLASS_NAME, true);

    System.gc();

    assertThat(library.loadFunction("a.jar", digest, CLASS_NAME, true)).hasSameClassAs(function);
  }

  @ParameterizedTest
  @CsvSource({"true, 1 1 1 true", "false, 0 0 0 false"})
  void serviceLoaderFindsTheProvidersInTheJar(boolean exposesResources, String expected)
      throws IOException {
    writeJar(1);
    FunctionDirectory library = new FunctionDirectory(directory);
    FunctionReference function =
        new FunctionReference(
            new FunctionReference.Declaration(
                "f",
                ProviderCount.class.getName(),
                "a.jar",
                library.computeDigest("a.jar"),
                exposesResources));
    function.linkTo(library);
    // Another view has loaded the same jar with the other setting.
    function.withExposedResources(!exposesResources).resolveFunction();
    KeyColumn column =
        new KeyColumn("k", ColumnType.VARCHAR, new Expression.UserCall(function, List.of()), 0);
    ViewPlan view =
        new ViewPlan(
            "v",
            new RowLayout(1, 0, 0, 0, List.of()),
            Expression.TRUE,
            List.of(column),
            List.of(),
            List.of(),
            null,
            0);
    JobPlan plan =
        new JobPlan(new SourcePlan("s", "h:1", "t", List.of(), false), List.of(view), List.of());
    ClassLoader threadLoader = Thread.currentThread().getContextClassLoader();
    List<String> keys = new ArrayList<>();

    String rejection =
        new RecordEvaluator(plan, InputRules.V2)
            .evaluateRecord(
                "{}".getBytes(UTF_8),
                0,
                2,
                (viewIndex, key, offset, length, words, blobs) ->
                    keys.add(new String(key, offset, length, UTF_8)));

    assertThat(rejection).isNull();
    assertThat(keys).containsExactly(expected);
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(threadLoader);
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
        () -> library.loadFunction("a.jar", digest, "java.lang.Object", true), "there is no class");
    assertRefused(
        () -> library.loadFunction("a.jar", digest, Other.class.getName(), true),
        "implements neither");
    assertRefused(
        () -> library.loadFunction("a.jar", digest, NeedsLibrary.class.getName(), true),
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
      for (Class<?> type :
          new Class<?>[] {
            ResourceLength.class, NeedsLibrary.class, Other.class, ProviderCount.class
          }) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new ZipEntry(name));
        try (InputStream input = type.getResourceAsStream("/" + name)) {
          input.transferTo(jar);
        }
      }
      jar.putNextEntry(new ZipEntry("META-INF/services/" + Other.class.getName()));
      jar.write(Other.class.getName().getBytes(UTF_8));
      jar.putNextEntry(new ZipEntry("data"));
      jar.write(new byte[resourceLength]);
    }
  }

  private static Object callFunction(FunctionDirectory library, String digest) {
    return ((ScalarFunction) library.loadFunction("a.jar", digest, CLASS_NAME, true))
        .computeResult(Arguments.of());
  }

  private static void assertRefused(ThrowingCallable action, String message) {
    assertThatExceptionOfType(PermanentFailureException.class)
        .isThrownBy(action)
        .withMessageContaining(message);
  }
}
