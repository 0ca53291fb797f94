package dev.braid.connectors.kafka.client;

/** The sender of a request had no memory for the response, which was therefore not read. */
public final class ResponseRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int sizeBytes;

  ResponseRefusedException(int sizeBytes) {
    super("No memory is free for a response of " + sizeBytes + " bytes");
    this.sizeBytes = sizeBytes;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }
}
