package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.runtime.Callback;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/**
 * The request path to the object store or to Kafka. Every request completes, at the latest with a
 * timeout, and one that failed may still take effect, at once or much later.
 */
public final class RemoteService {
  /**
   * A request as faults and scripts see it.
   *
   * @param target an object name, a prefix or a task name
   */
  public record Request(SimulatedThread sender, String operation, String target) {}

  /** What happens to a request that a fault hits. */
  public enum Effect {
    /** Fails at once, without effect. */
    REFUSED,
    /** Times out, without effect. */
    LOST,
    /** Takes effect, and then fails. */
    REPLY_LOST,
    /** Takes effect and succeeds, each after a delay of up to the timeout. */
    SLOW,
    /** Times out or fails, and takes effect up to {@link #MAX_LATE_NANOS} later. */
    LATE,
    /**
     * The client library sends it twice. The caller gets one attempt's reply, and the other attempt
     * takes effect before that or late.
     */
    REPEATED
  }

  /** Applies one of {@code effects} to a share {@code rate} of the requests that match. */
  public record ServiceFault(Predicate<Request> filter, double rate, List<Effect> effects) {
    public static ServiceFault ofOutage(Predicate<Request> filter) {
      return new ServiceFault(filter, 1, List.of(Effect.REFUSED, Effect.LOST));
    }

    @Override
    public String toString() {
      return effects + " at rate " + rate;
    }
  }

  public static final long TIMEOUT_NANOS = 2 * SECOND;
  private static final long MAX_LATE_NANOS = 300 * SECOND;

  private final SimulationContext context;
  private final String name;
  private final InterruptionPoint interruptionPoint;
  private final long maxLatencyNanos;
  private final Interceptor<Request> interceptor = new Interceptor<>();
  private final ActiveFaults<ServiceFault> faults;
  private final PacketPaths<Request> requestPaths;
  private final PacketPaths<Request> replyPaths;
  private final Set<Runnable> lateOperations = new LinkedHashSet<>();

  public RemoteService(
      SimulationContext context,
      String name,
      InterruptionPoint interruptionPoint,
      long maxLatencyNanos) {
    this.context = context;
    this.name = name;
    this.interruptionPoint = interruptionPoint;
    this.maxLatencyNanos = maxLatencyNanos;
    this.faults = new ActiveFaults<>(context.scheduler());
    this.requestPaths = new PacketPaths<>(context);
    this.replyPaths = new PacketPaths<>(context);
  }

  /** A held request times out as usual, and takes effect when it is released. */
  public Interceptor<Request> getInterceptor() {
    return interceptor;
  }

  public ActiveFaults<ServiceFault> getFaults() {
    return faults;
  }

  public PacketPaths<Request> getRequestPaths() {
    return requestPaths;
  }

  public PacketPaths<Request> getReplyPaths() {
    return replyPaths;
  }

  public void clearFaults() {
    faults.clearFaults();
    requestPaths.getFaults().clearFaults();
    replyPaths.getFaults().clearFaults();
  }

  /** Lets every failed request that is yet to take effect do so now. */
  public void applyLateRequests() {
    List.copyOf(lateOperations).forEach(this::applyLateOperation);
  }

  /** Runs {@code action} at the service. An exception from it is the request's failure. */
  public <T> void sendRequest(
      SimulatedThread sender,
      String operation,
      String target,
      Callable<T> action,
      Callback<T> callback) {
    if (!sender.passPoint(interruptionPoint)) {
      return;
    }
    Request request = new Request(sender, operation, target);
    Call<T> call = new Call<>(sender, request, action, callback);
    call.failAfter(TIMEOUT_NANOS);
    interceptor.passItem(
        request, () -> requestPaths.transmitItem(request, () -> transmitCall(call)));
  }

  private void transmitCall(Call<?> call) {
    SeededRandom random = context.random();
    Scheduler scheduler = context.scheduler();
    long latencyNanos = drawLatencyNanos();
    ServiceFault fault = faults.findFault(candidate -> candidate.filter().test(call.request));
    if (fault == null || !random.drawChance(fault.rate())) {
      scheduler.schedule(latencyNanos, () -> call.executeAction(drawLatencyNanos()));
      return;
    }
    switch (random.chooseElement(fault.effects())) {
      case REFUSED -> call.failAfter(latencyNanos);
      case LOST -> {}
      case REPLY_LOST -> {
        call.failAfter(latencyNanos);
        scheduler.schedule(latencyNanos, () -> call.executeAction(TIMEOUT_NANOS));
      }
      case SLOW ->
          scheduler.schedule(
              random.nextLong(TIMEOUT_NANOS / 2),
              () -> call.executeAction(random.nextLong(TIMEOUT_NANOS / 2)));
      case LATE -> {
        call.failAfter(random.drawLogUniform(latencyNanos, TIMEOUT_NANOS));
        scheduleLateAttempt(call);
      }
      case REPEATED -> {
        if (random.nextBoolean()) {
          call.executeAction(TIMEOUT_NANOS);
        } else {
          scheduleLateAttempt(call);
        }
        scheduler.schedule(latencyNanos, () -> call.executeAction(drawLatencyNanos()));
      }
    }
  }

  /** The attempt's reply comes after the call has completed in another way. */
  private void scheduleLateAttempt(Call<?> call) {
    Runnable operation = () -> call.executeAction(TIMEOUT_NANOS);
    lateOperations.add(operation);
    context
        .scheduler()
        .schedule(
            context.random().drawLogUniform(50 * MILLISECOND, MAX_LATE_NANOS),
            () -> applyLateOperation(operation));
  }

  private void applyLateOperation(Runnable operation) {
    if (lateOperations.remove(operation)) {
      context.coverage().countPath(name + " request took effect after its failure");
      operation.run();
    }
  }

  private long drawLatencyNanos() {
    return context.random().drawBetween(maxLatencyNanos / 10, maxLatencyNanos);
  }

  private final class Call<T> {
    private final SimulatedThread sender;
    private final Request request;
    private final Callable<T> action;
    private final Callback<T> callback;
    private boolean isComplete;

    Call(SimulatedThread sender, Request request, Callable<T> action, Callback<T> callback) {
      this.sender = sender;
      this.request = request;
      this.action = action;
      this.callback = callback;
    }

    void executeAction(long replyDelayNanos) {
      context
          .trace()
          .recordDetail(
              name,
              request.target().hashCode(),
              () -> request.operation() + " " + request.target() + " from " + sender.getName());
      try {
        T result = action.call();
        sendReply(replyDelayNanos, () -> callback.handleSuccess(result));
      } catch (Exception failure) {
        sendReply(replyDelayNanos, () -> callback.handleFailure(failure));
      }
    }

    void failAfter(long delayNanos) {
      completeAfter(
          delayNanos,
          () -> callback.handleFailure(new IOException("injected failure: " + request)));
    }

    private void sendReply(long delayNanos, Runnable completion) {
      replyPaths.transmitItem(request, () -> completeAfter(delayNanos, completion));
    }

    private void completeAfter(long delayNanos, Runnable completion) {
      context
          .scheduler()
          .schedule(
              delayNanos,
              () -> {
                if (!isComplete) {
                  isComplete = true;
                  sender.post(completion);
                }
              });
    }
  }
}
