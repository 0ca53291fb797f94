package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketAcceptorTest {
  @AutoClose private final EventLoop loop = EventLoop.start("acceptor", SystemClock.INSTANCE);
  private final BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
  private final List<Socket> clients = new ArrayList<>();

  @AfterEach
  void closeClients() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
  }

  @Test
  void newConnectionAtTheLimitEvictsOnlyTheOldestUnauthenticatedOne() throws Exception {
    SocketAcceptor acceptor =
        SocketAcceptor.bind(loop, new InetSocketAddress(NetUtil.LOCALHOST4, 0));
    acceptor.startAccepting(
        3,
        channel -> {
          acceptor.markUnauthenticated(channel);
          channel.pipeline().addLast(new ChannelInboundHandlerAdapter());
          var unused = loop.getIoLoop().register(channel);
          accepted.add(channel);
        });
    List<Channel> channels = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      openClient(acceptor);
      channels.add(accepted.poll(30, TimeUnit.SECONDS));
      SocketAcceptor.markAuthenticated(channels.get(0));
    }

    assertThat(channels).doesNotContainNull();
    assertThat(clients.get(1).getInputStream().read()).isEqualTo(-1);
    assertThat(channels).extracting(Channel::isOpen).containsExactly(true, false, true, true);

    channels.forEach(SocketAcceptor::markAuthenticated);
    openClient(acceptor);
    assertThat(clients.get(4).getInputStream().read()).isEqualTo(-1);
    assertThat(channels).filteredOn(Channel::isOpen).hasSize(3);
  }

  @Test
  void newConnectionAtTheLimitEvictsAHalfClosedOne() throws Exception {
    SocketAcceptor acceptor =
        SocketAcceptor.bind(loop, new InetSocketAddress(NetUtil.LOCALHOST4, 0));
    Semaphore events = new Semaphore(0);
    acceptor.startAccepting(
        2,
        channel -> {
          channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
          channel
              .pipeline()
              .addLast(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void userEventTriggered(ChannelHandlerContext context, Object event) {
                      events.release();
                    }
                  });
          var unused = loop.getIoLoop().register(channel);
          accepted.add(channel);
        });
    openClient(acceptor);
    openClient(acceptor);
    List<Channel> channels = List.of(accepted.take(), accepted.take());
    clients.get(1).shutdownOutput();
    events.acquire();
    assertThat(channels).allMatch(Channel::isOpen);

    openClient(acceptor);

    assertThat(accepted.poll(30, TimeUnit.SECONDS)).isNotNull();
    assertThat(clients.get(1).getInputStream().read()).isEqualTo(-1);
    assertThat(channels).extracting(Channel::isOpen).containsExactly(true, false);
  }

  private void openClient(SocketAcceptor acceptor) throws IOException {
    Socket client = new Socket(NetUtil.LOCALHOST4, acceptor.getBoundAddress().getPort());
    clients.add(client);
    client.setSoTimeout(30_000);
  }
}
