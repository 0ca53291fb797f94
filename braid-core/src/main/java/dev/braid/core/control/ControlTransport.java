package dev.braid.core.control;

/** Carries control messages between nodes. */
public interface ControlTransport {
  /**
   * Sends {@code message} to the node with the advertised {@code address}, without blocking. It may
   * be lost, delayed, repeated or reordered, but it is never delivered altered, or from inside this
   * call. Neither side modifies the array.
   */
  void sendMessage(String address, byte[] message);
}
