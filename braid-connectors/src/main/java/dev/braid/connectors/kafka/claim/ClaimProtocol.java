package dev.braid.connectors.kafka.claim;

import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.placement.TopicClaim;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's part in holding and acquiring claims in one Kafka cluster.
 *
 * <p>A holder answers each challenge with a renewal. A cluster that may be a copy challenges in
 * every round. It gives up if the holder keeps answering or if a later generation has had a holder,
 * and otherwise takes the next generation's lock. A lock whose winner failed before it stored the
 * generation has no holder, and is skipped.
 */
public final class ClaimProtocol {
  public static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  private static final int REQUIRED_SILENT_ROUND_COUNT = 6;

  /** This cluster's own coordinators can still answer just after a takeover. */
  private static final int MAX_LATE_ANSWER_COUNT = 3;

  /** Kafka expires an unused id, by default after 7 days. */
  private static final int ROUNDS_PER_RENEWAL = 3600;

  /**
   * A claim as the cluster's state has it.
   *
   * @param isFromEarlierRelease whether a cluster that knows no claims may be writing the topic
   */
  public record StoredClaim(
      int jobId, int sinkIndex, ClaimIds ids, TopicClaim claim, boolean isFromEarlierRelease) {}

  /** The challenge that this coordinator has answered last, and the period in which it did. */
  private record Renewal(@Nullable ProducerIdAndEpoch challenge, long period) {}

  /** What the rounds so far have shown about a claim that is being acquired. */
  private record Observation(
      @Nullable ProducerIdAndEpoch holder,
      int freeGeneration,
      int answerCount,
      int silentRoundCount) {}

  private final TransactionalIds kafka;
  private final Map<StoredClaim, Renewal> renewals = new HashMap<>();
  private final Map<StoredClaim, Observation> observations = new HashMap<>();
  private long roundCount;

  /** After any failure the caller starts again with a new instance. */
  public ClaimProtocol(TransactionalIds kafka) {
    this.kafka = kafka;
  }

  /** Returns the new value of each of {@code claims} that is to change. */
  public Map<StoredClaim, TopicClaim> runRound(List<StoredClaim> claims) throws TopicException {
    Set<StoredClaim> currentClaims = Set.copyOf(claims);
    renewals.keySet().retainAll(currentClaims);
    observations.keySet().retainAll(currentClaims);
    long period = roundCount++ / ROUNDS_PER_RENEWAL;
    Map<String, ProducerIdAndEpoch> producers =
        kafka.describeIds(
            claims.stream()
                .flatMap(
                    stored -> Stream.of(stored.ids().formatChallengeId(), formatNextLockId(stored)))
                .toList());
    List<String> renewedIds = new ArrayList<>();
    List<StoredClaim> unverifiedClaims = new ArrayList<>();
    for (StoredClaim stored : claims) {
      Renewal renewal = new Renewal(producers.get(stored.ids().formatChallengeId()), period);
      if (!stored.claim().isHeld() || producers.containsKey(formatNextLockId(stored))) {
        unverifiedClaims.add(stored);
      } else if (!renewal.equals(renewals.put(stored, renewal))) {
        renewedIds.addAll(stored.ids().listLineageIds(stored.claim().generation()));
      }
    }
    kafka.registerIds(renewedIds);
    Map<StoredClaim, TopicClaim> changes = new LinkedHashMap<>();
    for (StoredClaim stored : unverifiedClaims) {
      verifyClaim(stored).ifPresent(claim -> changes.put(stored, claim));
    }
    return changes;
  }

  /** Returns the last generation from {@code generation} on that has had a holder. */
  public int findLastHeldGeneration(ClaimIds ids, int generation) throws TopicException {
    return findHeldGenerationBelow(ids, generation, findFreeGeneration(ids, generation));
  }

  /** Returns a value that changes if the holder of {@code generation} answers this challenge. */
  public Optional<ProducerIdAndEpoch> challengeHolder(ClaimIds ids, int generation)
      throws TopicException {
    String holderId = ids.formatHolderId(generation);
    ProducerIdAndEpoch holder = kafka.describeIds(List.of(holderId)).get(holderId);
    kafka.registerIds(List.of(ids.formatChallengeId()));
    return Optional.ofNullable(holder);
  }

  private Optional<TopicClaim> verifyClaim(StoredClaim stored) throws TopicException {
    ClaimIds ids = stored.ids();
    int generation = stored.claim().generation();
    int freeGeneration = findFreeGeneration(ids, generation);
    if (findHeldGenerationBelow(ids, generation, freeGeneration) > generation) {
      return Optional.of(stored.claim().withState(TopicClaim.State.SUPERSEDED));
    }
    if (stored.isFromEarlierRelease()
        && freeGeneration == 1
        && !kafka.hasTransactionalId(ids.formatHolderId(0))) {
      // An earlier release answers no challenge, so only a sink task can tell whether it runs.
      return kafka.hasTransactionalId(ids.formatAdoptionId())
          ? tryAcquireGeneration(ids, freeGeneration)
          : Optional.empty();
    }
    Observation observation =
        updateObservation(stored, challengeHolder(ids, generation).orElse(null), freeGeneration);
    observations.put(stored, observation);
    if (observation.answerCount() > MAX_LATE_ANSWER_COUNT) {
      return Optional.of(stored.claim().withState(TopicClaim.State.IN_USE));
    }
    return observation.silentRoundCount() < REQUIRED_SILENT_ROUND_COUNT
        ? Optional.empty()
        : tryAcquireGeneration(ids, freeGeneration);
  }

  private Observation updateObservation(
      StoredClaim stored, @Nullable ProducerIdAndEpoch holder, int freeGeneration) {
    Observation previous = observations.get(stored);
    if (previous == null || previous.freeGeneration() != freeGeneration) {
      return new Observation(holder, freeGeneration, 0, 0);
    }
    return Objects.equals(holder, previous.holder())
        ? new Observation(
            holder, freeGeneration, previous.answerCount(), previous.silentRoundCount() + 1)
        : new Observation(holder, freeGeneration, previous.answerCount() + 1, 0);
  }

  private Optional<TopicClaim> tryAcquireGeneration(ClaimIds ids, int generation)
      throws TopicException {
    return kafka.tryCreateTransactionalId(ids.formatLockId(generation))
        ? Optional.of(new TopicClaim(generation, TopicClaim.State.HELD))
        : Optional.empty();
  }

  private int findFreeGeneration(ClaimIds ids, int generation) throws TopicException {
    int freeGeneration = generation + 1;
    while (kafka.hasTransactionalId(ids.formatLockId(freeGeneration))) {
      freeGeneration++;
    }
    return freeGeneration;
  }

  private int findHeldGenerationBelow(ClaimIds ids, int generation, int freeGeneration)
      throws TopicException {
    int heldGeneration = freeGeneration - 1;
    while (heldGeneration > generation
        && !kafka.hasTransactionalId(ids.formatHolderId(heldGeneration))) {
      heldGeneration--;
    }
    return heldGeneration;
  }

  private static String formatNextLockId(StoredClaim stored) {
    return stored.ids().formatLockId(stored.claim().generation() + 1);
  }
}
