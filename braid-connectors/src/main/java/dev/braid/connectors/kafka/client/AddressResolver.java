package dev.braid.connectors.kafka.client;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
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
  private final boolean needsReverseNames;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          lookup -> {
            Thread thread = new Thread(lookup, "braid-kafka-resolver");
            thread.setDaemon(true);
            return thread;
          });
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost = new HashMap<>();
  private @Nullable InetAddress nextAddress;

  /** {@code needsReverseNames} is true for Kerberos, whose principals contain host names. */
  AddressResolver(HostResolver nameService, boolean needsReverseNames) {
    this.nameService = nameService;
    this.needsReverseNames = needsReverseNames;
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
      List<InetAddress> namedAddresses = new ArrayList<>();
      for (InetAddress address : addresses) {
        if (addresses[0].getClass().isInstance(address)) {
          // For an address without a name, SASL would do a reverse lookup on the client thread.
          String name = needsReverseNames ? address.getHostName() : host;
          namedAddresses.add(
              address instanceof Inet6Address ipv6Address && ipv6Address.getScopeId() != 0
                  ? Inet6Address.getByAddress(name, address.getAddress(), ipv6Address.getScopeId())
                  : InetAddress.getByAddress(name, address.getAddress()));
        }
      }
      return List.copyOf(namedAddresses);
    } catch (UnknownHostException | IllegalArgumentException unknownHost) {
      return List.of();
    }
  }
}
