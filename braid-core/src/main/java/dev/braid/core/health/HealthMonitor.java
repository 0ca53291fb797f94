package dev.braid.core.health;

import dev.braid.base.runtime.Clock;
import dev.braid.core.health.WorkerHealth.Admission;
import dev.braid.core.health.WorkerHealth.SilentService;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.WorkerSession;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures a worker's {@link WorkerHealth}. It runs on the heartbeat thread, except where noted.
 */
public final class HealthMonitor {
  /**
   * This many workers probe Kafka even without a source or sink. They show whether a silence is an
   * outage of Kafka or a cut. See journal/kafka-connections.md.
   */
  public static final int KAFKA_SAMPLE_SIZE = 32;

  /** A preload that has not asked for its connections for this long has ended. */
  private static final long WARM_UP_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Clock clock;
  private final String ownAddress;
  private final HealthProber prober;
  private final Map<WorkerThread, ThreadMonitor> threads;
  private final LinkMonitor links;
  private final ServiceMonitor services;
  private final Quarantine quarantine;
  private final SourceConnections sourceConnections;
  private WorkerHealth health = WorkerHealth.NORMAL;
  private @Nullable ConnectionWarmUp warmUp;
  private long warmUpExpiryNanos;
  private ClusterState handledState = ClusterState.EMPTY;
  private boolean isInKafkaSample;
  private int initiallyProbedSession = WorkerSession.NONE;

  /** The sessions that have tasks, while this worker must prove that it reaches them. */
  private Set<Integer> requiredSessions = Set.of();

  public HealthMonitor(
      Clock clock, HealthProber prober, String ownAddress, long roundIntervalNanos) {
    this.clock = clock;
    this.ownAddress = ownAddress;
    this.prober = prober;
    threads =
        WorkerThread.createMap(
            thread -> new ThreadMonitor(clock, prober, thread, roundIntervalNanos));
    ThreadMonitor network = getMonitor(WorkerThread.NETWORK);
    links = new LinkMonitor(clock, network, prober, ownAddress);
    services = new ServiceMonitor(clock, prober, this::getMonitor);
    quarantine = new Quarantine(network);
    sourceConnections = new SourceConnections(prober, ownAddress);
  }

  /** Returns whether the worker is excluded because it misses other workers. Safe on any thread. */
  public boolean isCutOff() {
    return quarantine.isCutOff();
  }

  /** Starts to connect to all workers of {@code state}, and returns whether that has finished. */
  public boolean pollConnectionsToAllWorkers(ClusterState state) {
    if (LinkMonitor.areAllNeighbors(state.getSessions().size())) {
      return true;
    }
    if (warmUp == null) {
      List<String> addresses =
          state.listWorkerNodes().stream()
              .map(NodeInfo::address)
              .filter(address -> !address.equals(ownAddress))
              .toList();
      warmUp = new ConnectionWarmUp(prober, addresses, clock.getNanos());
    }
    warmUpExpiryNanos = clock.getNanos() + WARM_UP_LIFETIME_NANOS;
    return warmUp.isFinished(clock.getNanos());
  }

  /**
   * Connects to the workers that run sources, and returns whether all of them have answered. The
   * connections stay open for as long as the calls are repeated.
   */
  public boolean pollConnectionsToSourceWorkers(ClusterState state) {
    if (LinkMonitor.areAllNeighbors(state.getSessions().size())) {
      return true;
    }
    sourceConnections.maybeStartProbes(state, clock.getNanos());
    return sourceConnections.areAllConnected();
  }

  /** Sets the time after which the next round is due. */
  public void setRoundInterval(long intervalNanos) {
    threads.values().forEach(thread -> thread.setRoundInterval(intervalNanos));
  }

  public void handleRevocation() {
    quarantine.handleRevocation();
    services.requireNewAnswers();
  }

  /**
   * Sends the probes that are due, and returns the health for the next heartbeat.
   *
   * @param ownSession {@link WorkerSession#NONE} while the worker has no session
   * @param hasKafkaTask whether a source or a sink task is placed on the worker
   */
  public WorkerHealth runRound(ClusterState state, int ownSession, boolean hasKafkaTask) {
    threads.values().forEach(ThreadMonitor::runRound);
    if (state.getVersion() != handledState.getVersion()) {
      handleState(state, ownSession);
    }
    links.runRound(requiredSessions);
    sourceConnections.runRound(clock.getNanos());
    if (clock.getNanos() >= warmUpExpiryNanos) {
      warmUp = null;
    } else if (warmUp != null) {
      warmUp.runRound(clock.getNanos());
    }
    boolean probesKafka =
        hasKafkaTask || isInKafkaSample || quarantine.getAdmission() != Admission.ADMITTED;
    List<SilentService> silentServices = services.probeServices(health.isStarved(), probesKafka);
    if (quarantine.getAdmission() == Admission.ADMITTED) {
      requiredSessions = Set.of();
    } else if (requiredSessions.contains(ownSession)) {
      // The coordinators have found no better worker for some tasks.
      quarantine.admitWorker();
    } else if (ownSession != WorkerSession.NONE) {
      quarantine.checkProof(links.listLinks(requiredSessions), silentServices);
    }
    // A broker that is down must not extend a quarantine, so brokers are no part of the proof.
    List<SilentService> reportedServices = new ArrayList<>(silentServices);
    List<Integer> reachedBrokerHashes = new ArrayList<>();
    prober
        .collectBrokerSilenceMillis()
        .forEach(
            (address, millis) -> {
              SilentService broker =
                  new SilentService(
                      new ExternalService(ExternalService.Kind.KAFKA_BROKER, address),
                      (int) Math.min(Integer.MAX_VALUE, millis));
              if (millis == 0) {
                reachedBrokerHashes.add(address.hashCode());
              } else if (broker.isOverdue()) {
                reportedServices.add(broker);
              }
            });
    health =
        new WorkerHealth(
            quarantine.getAdmission(),
            WorkerThread.createMap(thread -> getMonitor(thread).computeLagMillis()),
            prober.measureStolenPercent(),
            prober.isSaturated(),
            links.computeRoundTripMillis(),
            links.countLinks(),
            links.listSilentPeers(),
            probesKafka,
            reportedServices,
            reachedBrokerHashes);
    return health;
  }

  /** Ranks sessions by hash, so that the sample is stable and independent of the start order. */
  private static long countLowerHashes(ClusterState state, int ownSession) {
    int ownHash = HashCommon.murmurHash3(ownSession);
    return state.getSessions().stream()
        .filter(session -> !session.isRevoked() && HashCommon.murmurHash3(session.id()) < ownHash)
        .count();
  }

  private ThreadMonitor getMonitor(WorkerThread thread) {
    return Objects.requireNonNull(threads.get(thread));
  }

  /** A cluster without a job needs no link and no service, so it sends no probes. */
  private void handleState(ClusterState state, int ownSession) {
    List<JobPlacement> jobs = state.listRunningJobs();
    services.handleJobs(jobs);
    if (!state.sharesSessionsWith(handledState)
        || jobs.isEmpty() != handledState.listRunningJobs().isEmpty()) {
      isInKafkaSample = countLowerHashes(state, ownSession) < KAFKA_SAMPLE_SIZE;
      links.handleSessions(jobs.isEmpty() ? List.of() : state.listActiveSessions());
    }
    handledState = state;
    if (quarantine.getAdmission() != Admission.ADMITTED) {
      requiredSessions = state.countTasksBySession().keySet();
    }
    if (!jobs.isEmpty() && ownSession != initiallyProbedSession) {
      initiallyProbedSession = ownSession;
      links.probeNeighbors(link -> true);
    }
  }
}
