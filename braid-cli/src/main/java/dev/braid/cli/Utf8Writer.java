package dev.braid.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** A standard stream of the process. Text that is already UTF-8 bypasses its encoder. */
public final class Utf8Writer extends PrintWriter {
  private final OutputStream stream;

  Utf8Writer(OutputStream stream) {
    super(stream, true, StandardCharsets.UTF_8);
    this.stream = stream;
  }

  /** Writes the first {@code length} bytes of {@code utf8} to any writer. */
  public static void writeEncodedText(PrintWriter writer, byte[] utf8, int length) {
    if (writer instanceof Utf8Writer direct) {
      direct.writeBytes(utf8, length);
    } else {
      writer.write(new String(utf8, 0, length, StandardCharsets.UTF_8));
    }
  }

  private void writeBytes(byte[] utf8, int length) {
    flush();
    try {
      stream.write(utf8, 0, length);
    } catch (IOException e) {
      setError();
    }
  }
}
