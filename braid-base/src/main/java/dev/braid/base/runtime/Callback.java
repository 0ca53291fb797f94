package dev.braid.base.runtime;

import java.util.function.Consumer;

/**
 * Receives the outcome of an asynchronous request. At most one method is called, once, on the event
 * loop that made the request, and never from inside the call that made it.
 */
public interface Callback<T> {
  void handleSuccess(T result);

  void handleFailure(Exception failure);

  static <T> Callback<T> of(Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    return new Callback<>() {
      @Override
      public void handleSuccess(T result) {
        onSuccess.accept(result);
      }

      @Override
      public void handleFailure(Exception failure) {
        onFailure.accept(failure);
      }
    };
  }
}
