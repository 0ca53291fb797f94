package dev.braid.connectors.function;

import dev.braid.api.UserFunction;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.function.ContextClassLoader;
import dev.braid.core.function.FunctionCallListener;
import dev.braid.core.function.FunctionLibrary;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The jars that the operator has put in one directory. A jar is read when it is first needed, so it
 * can be installed while the process runs. Its classes come from the bytes that were hashed, so
 * replacing the file cannot change a running job.
 */
public final class FunctionDirectory implements FunctionLibrary {
  /** The limit on a jar, and on its unpacked content. */
  static final int MAX_JAR_BYTES = 32 << 20;

  private static final Pattern JAR_NAME = Pattern.compile("[A-Za-z0-9][\\w.+-]{0,123}\\.jar");

  private final @Nullable Path directory;

  /** A jar has one loader for as long as anything uses its classes. */
  private final Map<LoaderKey, WeakReference<JarClassLoader>> loaders = new ConcurrentHashMap<>();

  /** Guarded by this object, as is {@link #isRetainedDigest}. */
  private final Map<LoaderKey, JarClassLoader> retainedLoaders = new HashMap<>();

  private Predicate<String> isRetainedDigest = sha256 -> true;
  private volatile FunctionCallListener callListener = FunctionCallListener.NONE;

  private record LoaderKey(String sha256, boolean exposesResources) {}

  /** Creates a library, which has no jars if {@code directory} is null. */
  public FunctionDirectory(@Nullable Path directory) {
    this.directory = directory;
  }

  /** Sets the listener of the jars that are loaded from now on. */
  public void setCallListener(FunctionCallListener callListener) {
    this.callListener = callListener;
  }

  /**
   * From now on, only the jars with these digests stay loaded while none of their classes is in
   * use. Before the first call, all do. It does not wait for a jar that is being read.
   */
  public synchronized void retainJars(Set<String> digests) {
    isRetainedDigest = digests::contains;
    retainedLoaders.keySet().removeIf(key -> !digests.contains(key.sha256()));
  }

  @Override
  public String computeDigest(String jarName) {
    return hashContent(readJar(jarName));
  }

  @Override
  public UserFunction loadFunction(
      String jarName, String sha256, String className, boolean exposesResources) {
    JarClassLoader loader = findOrOpenJar(jarName, new LoaderKey(sha256, exposesResources));
    String subject = "class %.200s in %s".formatted(className, jarName);
    if (!loader.containsClass(className)) {
      throw new PermanentFailureException("there is no " + subject);
    }
    try {
      Class<?> type = loader.loadClass(className);
      if (!UserFunction.class.isAssignableFrom(type)) {
        throw new PermanentFailureException(
            subject + " implements neither ScalarFunction nor AggregateFunction");
      }
      ContextClassLoader context = ContextClassLoader.setLoaderOf(type);
      try {
        return type.asSubclass(UserFunction.class).getConstructor().newInstance();
      } finally {
        context.restoreLoader();
      }
    } catch (ReflectiveOperationException | LinkageError | SecurityException failure) {
      Throwable cause = failure instanceof InvocationTargetException ? failure.getCause() : failure;
      throw new PermanentFailureException(
          "cannot create %s with a public constructor without parameters: %.300s"
              .formatted(subject, cause),
          failure);
    }
  }

  private JarClassLoader findOrOpenJar(String jarName, LoaderKey key) {
    loaders.values().removeIf(reference -> reference.refersTo(null));
    AtomicReference<JarClassLoader> result = new AtomicReference<>();
    loaders.compute(
        key,
        (unused, reference) -> {
          JarClassLoader known = reference == null ? null : reference.get();
          result.set(
              known != null ? known : openJar(jarName, key.sha256(), key.exposesResources()));
          return new WeakReference<>(result.get());
        });
    JarClassLoader loader = Objects.requireNonNull(result.get());
    synchronized (this) {
      if (isRetainedDigest.test(key.sha256())) {
        retainedLoaders.put(key, loader);
      }
    }
    return loader;
  }

  private JarClassLoader openJar(String jarName, String sha256, boolean exposesResources) {
    byte[] content = readJar(jarName);
    String actual = hashContent(content);
    if (!actual.equals(sha256)) {
      throw new PermanentFailureException(
          "%s in the function directory %s has the SHA-256 %s, but the job was submitted with %s"
              .formatted(jarName, directory, actual, sha256));
    }
    try {
      return new JarClassLoader(jarName, content, exposesResources, callListener);
    } catch (IOException | IllegalArgumentException failure) {
      throw new PermanentFailureException("cannot unpack " + jarName + ": " + failure, failure);
    }
  }

  private byte[] readJar(String jarName) {
    if (!JAR_NAME.matcher(jarName).matches()) {
      throw new PermanentFailureException(
          "'%.128s' is not a file name that ends in .jar".formatted(jarName));
    }
    if (directory == null) {
      throw new PermanentFailureException(
          jarName + " is needed, but --function-directory is not set");
    }
    Path file = directory.resolve(jarName);
    if (!Files.isRegularFile(file)) {
      throw new PermanentFailureException(
          "the function directory " + directory + " has no " + jarName);
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_JAR_BYTES + 1);
      if (content.length > MAX_JAR_BYTES) {
        throw new PermanentFailureException(
            file + " exceeds the limit of " + MAX_JAR_BYTES + " bytes");
      }
      return content;
    } catch (IOException failure) {
      throw new PermanentFailureException("cannot read " + file + ": " + failure, failure);
    }
  }

  private static String hashContent(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException("every JDK has SHA-256", failure);
    }
  }
}
