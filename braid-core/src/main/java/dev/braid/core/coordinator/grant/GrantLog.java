package dev.braid.core.coordinator.grant;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.CriticalSection;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.WorkerSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * When this coordinator last granted each session, and so when it may confirm a revocation. It is
 * thread-safe.
 */
public final class GrantLog {
  private final CriticalSection section;
  private final Map<Integer, Long> lastGrantNanos = new HashMap<>();

  /** By session, a time after which no earlier process of this slot extends its lease. */
  private final Map<Integer, Long> informedNanos = new HashMap<>();

  private List<WorkerSession> revokedSessions = List.of();

  public GrantLog(CriticalSection section) {
    this.section = section;
  }

  public void handleState(ClusterState state) {
    section.runExclusively(
        () -> {
          lastGrantNanos.keySet().removeIf(sessionId -> state.findSession(sessionId) == null);
          informedNanos.keySet().removeIf(sessionId -> state.findSession(sessionId) == null);
          revokedSessions = state.getSessions().stream().filter(WorkerSession::isRevoked).toList();
        });
  }

  void recordGrant(int sessionId, long now) {
    section.runExclusively(() -> lastGrantNanos.put(sessionId, now));
  }

  /** Records that a worker knows this process's generation, so it counts no earlier one. */
  void recordInformedSession(int sessionId, long now) {
    section.runExclusively(() -> informedNanos.putIfAbsent(sessionId, now));
  }

  public boolean isInformed(int sessionId) {
    return section.computeExclusively(() -> informedNanos.containsKey(sessionId));
  }

  /**
   * Records the sessions that were stored after this process's registration. A predecessor cannot
   * learn of them without learning that it was replaced.
   */
  public void recordNewSessions(ClusterState previous, ClusterState current, long now) {
    section.runExclusively(
        () ->
            IntStream.rangeClosed(
                    previous.getHeader().lastSessionId() + 1, current.getHeader().lastSessionId())
                .forEach(sessionId -> recordInformedSession(sessionId, now)));
  }

  /**
   * Returns the revoked sessions to which no grant of this slot gives a lease any more.
   *
   * @param admissionNanos the last moment at which a predecessor may have granted
   */
  public List<Integer> listConfirmedSessions(long admissionNanos, long now) {
    return section.computeExclusively(
        () ->
            revokedSessions.stream()
                .filter(session -> computeExpiryNanos(session, admissionNanos) <= now)
                .map(WorkerSession::id)
                .toList());
  }

  /** Returns the next time at which {@link #listConfirmedSessions} gains a session. */
  public long findNextExpiryNanos(long admissionNanos, long now) {
    return section.computeExclusively(
        () ->
            revokedSessions.stream()
                .mapToLong(session -> computeExpiryNanos(session, admissionNanos))
                .filter(expiryNanos -> expiryNanos > now)
                .min()
                .orElse(Clock.NEVER));
  }

  private long computeExpiryNanos(WorkerSession session, long slotAdmissionNanos) {
    long admissionNanos =
        Math.min(slotAdmissionNanos, informedNanos.getOrDefault(session.id(), Clock.NEVER));
    if (admissionNanos == Clock.NEVER) {
      return Clock.NEVER;
    }
    long grantNanos = Math.max(admissionNanos, lastGrantNanos.getOrDefault(session.id(), 0L));
    return grantNanos + session.registration().leaseNanos();
  }
}
