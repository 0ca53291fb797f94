package dev.braid.sql;

import dev.braid.api.AggregateFunction;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import dev.braid.api.UserFunction;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.function.FunctionReference;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import net.sf.jsqlparser.parser.Token;

/** A user-defined function that a job file has declared. */
record DeclaredFunction(FunctionReference reference, Signature signature, boolean isAggregate) {
  /** Reads {@code AS 'class' USING JAR 'file'}, and loads the class. */
  static DeclaredFunction readDeclaration(
      String name,
      TokenCursor tokens,
      JobParameters parameters,
      FunctionLibrary library,
      boolean exposesResources)
      throws JobFileException {
    tokens.expectKeyword("AS");
    Token classToken = tokens.readToken();
    String className = parameters.expandLiteral(classToken.image, classToken);
    tokens.expectKeyword("USING");
    tokens.expectKeyword("JAR");
    Token jarToken = tokens.readToken();
    String jarName = parameters.expandLiteral(jarToken.image, jarToken);
    Token position = jarToken;
    try {
      FunctionReference reference =
          new FunctionReference(
              new FunctionReference.Declaration(
                  name, className, jarName, library.computeDigest(jarName), exposesResources));
      reference.linkTo(library);
      position = classToken;
      return loadFunction(reference);
    } catch (PermanentFailureException failure) {
      throw new JobFileException(position, String.valueOf(failure.getMessage()));
    }
  }

  /** Loads the class again if necessary, which can throw {@link PermanentFailureException}. */
  DeclaredFunction withExposedResources(boolean exposesResources) {
    return exposesResources == reference.getDeclaration().exposesResources()
        ? this
        : loadFunction(reference.withExposedResources(exposesResources));
  }

  /** Returns the call with the function's result type. For an aggregate, its value is a blob. */
  TypedExpression translateCall(Call call, List<TypedExpression> arguments)
      throws JobFileException {
    List<SqlType> types = signature.argumentTypes();
    call.checkArgumentCount(types.size(), types.size());
    List<Expression> values = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      SqlType type = types.get(index);
      values.add(arguments.get(index).convertTo(getColumnType(type), type.scale()));
    }
    SqlType result = signature.resultType();
    return new TypedExpression(
        new Expression.UserCall(reference, values),
        getColumnType(result),
        result.scale(),
        call.syntax());
  }

  private static DeclaredFunction loadFunction(FunctionReference reference) {
    UserFunction function = reference.resolveFunction();
    return new DeclaredFunction(
        reference, getSignature(reference), function instanceof AggregateFunction);
  }

  private static Signature getSignature(FunctionReference reference) {
    try {
      Signature signature = reference.resolveSignature();
      Objects.requireNonNull(signature.resultType(), "resultType");
      return signature;
    } catch (Throwable failure) {
      throw reference.createFailure("getSignature", failure);
    }
  }

  private static ColumnType getColumnType(SqlType type) {
    return ColumnType.valueOf(type.kind().name());
  }
}
