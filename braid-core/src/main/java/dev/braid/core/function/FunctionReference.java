package dev.braid.core.function;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.braid.api.Signature;
import dev.braid.api.UserFunction;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import org.jspecify.annotations.Nullable;

/**
 * A plan's reference to a user-defined function. It names the jar by its content, so that every
 * worker runs the same code or none (R1). As with a symbol in a class file, only the declaration is
 * stored and compared. Each process links the reference to its own library, and the first use loads
 * the class.
 */
public final class FunctionReference {
  /**
   * A CREATE FUNCTION statement, and the SHA-256 that its jar had at the job's submission.
   *
   * @param exposesResources whether the jar's resources have URLs, and its loader is the context
   *     class loader. It is false in views from before release 0.4.0, whose replays must not
   *     change.
   */
  public record Declaration(
      String name,
      String className,
      String jarName,
      String sha256,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean exposesResources) {}

  private final Declaration declaration;
  private volatile @Nullable FunctionLibrary library;
  private volatile @Nullable UserFunction function;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public FunctionReference(Declaration declaration) {
    this.declaration = declaration;
  }

  @JsonValue
  public Declaration getDeclaration() {
    return declaration;
  }

  /**
   * Returns a copy with another {@link Declaration#exposesResources}, linked to the same library.
   */
  public FunctionReference withExposedResources(boolean exposesResources) {
    FunctionReference copy =
        new FunctionReference(
            new Declaration(
                declaration.name,
                declaration.className,
                declaration.jarName,
                declaration.sha256,
                exposesResources));
    copy.library = library;
    return copy;
  }

  public void linkTo(FunctionLibrary newLibrary) {
    library = newLibrary;
  }

  /**
   * Drops the loaded function, so that this reference keeps no jar in memory until its next use.
   */
  public void releaseFunction() {
    function = null;
  }

  /** Returns the function, or throws {@link PermanentFailureException} if it cannot be loaded. */
  public UserFunction resolveFunction() {
    UserFunction resolved = function;
    if (resolved == null) {
      FunctionLibrary source = library;
      if (source == null) {
        throw new PermanentFailureException(this + " is not linked to a function directory");
      }
      resolved =
          source.loadFunction(
              declaration.jarName,
              declaration.sha256,
              declaration.className,
              declaration.exposesResources);
      function = resolved;
    }
    return resolved;
  }

  /** Returns the function's signature, and passes on whatever the function throws. */
  public Signature resolveSignature() {
    UserFunction resolved = resolveFunction();
    ContextClassLoader context = ContextClassLoader.setLoaderOf(resolved.getClass());
    try {
      return resolved.getSignature();
    } finally {
      context.restoreLoader();
    }
  }

  /** Returns the failure that stops a task because {@code method} has thrown {@code cause}. */
  public PermanentFailureException createFailure(String method, Throwable cause) {
    if (cause instanceof OutOfMemoryError exhaustion) {
      // Another task may have filled the heap. The worker finds out which, and ends.
      throw exhaustion;
    }
    return new PermanentFailureException(
        "%s has failed in %s: %.300s".formatted(this, method, cause),
        Diagnosis.ofKind(Diagnosis.Kind.FUNCTION_FAILED),
        cause);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FunctionReference reference
        && declaration.equals(reference.declaration);
  }

  @Override
  public int hashCode() {
    return declaration.hashCode();
  }

  @Override
  public String toString() {
    return "function %s (%s in %s)"
        .formatted(declaration.name, declaration.className, declaration.jarName);
  }
}
