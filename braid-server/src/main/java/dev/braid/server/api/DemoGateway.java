package dev.braid.server.api;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.dashboard.DashboardFiles;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.HttpServer;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Route;
import dev.braid.server.http.Router;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A loopback listener in the demo's own process. It serves the dashboard, forwards the API, and
 * adds the routes that kill and start workers. No node has those routes.
 */
public final class DemoGateway implements AutoCloseable {
  private static final Route KILL_WORKER =
      Route.ofCommand(HttpMethod.POST, "/demo/workers/{worker}/kill");
  private static final Route START_WORKER =
      Route.ofCommand(HttpMethod.POST, "/demo/workers/{worker}/start");

  /** The workers' processes. A method blocks until it is done, and refuses with an exception. */
  public interface WorkerControl {
    void killWorker(String id);

    void startWorker(String id);
  }

  private final EventLoop loop = EventLoop.start("demo-gateway", SystemClock.INSTANCE);
  private final BackgroundPool clientPool = new BackgroundPool("demo-gateway-client", 1);
  private final BackgroundPool controlPool = new BackgroundPool("demo-gateway-control", 1);
  private final String address;

  /** Listens on a free port. */
  public DemoGateway(List<NodeInfo> coordinators, List<NodeInfo> workers, WorkerControl control)
      throws IOException {
    Router router = new Router();
    Response settings = Response.ofJson(Map.of("is_demo", true));
    router.addRoute(
        DashboardFiles.createAssetRoute("settings.json"),
        request -> CompletableFuture.completedFuture(settings));
    DashboardFiles.addRoutes(router);
    NodeClient client = new NodeClient(clientPool);
    Forwarder.addWorkerRoutes(router, client, () -> workers);
    Forwarder.addCoordinatorRoutes(router, client, () -> coordinators);
    router.addRoute(KILL_WORKER, request -> runAction(request, control::killWorker));
    router.addRoute(START_WORKER, request -> runAction(request, control::startWorker));
    SocketAcceptor acceptor =
        SocketAcceptor.bind(loop, new InetSocketAddress(NetUtil.LOCALHOST4, 0));
    address = NetUtil.toSocketAddressString(acceptor.getBoundAddress());
    HttpServer.start(acceptor, address, List.of(loop), router);
  }

  public String getUrl() {
    return "http://" + address;
  }

  @Override
  public void close() {
    loop.close();
    clientPool.close();
    controlPool.close();
  }

  private CompletableFuture<Response> runAction(Request request, Consumer<String> action) {
    String worker = request.getSegment(Routes.WORKER);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            action.accept(worker);
          } catch (RuntimeException refusal) {
            throw HttpException.ofConflict(String.valueOf(refusal.getMessage()));
          }
          return Response.ofJson(Map.of("worker", worker));
        },
        controlPool);
  }
}
