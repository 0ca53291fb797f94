package dev.braid.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.InputRules;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Writes records to the input topic, and remembers what a correct job makes of them. */
public final class EventProducer {
  private static final List<String> INVALID_RECORDS =
      List.of("", "{\"key0\":", "{\"other\":1}", "[]", "{\"key0\":{},\"key1\":true}");

  /** The events of a partition that an open transaction keeps from consumers. */
  private static final class BlockedEvents {
    final List<InputEvent> transactional = new ArrayList<>();
    final List<InputEvent> acknowledged = new ArrayList<>();
    int invalidRecordCount;
  }

  private final SimulationContext context;
  private final SimulatedKafka kafka;
  private final IdentityJob job;
  private final List<KeyHistory> keys = new ArrayList<>();
  private final List<Map<String, KeyHistory>> keysByViewAndName = new ArrayList<>();
  private final Map<Integer, BlockedEvents> blockedByPartition = new HashMap<>();
  private final Map<Integer, Long> invalidCountByPartition = new HashMap<>();

  /**
   * The events that only the new input rules accept, with their times, until the rules are known.
   */
  private final Map<InputEvent, Long> undecidedEvents = new LinkedHashMap<>();

  private BooleanSupplier needsNewRules = () -> false;
  private RuleSwitches switches = RuleSwitches.NONE;

  public EventProducer(SimulationContext context, SimulatedKafka kafka, IdentityJob job) {
    this.context = context;
    this.kafka = kafka;
    this.job = job;
    job.getPlan().views().forEach(view -> keysByViewAndName.add(new HashMap<>()));
  }

  public List<KeyHistory> getKeys() {
    return Collections.unmodifiableList(keys);
  }

  /** Returns the history of a row's key, which is empty for a new key. */
  public KeyHistory getKey(int view, String name) {
    return getKey(view, name, Clock.NEVER);
  }

  /** Returns what {@link #produceEvent} takes. With windows, it is the key of no row. */
  public KeyHistory getEventKey(int view, String name) {
    return job.getWindow() == null
        ? getKey(view, name)
        : keysByViewAndName
            .get(view)
            .computeIfAbsent(name, newName -> new KeyHistory(view, newName, Clock.NEVER));
  }

  /** Returns the history of {@code eventKey} in the window at {@code startMillis}. */
  public KeyHistory getWindowKey(KeyHistory eventKey, long startMillis) {
    return getKey(
        eventKey.getView(),
        "[\"" + eventKey.getName() + "\"," + startMillis + "]",
        Objects.requireNonNull(job.getWindow()).computeExpiryNanos(startMillis));
  }

  private KeyHistory getKey(int view, String name, long expiryNanos) {
    return keysByViewAndName
        .get(view)
        .computeIfAbsent(
            name,
            newName -> {
              KeyHistory key = new KeyHistory(view, newName, expiryNanos);
              keys.add(key);
              return key;
            });
  }

  /** Returns whether the job's rows can identify one more event of {@code key}. */
  public boolean hasCapacity(KeyHistory key) {
    return key.getEvents().size() < job.getMaxEventsPerKey();
  }

  /** Returns the number of acknowledged records in {@code partition} that the job must reject. */
  public long countInvalidRecords(int partition) {
    return invalidCountByPartition.getOrDefault(partition, 0L);
  }

  /** Appends one event with the given key in each view. */
  public void produceEvent(int partition, List<KeyHistory> eventKeys, boolean isTransactional) {
    produceEvent(partition, eventKeys, isTransactional, context.getWallMillis());
  }

  /** Appends an event whose time is {@code timeMillis}, if the job has windows. */
  public void produceEvent(
      int partition, List<KeyHistory> eventKeys, boolean isTransactional, long timeMillis) {
    if (!eventKeys.stream().allMatch(this::hasCapacity)) {
      throw new IllegalArgumentException(
          "one of " + eventKeys + " already has " + job.getMaxEventsPerKey() + " events");
    }
    InputLog log = kafka.getInputLogs().get(partition);
    InputEvent event = new InputEvent(partition, log.getEndOffset());
    boolean isUndecided =
        !isTransactional && !log.hasOpenTransaction() && needsNewRules.getAsBoolean();
    byte[] record = job.formatRecord(eventKeys, timeMillis, false);
    log.appendRecord(isUndecided ? appendDecimalPlace(record) : record, isTransactional);
    eventKeys.forEach(key -> recordEvent(key, event, timeMillis));
    context.trace().recordDetail("producer", partition, () -> event + ": " + eventKeys);
    if (isUndecided) {
      invalidCountByPartition.merge(partition, 1L, Long::sum);
      undecidedEvents.put(event, context.getNanos());
      applySwitches(switches);
      return;
    }
    trackAcknowledgement(event, isTransactional);
  }

  /** Appends a record that erases the given key in each view. */
  public void produceErasure(int partition, List<KeyHistory> eventKeys, boolean isTransactional) {
    InputLog log = kafka.getInputLogs().get(partition);
    InputEvent erasure = new InputEvent(partition, log.getEndOffset());
    log.appendRecord(job.formatRecord(eventKeys, 0, true), isTransactional);
    eventKeys.forEach(key -> key.addErasure(erasure));
    context.trace().recordDetail("producer", partition, () -> erasure + " erases " + eventKeys);
    trackAcknowledgement(erasure, isTransactional);
  }

  private void trackAcknowledgement(InputEvent event, boolean isTransactional) {
    int partition = event.getPartition();
    if (isTransactional) {
      getBlockedEvents(partition).transactional.add(event);
      return;
    }
    event.markAcknowledged(context.getNanos());
    if (kafka.getInputLogs().get(partition).hasOpenTransaction()) {
      getBlockedEvents(partition).acknowledged.add(event);
    } else {
      event.markReadable(context.getNanos());
    }
  }

  /** Whenever {@code condition} is true, an event gets a record that the released rules reject. */
  public void setNeedsNewRules(BooleanSupplier condition) {
    needsNewRules = condition;
  }

  /** Counts such events as valid if they lie after their partition's switch. */
  public void applySwitches(RuleSwitches newSwitches) {
    switches = newSwitches;
    if (switches.equals(RuleSwitches.NONE)) {
      return;
    }
    for (InputEvent event : List.copyOf(undecidedEvents.keySet())) {
      PartitionRules rules = switches.getRules(TaskId.ofSource(event.getPartition()));
      if (rules.isSwitchPending()) {
        continue;
      }
      long appendNanos = Objects.requireNonNull(undecidedEvents.remove(event));
      context
          .coverage()
          .countPath("number with a decimal place under " + rules.getRules(event.getOffset()));
      if (rules.getRules(event.getOffset()) == InputRules.V2) {
        invalidCountByPartition.merge(event.getPartition(), -1L, Long::sum);
        event.markAcknowledged(appendNanos);
        event.markReadable(appendNanos);
      }
    }
  }

  public void produceInvalidRecord(int partition, boolean isTransactional) {
    byte[] value = context.random().chooseElement(INVALID_RECORDS).getBytes(UTF_8);
    kafka.getInputLogs().get(partition).appendRecord(value, isTransactional);
    if (isTransactional) {
      getBlockedEvents(partition).invalidRecordCount++;
    } else {
      invalidCountByPartition.merge(partition, 1L, Long::sum);
    }
  }

  /** Commits or aborts the open transaction of {@code partition}, if it has one. */
  public void endTransaction(int partition, boolean isCommitted) {
    BlockedEvents blocked = blockedByPartition.remove(partition);
    if (blocked == null) {
      return;
    }
    kafka.getInputLogs().get(partition).endTransaction(isCommitted);
    if (isCommitted) {
      blocked.transactional.forEach(event -> event.markAcknowledged(context.getNanos()));
      blocked.acknowledged.addAll(blocked.transactional);
      invalidCountByPartition.merge(partition, (long) blocked.invalidRecordCount, Long::sum);
    } else {
      context.coverage().countPath("input transaction aborted");
    }
    blocked.acknowledged.forEach(event -> event.markReadable(context.getNanos()));
  }

  private void recordEvent(KeyHistory eventKey, InputEvent event, long timeMillis) {
    int index = eventKey.getEvents().size();
    eventKey.addEvent(index, event);
    WindowShape window = job.getWindow();
    if (window != null) {
      for (long startMillis : window.listStarts(timeMillis)) {
        getWindowKey(eventKey, startMillis).addEvent(index, event);
      }
    }
  }

  private static byte[] appendDecimalPlace(byte[] record) {
    return new String(record, UTF_8).replaceFirst(":[0-9]+", "$0.0").getBytes(UTF_8);
  }

  private BlockedEvents getBlockedEvents(int partition) {
    return blockedByPartition.computeIfAbsent(partition, ignored -> new BlockedEvents());
  }
}
