package dev.braid.server.node;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.ControlTransport;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.transport.Transport;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What workers and coordinators share in connecting the core to their loops and sockets. */
final class CoreWiring {
  private static final Logger LOG = LoggerFactory.getLogger(CoreWiring.class);
  static final int CONTROL_STREAM = 0;

  private CoreWiring() {}

  /**
   * Queues {@code message} for {@code handler} on {@code loop}, or returns false if that is full.
   */
  static boolean offerMessage(EventLoop loop, byte[] message, Consumer<byte[]> handler) {
    return loop.offerMessage(message.length, () -> deliverMessage(message, handler));
  }

  /** Passes {@code message} to {@code handler}, and drops it if it is malformed. */
  static void deliverMessage(byte[] message, Consumer<byte[]> handler) {
    try {
      handler.accept(message);
    } catch (FormatException malformed) {
      logMalformedMessage(message, malformed);
    }
  }

  static void logMalformedMessage(byte[] message, FormatException cause) {
    LOG.warn("Dropping a malformed message of {} bytes", message.length, cause);
  }

  static ControlEnvironment createControlEnvironment(Transport transport) {
    return createControlEnvironment(
        (address, message) -> transport.sendPacket(address, CONTROL_STREAM, message));
  }

  static ControlEnvironment createControlEnvironment(ControlTransport transport) {
    return new ControlEnvironment(
        SystemClock.INSTANCE, createRandom(), transport, ControlSettings.DEFAULT);
  }

  /** Nonces must differ between processes, and the JDK's default seed depends only on the time. */
  static RandomGenerator createRandom() {
    return new SplittableRandom(new SecureRandom().nextLong());
  }
}
