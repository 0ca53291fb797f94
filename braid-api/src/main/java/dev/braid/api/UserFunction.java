package dev.braid.api;

/**
 * A function that a job declares with {@code CREATE FUNCTION}. Its class is public and has a public
 * constructor without parameters.
 *
 * <p>Every method must be a pure function of its parameters. Braid evaluates a record again after a
 * failure, possibly on another machine, and relies on the same outcome. So a function must not use
 * a clock, random numbers, I/O, the default locale or time zone, or mutable fields. Several threads
 * call one instance at the same time, and each call should take microseconds.
 */
public sealed interface UserFunction permits ScalarFunction, AggregateFunction {
  Signature getSignature();
}
