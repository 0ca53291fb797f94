package dev.braid.connectors.kafka.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.HostResolver;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names on other threads. Kafka's network client would do that on the client thread,
 * and would try only the first address, because each connection is a new node to it.
 */
final class AddressResolver implements HostResolver {
  private final HostResolver nameService;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          lookup -> {
            Thread thread = new Thread(lookup, "braid-kafka-resolver");
            thread.setDaemon(true);
            return thread;
          });
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost = new HashMap<>();
  private @Nullable InetAddress nextAddress;

  AddressResolver(HostResolver nameService) {
    this.nameService = nameService;
  }

  /** Returns the addresses of the preferred IP version, or none for an unknown {@code host}. */
  CompletableFuture<List<InetAddress>> lookUpHost(String host) {
    lookupsByHost.values().removeIf(CompletableFuture::isDone);
    return lookupsByHost.computeIfAbsent(
        host, unused -> CompletableFuture.supplyAsync(() -> listAddresses(host), threads));
  }

  /** Sets the address of the next connection that the network client opens. */
  void setNextAddress(InetAddress address) {
    nextAddress = address;
  }

  @Override
  public InetAddress[] resolve(String host) {
    return new InetAddress[] {Objects.requireNonNull(nextAddress)};
  }

  void close() {
    threads.shutdownNow();
  }

  private List<InetAddress> listAddresses(String host) {
    try {
      InetAddress[] addresses = nameService.resolve(host);
      return Arrays.stream(addresses).filter(addresses[0].getClass()::isInstance).toList();
    } catch (UnknownHostException | IllegalArgumentException unknownHost) {
      return List.of();
    }
  }
}
