package dev.braid.cli.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The destination of one load thread. {@link #close} returns once every event is durable. */
public interface EventWriter extends Closeable {
  /** Writes consecutive events, of which the first has the index {@code firstIndex}. */
  void writeEvents(long firstIndex, List<Event> events) throws IOException;
}
