package dev.braid.core.record;

import dev.braid.api.AggregateFunction;
import dev.braid.api.Arguments;
import dev.braid.api.ScalarFunction;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import dev.braid.api.UserFunction;
import dev.braid.core.accumulator.UserAccumulator;
import dev.braid.core.function.ContextClassLoader;
import dev.braid.core.function.FunctionReference;
import dev.braid.core.function.InvalidResultException;
import dev.braid.core.function.StoredValues;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Calls a user-defined scalar function, or builds one record's blob of a user-defined aggregate.
 */
final class UserOperator implements Operator {
  private final FunctionReference reference;
  private final UserFunction function;
  private final Signature signature;
  private final Value[] arguments;
  private final Value result;

  UserOperator(FunctionReference reference, Value[] arguments, Value result) {
    this.reference = reference;
    this.function = reference.resolveFunction();
    this.signature = reference.resolveSignature();
    this.arguments = arguments;
    this.result = result;
  }

  @Override
  public @Nullable String computeResult() {
    Object[] values = new Object[arguments.length];
    for (int index = 0; index < values.length; index++) {
      Value argument = arguments[index];
      if (argument.wide != null) {
        return Value.TOO_WIDE;
      }
      SqlType type = signature.argumentTypes().get(index);
      values[index] =
          type.kind() == SqlType.Kind.VARCHAR
              ? new String(argument.bytes, argument.offset, argument.length, StandardCharsets.UTF_8)
              : StoredValues.decodeNumber(type, argument.number);
    }
    ContextClassLoader context = ContextClassLoader.setLoaderOf(function.getClass());
    try {
      callFunction(Arguments.of(values));
      return null;
    } catch (InvalidResultException invalid) {
      return "%s has an invalid result: %s".formatted(reference, invalid.getMessage());
    } catch (Exception rejection) {
      // The message can quote the record, and every reader of the job's status sees the reason.
      return "%s has thrown %s".formatted(reference, rejection.getClass().getName());
    } catch (Error failure) {
      // A stack overflow or a lack of memory depends on the worker, so it must not reject (R1).
      throw reference.createFailure("a call", failure);
    } finally {
      context.restoreLoader();
    }
  }

  private Object normalizeResult(Object returned) {
    try {
      return signature.resultType().normalizeValue(returned);
    } catch (IllegalArgumentException invalid) {
      throw new InvalidResultException(String.valueOf(invalid.getMessage()));
    }
  }

  private void callFunction(Arguments values) {
    if (function instanceof AggregateFunction<?> aggregate) {
      byte[] blob = UserAccumulator.createBlob(aggregate, values);
      result.setText(blob, 0, blob.length);
      return;
    }
    Object returned = ((ScalarFunction) function).computeResult(values);
    Object value = returned == null ? null : normalizeResult(returned);
    if (value == null) {
      result.isNull = true;
    } else if (value instanceof String text) {
      result.setText(text);
    } else {
      result.setNumber(StoredValues.encodeNumber(value));
    }
  }
}
