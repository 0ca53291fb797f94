package dev.braid.cli.load;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes one event on each line of a stream, which it leaves open. */
public final class JsonLinesWriter implements EventWriter {
  private final OutputStream output;
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();

  public JsonLinesWriter(OutputStream output) {
    this.output = output;
  }

  @Override
  public void writeEvents(long firstIndex, List<Event> events) throws IOException {
    lines.reset();
    for (Event event : events) {
      lines.writeBytes(EventEncoder.DEFAULT.encodeEvent(event));
      lines.write('\n');
    }
    lines.writeTo(output);
  }

  @Override
  public void close() throws IOException {
    output.flush();
  }
}
