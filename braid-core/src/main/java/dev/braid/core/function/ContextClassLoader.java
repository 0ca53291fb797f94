package dev.braid.core.function;

import org.jspecify.annotations.Nullable;

/**
 * Makes a function's jar the thread's context class loader while its code runs. Libraries find
 * their resources through that loader, as {@code ServiceLoader.load(Class)} does.
 */
public final class ContextClassLoader {
  private final @Nullable ClassLoader previousLoader =
      Thread.currentThread().getContextClassLoader();
  private FunctionCallListener callListener = FunctionCallListener.NONE;

  /** The class loader of a function's jar. */
  public interface JarLoader {
    /** Returns the {@link FunctionReference.Declaration#exposesResources} of its functions. */
    boolean exposesResources();

    FunctionCallListener getCallListener();
  }

  private ContextClassLoader() {}

  /**
   * Sets the loader of {@code functionClass} if it exposes its resources, until the same thread
   * calls {@link #restoreLoader}. That span is one call for the jar's listener.
   */
  public static ContextClassLoader setLoaderOf(Class<?> functionClass) {
    ContextClassLoader context = new ContextClassLoader();
    if (functionClass.getClassLoader() instanceof JarLoader jar) {
      context.callListener = jar.getCallListener();
      context.callListener.handleCallStart();
      if (jar.exposesResources()) {
        Thread.currentThread().setContextClassLoader(functionClass.getClassLoader());
      }
    }
    return context;
  }

  public void restoreLoader() {
    Thread.currentThread().setContextClassLoader(previousLoader);
    callListener.handleCallEnd();
  }
}
