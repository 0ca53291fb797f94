package dev.braid.core.sink;

/**
 * The states of a sink task's producer, and their legal transitions.
 *
 * <pre>
 * CREATED       -> UNINITIALIZED  the earlier epochs are fenced
 * UNINITIALIZED -> INITIALIZING   the retry delay has passed
 * INITIALIZING  -> IDLE           the producer is initialized, so the task subscribes
 * IDLE          -> ENCODING       frames are ready
 * ENCODING      -> ENCODED        the background thread has built the batch
 * ENCODED       -> COMMITTING     a step, which holds the lease, starts the transaction
 * ENCODED       -> IDLE           the topic already has every row of the frames
 * COMMITTING    -> IDLE           the transaction is committed
 * </pre>
 *
 * <p>A failure in any state from {@link #INITIALIZING} on leads to {@link #UNINITIALIZED}. If a
 * scan or a lookup fails during an encoding or a commit, it leads there through {@link #DRAINING}.
 */
enum SinkState {
  CREATED,
  UNINITIALIZED,
  INITIALIZING,
  IDLE,
  ENCODING,
  ENCODED,
  COMMITTING,

  /** Waits for an encoding or a commit whose outcome will be ignored. */
  DRAINING;

  /** Returns whether the task has subscriptions, and so takes rows. */
  boolean isSubscribed() {
    return this == IDLE || this == ENCODING || this == ENCODED || this == COMMITTING;
  }

  /** Returns {@code next}, or throws if it may not follow this state. */
  SinkState transitionTo(SinkState next) {
    boolean isLegal =
        switch (next) {
          case CREATED -> false;
          case UNINITIALIZED -> this != UNINITIALIZED;
          case INITIALIZING -> this == UNINITIALIZED;
          case IDLE -> this == INITIALIZING || this == ENCODED || this == COMMITTING;
          case ENCODING -> this == IDLE;
          case ENCODED -> this == ENCODING;
          case COMMITTING -> this == ENCODED;
          case DRAINING -> this == ENCODING || this == COMMITTING;
        };
    if (!isLegal) {
      throw new IllegalStateException("a sink task cannot go from state " + this + " to " + next);
    }
    return next;
  }
}
