package dev.braid.core.repair;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.SourceLayout;
import dev.braid.core.plan.SourcePlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's statement of where a job continues in a recreated input topic. No node can tell
 * whether that topic repeats counted records, as a mirror does.
 */
public final class ResumeOffsets {
  public static final ResumeOffsets UNSTATED = new ResumeOffsets(Mode.UNSTATED, List.of());
  public static final ResumeOffsets EARLIEST = new ResumeOffsets(Mode.EARLIEST, List.of());
  public static final ResumeOffsets LATEST = new ResumeOffsets(Mode.LATEST, List.of());

  /** The offset of a source whose topic is not replaced, and which continues at its cursors. */
  public static final long UNCHANGED = -1;

  private static final Pattern ENTRY =
      Pattern.compile("(?:([A-Za-z0-9._-]{1,249}):)?([0-9]{1,9})\\s*=\\s*([0-9]{1,15})");

  private enum Mode {
    UNSTATED,
    EARLIEST,
    LATEST,
    LISTED
  }

  /** {@code topic} is empty if the entry names none. */
  private record Entry(String topic, int partition, long offset) {}

  private final Mode mode;
  private final List<Entry> entries;

  private ResumeOffsets(Mode mode, List<Entry> entries) {
    this.mode = mode;
    this.entries = entries;
  }

  /**
   * Parses {@code earliest}, {@code latest} or {@code [TOPIC:]PARTITION=OFFSET,...}.
   *
   * @throws IllegalArgumentException if {@code text} is none of those
   */
  public static ResumeOffsets parseOffsets(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "earliest" -> EARLIEST;
      case "latest" -> LATEST;
      default -> new ResumeOffsets(Mode.LISTED, parseEntries(text));
    };
  }

  public boolean isLatest() {
    return mode == Mode.LATEST;
  }

  public boolean isStated() {
    return mode != Mode.UNSTATED;
  }

  /**
   * Returns the first uncounted Kafka offset of each source of {@code job}, or refuses.
   *
   * @param topics arranged for {@code job}
   * @param isReplaced tests a topic's index. The sources of other topics get {@link #UNCHANGED}.
   */
  public List<Long> resolveOffsets(JobTopology job, TopicSnapshot topics, IntPredicate isReplaced) {
    List<String> names = job.plan().source().listTopics();
    List<String> replacedNames =
        IntStream.range(0, names.size()).filter(isReplaced).mapToObj(names::get).toList();
    if (!isStated()) {
      throw new IllegalArgumentException(
          ("input topic '%s' was recreated. If it repeats records that the job has counted, as a mirror"
                  + " does, they would count twice. State the first uncounted offsets: `braid repair %s"
                  + " --accept-loss --resume-from %sPARTITION=OFFSET,...`, or `--resume-from earliest` if all"
                  + " its records are new, or `--resume-from latest` to count none of them")
              .formatted(
                  String.join(SourcePlan.TOPIC_SEPARATOR, replacedNames),
                  job.name(),
                  replacedNames.size() > 1 ? "TOPIC:" : ""));
    }
    Map<Integer, Long> offsetsBySource = indexEntries(job, replacedNames);
    int sourceCount = job.countSources();
    for (int index = sourceCount; index < topics.endOffsets().size(); index++) {
      SourceLayout.Location added = topics.layout().locateSource(index);
      if (isReplaced.test(added.topicIndex())
          && mode != Mode.EARLIEST
          && topics.endOffsets().get(index) > 0) {
        throw new IllegalArgumentException(
            "the job would count all records of the added partition %d of topic '%s'; use `--resume-from earliest`, or a topic with %d partitions"
                .formatted(
                    added.partition(),
                    names.get(added.topicIndex()),
                    job.input().createLayout().countPartitions(added.topicIndex())));
      }
    }
    return IntStream.range(0, sourceCount)
        .mapToObj(
            index ->
                isReplaced.test(job.locateSource(index).topicIndex())
                    ? resolveOffset(job, index, topics, offsetsBySource.get(index))
                    : UNCHANGED)
        .toList();
  }

  /**
   * Returns the listed offsets by source index. An entry needs no topic if only one is replaced.
   */
  private Map<Integer, Long> indexEntries(JobTopology job, List<String> replacedNames) {
    SourceLayout layout = job.input().createLayout();
    Map<Integer, Long> offsets = new TreeMap<>();
    for (Entry entry : entries) {
      String topic =
          entry.topic.isEmpty() && replacedNames.size() == 1 ? replacedNames.get(0) : entry.topic;
      if (!replacedNames.contains(topic)) {
        throw new IllegalArgumentException(
            "--resume-from needs TOPIC:PARTITION=OFFSET with one of the replaced topics %s, but has %s"
                .formatted(replacedNames, topic.isEmpty() ? "no topic" : "'" + topic + "'"));
      }
      int topicIndex = job.plan().source().listTopics().indexOf(topic);
      int sourceIndex = layout.findSource(new SourceLayout.Location(topicIndex, entry.partition));
      if (sourceIndex < 0) {
        throw new IllegalArgumentException(
            "--resume-from names partition %d, but the job reads partitions 0 to %d of topic '%s'"
                .formatted(entry.partition, layout.countPartitions(topicIndex) - 1, topic));
      }
      if (offsets.put(sourceIndex, entry.offset) != null) {
        throw new IllegalArgumentException(
            "--resume-from names " + job.formatPartition(sourceIndex) + " twice");
      }
    }
    return offsets;
  }

  private long resolveOffset(
      JobTopology job, int sourceIndex, TopicSnapshot topics, @Nullable Long offset) {
    long startOffset = topics.startOffsets().get(sourceIndex);
    long endOffset = topics.endOffsets().get(sourceIndex);
    if (mode != Mode.LISTED) {
      return mode == Mode.EARLIEST ? startOffset : endOffset;
    }
    if (offset == null || offset < startOffset || offset > endOffset) {
      throw new IllegalArgumentException(
          "--resume-from needs an offset from %d to %d for %s, but has %s"
              .formatted(
                  startOffset,
                  endOffset,
                  job.formatPartition(sourceIndex),
                  offset == null ? "none" : offset));
    }
    return offset;
  }

  private static List<Entry> parseEntries(String text) {
    Map<List<Object>, Entry> entriesByPartition = new LinkedHashMap<>();
    for (String part : text.split(",", -1)) {
      Matcher matcher = ENTRY.matcher(part.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "must be earliest, latest or PARTITION=OFFSET,..., but has '%.100s'".formatted(part));
      }
      Entry entry =
          new Entry(
              Objects.requireNonNullElse(matcher.group(1), ""),
              Integer.parseInt(matcher.group(2)),
              Long.parseLong(matcher.group(3)));
      if (entriesByPartition.put(List.of(entry.topic, entry.partition), entry) != null) {
        throw new IllegalArgumentException("names partition " + entry.partition + " twice");
      }
    }
    return List.copyOf(entriesByPartition.values());
  }
}
