package dev.braid.core.function;

import dev.braid.api.UserFunction;
import dev.braid.base.runtime.PermanentFailureException;

/**
 * The jars of user-defined functions that a process has. An implementation is thread-safe, and
 * throws {@link PermanentFailureException} if it lacks a jar or a class.
 */
public interface FunctionLibrary {
  /** Returns the SHA-256 of the jar that is installed as {@code jarName}, in hexadecimal. */
  String computeDigest(String jarName);

  /** Creates an instance of a class in the jar, which must have the digest {@code sha256}. */
  UserFunction loadFunction(
      String jarName, String sha256, String className, boolean exposesResources);
}
