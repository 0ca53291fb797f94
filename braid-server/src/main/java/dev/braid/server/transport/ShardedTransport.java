package dev.braid.server.transport;

import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.security.NodeTls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a node's connections over several event loops, each with its own {@link Transport}.
 *
 * <p>A connection gets its shard before its handshake names the peer, so a peer that reconnects can
 * have connections on several shards. Its packets are sent on the shard that has last received from
 * it, and it is disconnected only when no shard has a connection.
 */
public final class ShardedTransport {
  private final TransportOwner owner;
  private final TransportCounters counters = new TransportCounters();
  private final List<Shard> shards = new ArrayList<>();

  /** By address, the shards with a connection, the one that sends first. No list is modified. */
  private final Map<String, List<Shard>> routes = new ConcurrentHashMap<>();

  private int nextShardIndex;

  /**
   * {@code owner} is called on all {@code loops} concurrently. It must accept all peers' packets,
   * and have neither an idle timeout nor a queue pool.
   */
  public ShardedTransport(
      List<EventLoop> loops, Executor resolver, TransportOwner owner, @Nullable NodeTls tls) {
    this.owner = owner;
    loops.forEach(loop -> shards.add(new Shard(loop, resolver, tls)));
  }

  /** Gives the connections that peers open to {@code acceptor} to the shards in turn. */
  public void acceptConnections(SocketAcceptor acceptor) {
    acceptor.startAccepting(
        SocketAcceptor.MAX_CONNECTION_COUNT,
        channel -> {
          acceptor.markUnauthenticated(channel);
          shards.get(nextShardIndex).transport.addAcceptedChannel(channel);
          nextShardIndex = (nextShardIndex + 1) % shards.size();
        });
  }

  /** Sends {@code packet} from any thread without blocking. The caller does not modify it later. */
  public void sendPacket(String address, int stream, byte[] packet) {
    List<Shard> route = routes.get(address);
    Shard shard =
        route == null ? shards.get(Math.floorMod(address.hashCode(), shards.size())) : route.get(0);
    shard.transport.sendPacket(address, stream, packet);
  }

  public TransportCounters getCounters() {
    return counters;
  }

  private final class Shard implements TransportOwner {
    final Transport transport;

    Shard(EventLoop loop, Executor resolver, @Nullable NodeTls tls) {
      transport = new Transport(loop, resolver, this, tls, counters);
    }

    @Override
    public Handshake createHandshake() {
      return owner.createHandshake();
    }

    @Override
    public boolean deliverPacket(int stream, byte[] packet) {
      return owner.deliverPacket(stream, packet);
    }

    @Override
    public boolean acceptsPackets(String address) {
      List<Shard> route = routes.get(address);
      if (route == null || !route.get(0).equals(this)) {
        routes.compute(address, (key, current) -> moveToFront(current));
      }
      return true;
    }

    @Override
    public void handleEarlierRelease(Handshake peer) {
      owner.handleEarlierRelease(peer);
    }

    @Override
    public boolean canDial(String address) {
      return owner.canDial(address);
    }

    @Override
    public void handleConnect(String address) {
      List<Shard> route = routes.compute(address, (key, current) -> moveToFront(current));
      listOtherShards(route).forEach(shard -> shard.transport.closeSilentConnections(address));
    }

    /** The owner is told inside {@code compute}, and so before a new connection's first packet. */
    @Override
    public void handleDisconnect(String address) {
      routes.compute(
          address,
          (key, current) -> {
            List<Shard> remaining = listOtherShards(current);
            if (remaining.isEmpty()) {
              owner.handleDisconnect(address);
              return null;
            }
            return remaining;
          });
    }

    private List<Shard> moveToFront(@Nullable List<Shard> route) {
      List<Shard> reordered = new ArrayList<>(List.of(this));
      reordered.addAll(listOtherShards(route));
      return reordered;
    }

    private List<Shard> listOtherShards(@Nullable List<Shard> route) {
      return route == null
          ? List.of()
          : route.stream().filter(shard -> !shard.equals(this)).toList();
    }
  }
}
