package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.simulation.runtime.PacketPaths.PathFault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulated TCP connections and CPU cores behave as real ones do. */
class PartialFaultModelTest {
  private record Arrival(int index, long nanos) {}

  private final SimulationContext context = SimulationContext.createContext(1, null, false);
  private final SimulatedNetwork network = new SimulatedNetwork(context);
  private final SimulatedThread sender = startThread("sender");
  private final SimulatedThread receiver = startThread("receiver");
  private final List<Arrival> arrivals = new ArrayList<>();

  @Test
  void lossyConnectionDelaysMessagesAndKeepsTheirOrder() {
    addFault(new PathFault<>(message -> true, 0.05, 200 * MILLISECOND), 60 * SECOND);
    sendMessages(500, 10 * MILLISECOND);

    assertThat(arrivals).map(Arrival::index).isEqualTo(IntStream.range(0, 500).boxed().toList());
    assertThat(arrivals)
        .map(arrival -> arrival.nanos() / MILLISECOND - 10L * arrival.index())
        .allMatch(delayMillis -> delayMillis >= 200)
        .filteredOn(delayMillis -> delayMillis > 250)
        .hasSizeGreaterThan(250);
  }

  @Test
  void shortCutLosesNoMessage() {
    addFault(PathFault.ofCut(message -> true), SECOND);
    sendMessages(2, 100 * MILLISECOND);

    assertThat(arrivals)
        .map(arrival -> arrival.nanos() / MILLISECOND)
        .containsExactly(1400L, 1500L);
  }

  @Test
  void cutOfTheOppositeDirectionStopsAConnectionAfterItsRetransmissionTimeout() {
    addFault(PathFault.ofCut(message -> message.isFrom("receiver")), 60 * SECOND);
    sendMessages(50, 150 * MILLISECOND);

    assertThat(arrivals).map(Arrival::index).containsExactly(0, 1);
  }

  @Test
  void threadsOfOneProcessorShareItsTime() {
    SharedProcessor processor = new SharedProcessor(context, 60 * SECOND);
    for (SimulatedThread thread : List.of(sender, receiver)) {
      thread.runOnProcessor(processor, MILLISECOND);
      IntStream.range(0, 1000).forEach(index -> thread.post(() -> recordArrival(index)));
    }
    context.scheduler().runFor(10 * SECOND);

    assertThat(arrivals).hasSize(2000);
    assertThat(arrivals.get(1999).nanos()).isBetween(1800 * MILLISECOND, 2400 * MILLISECOND);
  }

  private SimulatedThread startThread(String machine) {
    return new SimulatedProcess(context, machine, 1).startThread("loop");
  }

  private void addFault(PathFault<SimulatedNetwork.Message> fault, long durationNanos) {
    network.getPaths().getFaults().addFault(fault, durationNanos);
  }

  private void sendMessages(int messageCount, long intervalNanos) {
    for (int count = 0; count < messageCount; count++) {
      int index = count;
      network.sendMessage(
          sender,
          receiver,
          SimulatedNetwork.Traffic.DATA,
          new byte[0],
          content -> "",
          () -> recordArrival(index));
      context.scheduler().runFor(intervalNanos);
    }
    context.scheduler().runFor(10 * SECOND);
  }

  private void recordArrival(int index) {
    arrivals.add(new Arrival(index, context.getNanos()));
  }
}
