package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.MICROSECOND;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Carries messages between machines. A healthy link keeps their order, as a connection does. */
public final class SimulatedNetwork {
  /** The two kinds of connection. */
  public enum Traffic {
    CONTROL,
    DATA
  }

  /** A message between two threads, which may be on one machine. */
  public record Message(
      SimulatedThread sender, SimulatedThread receiver, Traffic traffic, byte[] content) {
    public boolean isFrom(String machine) {
      return sender.getProcess().getMachine().equals(machine);
    }

    public boolean isTo(String machine) {
      return receiver.getProcess().getMachine().equals(machine);
    }

    /** Returns whether the message enters or leaves {@code machine}. */
    public boolean crossesBoundaryOf(String machine) {
      return isFrom(machine) != isTo(machine);
    }
  }

  /** Loses, repeats and delays the messages that match {@code filter}. */
  public record LinkFault(
      Predicate<Message> filter, double lossRate, double repetitionRate, long maxDelayNanos) {
    public static LinkFault ofPartition(Predicate<Message> filter) {
      return new LinkFault(filter, 1, 0, 0);
    }

    @Override
    public String toString() {
      return "loss %s, repetition %s, delay up to %s ms"
          .formatted(lossRate, repetitionRate, maxDelayNanos / MILLISECOND);
    }
  }

  private record Link(SimulatedThread sender, SimulatedThread receiver) {}

  private final SimulationContext context;
  private final Interceptor<Message> interceptor = new Interceptor<>();
  private final ActiveFaults<LinkFault> faults;
  private final PacketPaths<Message> paths;
  private final TcpConnections connections;
  private final Map<Link, long[]> lastArrivalNanos = new HashMap<>();
  private Consumer<Message> sendListener = message -> {};

  public SimulatedNetwork(SimulationContext context) {
    this.context = context;
    this.faults = new ActiveFaults<>(context.scheduler());
    this.paths = new PacketPaths<>(context);
    this.connections = new TcpConnections(context, paths);
  }

  public Interceptor<Message> getInterceptor() {
    return interceptor;
  }

  public ActiveFaults<LinkFault> getFaults() {
    return faults;
  }

  /** Returns the layer for faults that TCP hides, unlike those of {@link #getFaults}. */
  public PacketPaths<Message> getPaths() {
    return paths;
  }

  /** Passes every message that is sent from now on to {@code listener}. */
  public void addSendListener(Consumer<Message> listener) {
    sendListener = sendListener.andThen(listener);
  }

  /** Runs {@code deliver} for each copy of {@code content} that reaches {@code receiver}. */
  public void sendMessage(
      SimulatedThread sender,
      SimulatedThread receiver,
      Traffic traffic,
      byte[] content,
      Function<byte[], String> describer,
      Runnable deliver) {
    if (!sender.passPoint(InterruptionPoint.BEFORE_SEND)) {
      return;
    }
    Message message = new Message(sender, receiver, traffic, content);
    sendListener.accept(message);
    context
        .trace()
        .recordDetail(
            sender.getName(),
            Arrays.hashCode(content),
            () -> "sends to " + receiver.getName() + ": " + describer.apply(content));
    interceptor.passItem(
        message,
        () -> transmitMessage(message, () -> connections.transmitMessage(message, deliver)));
  }

  private void transmitMessage(Message message, Runnable deliver) {
    SeededRandom random = context.random();
    long latencyNanos = random.drawBetween(100 * MICROSECOND, MILLISECOND);
    LinkFault fault = faults.findFault(candidate -> candidate.filter().test(message));
    if (fault == null) {
      long[] arrivalNanos =
          lastArrivalNanos.computeIfAbsent(
              new Link(message.sender(), message.receiver()), link -> new long[1]);
      arrivalNanos[0] = Math.max(arrivalNanos[0], context.getNanos() + latencyNanos);
      context.scheduler().schedule(arrivalNanos[0] - context.getNanos(), deliver);
    } else if (!random.drawChance(fault.lossRate())) {
      do {
        long delayNanos = random.drawLogUniform(latencyNanos, latencyNanos + fault.maxDelayNanos());
        context.scheduler().schedule(delayNanos, deliver);
      } while (random.drawChance(fault.repetitionRate()));
    }
  }
}
