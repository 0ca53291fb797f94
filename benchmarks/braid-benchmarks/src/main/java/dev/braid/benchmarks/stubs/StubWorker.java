package dev.braid.benchmarks.stubs;

import dev.braid.cli.cluster.LoopbackPorts;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage.Grant;
import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.StatisticsCodec;
import dev.braid.core.host.TaskReport;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.worker.WorkerAgent;
import dev.braid.server.api.NodeClient;
import dev.braid.server.api.WorkerRoutes;
import dev.braid.server.http.HttpServer;
import dev.braid.server.http.Router;
import dev.braid.server.http.StorageHeader;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.security.NodeTls;
import dev.braid.server.transport.Handshake;
import dev.braid.server.transport.Transport;
import dev.braid.server.transport.TransportOwner;
import dev.braid.state.store.StoreResources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker with the product's agent, transports, TLS and HTTP routes, whose tasks are {@link
 * StubTasks}. Many of them share the threads of one {@link Resources}.
 */
final class StubWorker {
  private static final long LOAD_REPORT_INTERVAL_MILLIS = 3000;

  /**
   * What a group of stub workers shares.
   *
   * @param storage the store's normalized URI
   * @param stateUpdates wait for the control loop's spare time, because a real worker's heartbeat
   *     never waits while 999 others apply a change
   * @param grantDelayListener takes the nanoseconds from a heartbeat to each of its grants
   * @param progressAgeListener takes the milliseconds that an edge's complete_through has reached
   */
  record Resources(
      List<String> coordinatorAddresses,
      String storage,
      EventLoop controlLoop,
      EventLoop dataLoop,
      Queue<Runnable> stateUpdates,
      LongConsumer grantDelayListener,
      LongConsumer progressAgeListener,
      Executor executor,
      @Nullable NodeTls tls,
      NodeClient client,
      StoreResources storeResources,
      StateFilter.UpdateCache updateCache) {}

  private final Resources resources;
  private final String address;
  private final StateFilter stateFilter;
  private final WorkerAgent agent;
  private final StubTasks tasks;
  private @Nullable ScheduledFuture<?> scheduledStep;
  private long scheduledStepNanos;
  private boolean isStepQueued;
  private int queuedUpdateCount;

  /** Binds two loopback ports, and registers with the coordinators. */
  StubWorker(String id, String rack, Resources resources) throws IOException {
    this.resources = resources;
    EventLoop dataLoop = resources.dataLoop();
    NodeTls tls = resources.tls();
    SocketAcceptor nodeAcceptor =
        SocketAcceptor.bind(dataLoop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    SocketAcceptor httpAcceptor =
        SocketAcceptor.bind(dataLoop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    address = formatAddress(nodeAcceptor);
    stateFilter = new StateFilter(address, resources.updateCache());
    Transport data = new Transport(dataLoop, resources.executor(), new TaskConnections(), tls);
    Transport control =
        new Transport(resources.controlLoop(), resources.executor(), new ControlConnections(), tls);
    tasks =
        new StubTasks(address, dataLoop, data, this::reportTasks, resources.progressAgeListener());
    agent =
        new WorkerAgent(
            new ControlEnvironment(
                SystemClock.INSTANCE,
                new SplittableRandom(new SecureRandom().nextLong()),
                (destination, message) -> control.sendPacket(destination, 0, message),
                ControlSettings.DEFAULT),
            new NodeInfo(
                id,
                address,
                rack,
                (tls == null ? "http://" : "https://") + formatAddress(httpAcceptor)),
            tasks.getLoopCount(),
            resources.coordinatorAddresses(),
            resources.storeResources(),
            new StubProber(this::callAgent),
            (loopIndex, assignment) -> dataLoop.execute(() -> tasks.applyAssignment(assignment)));
    data.acceptConnections(nodeAcceptor);
    Router router = new Router();
    new WorkerRoutes(tasks, agent::getClusterState, resources.client(), resources.executor())
        .addRoutes(router, agent::isCutOff);
    router.setStorage(StorageHeader.ofStorage(resources.storage()));
    if (tls == null) {
      HttpServer.start(httpAcceptor, formatAddress(httpAcceptor), List.of(dataLoop), router);
    } else {
      HttpServer.startSecured(httpAcceptor, tls, List.of(dataLoop), router);
    }
    callAgent(this::scheduleLoadReports);
  }

  /** Thread-safe. */
  boolean hasLease() {
    return agent.isReady();
  }

  private static String formatAddress(SocketAcceptor acceptor) {
    return LoopbackPorts.HOST + ":" + acceptor.getBoundAddress().getPort();
  }

  private void scheduleLoadReports() {
    var unused =
        resources
            .controlLoop()
            .getIoLoop()
            .scheduleWithFixedDelay(
                () -> {
                  agent.reportLoad(tasks.createLoadMeasurement());
                  agent.reportStatistics(StatisticsCodec.encodeTasks(tasks.listStatistics()));
                },
                ThreadLocalRandom.current().nextLong(LOAD_REPORT_INTERVAL_MILLIS),
                LOAD_REPORT_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private void reportTasks(List<TaskReport> reports) {
    callAgent(() -> reports.forEach(agent::handleTaskReport));
  }

  private void handlePacket(byte[] packet) {
    Envelope envelope = stateFilter.decodeMessage(packet);
    if (envelope.message() instanceof StateUpdate) {
      queuedUpdateCount++;
      resources
          .stateUpdates()
          .add(
              () -> {
                queuedUpdateCount--;
                agent.handleEnvelope(envelope);
                stepAgent();
              });
    } else if (envelope.message() instanceof Grant grant) {
      resources
          .grantDelayListener()
          .accept(SystemClock.INSTANCE.getNanos() - grant.heartbeat().sendTime().nanos());
      agent.handleEnvelope(
          queuedUpdateCount == 0
              ? envelope
              : new Envelope(envelope.clusterId(), envelope.senderAddress(), hideVersion(grant)));
    } else {
      agent.handleEnvelope(envelope);
    }
  }

  /** Keeps the agent from requesting a change that has arrived, and is queued. */
  private Grant hideVersion(Grant grant) {
    return new Grant(
        grant.heartbeat(),
        grant.slot(),
        grant.wallMillis(),
        grant.generations(),
        Math.min(grant.stateVersion(), agent.getClusterState().getVersion()),
        grant.receivedReportSequence(),
        grant.restoreShare());
  }

  private void callAgent(Runnable call) {
    resources
        .controlLoop()
        .execute(
            () -> {
              call.run();
              if (!isStepQueued) {
                isStepQueued = true;
                resources
                    .controlLoop()
                    .execute(
                        () -> {
                          isStepQueued = false;
                          stepAgent();
                        });
              }
            });
  }

  /** A loop has one state machine, which would step all agents for each message to one of them. */
  private void stepAgent() {
    long dueNanos = agent.step();
    if (scheduledStep != null) {
      if (scheduledStepNanos <= dueNanos) {
        return;
      }
      scheduledStep.cancel(false);
    }
    scheduledStepNanos = dueNanos;
    scheduledStep =
        resources
            .controlLoop()
            .getIoLoop()
            .schedule(
                () -> {
                  scheduledStep = null;
                  stepAgent();
                },
                Math.max(dueNanos, SystemClock.INSTANCE.getNanos())
                    - SystemClock.INSTANCE.getNanos(),
                TimeUnit.NANOSECONDS);
  }

  private final class TaskConnections implements TransportOwner {
    @Override
    public Handshake createHandshake() {
      String clusterId = Long.toHexString(agent.getClusterState().getClusterId());
      return new Handshake(
          "task traffic of the cluster %s on the storage %s"
              .formatted(clusterId, resources.storage()),
          address);
    }

    @Override
    public boolean deliverPacket(int stream, byte[] packet) {
      tasks.handlePacket(packet);
      return true;
    }
  }

  private final class ControlConnections implements TransportOwner {
    @Override
    public Handshake createHandshake() {
      return new Handshake("control traffic for the storage " + resources.storage(), address);
    }

    @Override
    public boolean deliverPacket(int stream, byte[] packet) {
      callAgent(() -> handlePacket(packet));
      return true;
    }
  }
}
