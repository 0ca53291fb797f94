package dev.braid.connectors.function;

import dev.braid.api.UserFunction;
import dev.braid.core.function.ContextClassLoader;
import dev.braid.core.function.FunctionCallListener;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The classes and resources of one jar, in memory. They see the JDK and {@code dev.braid.api}, but
 * none of Braid's libraries, so a jar can bring its own versions of those.
 */
final class JarClassLoader extends ClassLoader implements ContextClassLoader.JarLoader {
  private static final String API_PREFIX = UserFunction.class.getPackageName() + ".";

  private static final String URL_PROTOCOL = "braid-jar";

  private final Map<String, byte[]> entries = new HashMap<>();
  private final boolean exposesResources;
  private final FunctionCallListener callListener;

  JarClassLoader(
      String jarName, byte[] content, boolean exposesResources, FunctionCallListener callListener)
      throws IOException {
    super(jarName, getPlatformClassLoader());
    this.exposesResources = exposesResources;
    this.callListener = callListener;
    int remainingBytes = FunctionDirectory.MAX_JAR_BYTES;
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(content))) {
      for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
        byte[] bytes = input.readNBytes(remainingBytes + 1);
        remainingBytes -= bytes.length;
        if (remainingBytes < 0) {
          throw new IOException(
              "its content exceeds the limit of " + FunctionDirectory.MAX_JAR_BYTES + " bytes");
        }
        entries.put(entry.getName(), bytes);
      }
    }
  }

  @Override
  public boolean exposesResources() {
    return exposesResources;
  }

  @Override
  public FunctionCallListener getCallListener() {
    return callListener;
  }

  boolean containsClass(String className) {
    return entries.containsKey(getEntryName(className));
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] bytes = entries.get(name);
    return bytes == null ? null : new ByteArrayInputStream(bytes);
  }

  @Override
  // The replacement of this constructor needs Java 20.
  @SuppressWarnings("deprecation")
  protected @Nullable URL findResource(String name) {
    if (!exposesResources || !entries.containsKey(name)) {
      return null;
    }
    try {
      String path = new URI(null, null, "/" + name, null).getRawPath();
      return new URL(URL_PROTOCOL, "", -1, path, new EntryHandler());
    } catch (URISyntaxException | MalformedURLException failure) {
      throw new IllegalArgumentException(
          "entry " + name + " of " + getName() + " has no URL", failure);
    }
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  @Override
  protected Class<?> findClass(String className) throws ClassNotFoundException {
    if (className.startsWith(API_PREFIX)) {
      return UserFunction.class.getClassLoader().loadClass(className);
    }
    byte[] bytes = entries.get(getEntryName(className));
    if (bytes == null) {
      throw new ClassNotFoundException(className + " is not in " + getName());
    }
    byte[] classFile = HaltRewriter.replaceHaltWithExit(bytes);
    return defineClass(className, classFile, 0, classFile.length);
  }

  private static String getEntryName(String className) {
    return className.replace('.', '/') + ".class";
  }

  /** Opens the entry that a URL's path names, so that relative URLs resolve within the jar. */
  private final class EntryHandler extends URLStreamHandler {
    @Override
    protected URLConnection openConnection(URL entryUrl) throws IOException {
      String name = URI.create(entryUrl.getPath()).getPath().substring(1);
      InputStream input = getResourceAsStream(name);
      if (input == null) {
        throw new FileNotFoundException(name + " is not in " + getName());
      }
      return new URLConnection(entryUrl) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() {
          return input;
        }
      };
    }
  }
}
