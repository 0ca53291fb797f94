package dev.braid.core.repair;

import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The operator's statement of where a job continues in a recreated input topic. No node can tell
 * whether that topic repeats counted records, as a mirror does.
 */
public final class ResumeOffsets {
  public static final ResumeOffsets UNSTATED = new ResumeOffsets(Mode.UNSTATED, Map.of());
  public static final ResumeOffsets EARLIEST = new ResumeOffsets(Mode.EARLIEST, Map.of());
  public static final ResumeOffsets LATEST = new ResumeOffsets(Mode.LATEST, Map.of());

  private static final Pattern ENTRY = Pattern.compile("([0-9]{1,9})\\s*=\\s*([0-9]{1,15})");

  private enum Mode {
    UNSTATED,
    EARLIEST,
    LATEST,
    LISTED
  }

  private final Mode mode;
  private final Map<Integer, Long> offsetsByPartition;

  private ResumeOffsets(Mode mode, Map<Integer, Long> offsetsByPartition) {
    this.mode = mode;
    this.offsetsByPartition = offsetsByPartition;
  }

  /**
   * Parses {@code earliest}, {@code latest} or {@code PARTITION=OFFSET,...}.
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

  public boolean isStated() {
    return mode != Mode.UNSTATED;
  }

  /** Returns the first uncounted Kafka offset of each partition of {@code job}, or refuses. */
  public List<Long> resolveOffsets(JobTopology job, TopicSnapshot topics) {
    String topic = job.plan().source().topic();
    if (!isStated()) {
      throw new IllegalArgumentException(
          ("input topic '%s' was recreated. If it repeats records that the job has counted, as a mirror"
                  + " does, they would count twice. State the first uncounted offsets: `braid repair %s"
                  + " --accept-loss --resume-from PARTITION=OFFSET,...`, or `--resume-from earliest` if all"
                  + " its records are new, or `--resume-from latest` to count none of them")
              .formatted(topic, job.name()));
    }
    int sourceCount = job.countSources();
    for (int partition : offsetsByPartition.keySet()) {
      if (partition >= sourceCount) {
        throw new IllegalArgumentException(
            "--resume-from names partition %d, but the job reads partitions 0 to %d"
                .formatted(partition, sourceCount - 1));
      }
    }
    for (int partition = sourceCount; partition < topics.endOffsets().size(); partition++) {
      if (mode != Mode.EARLIEST && topics.endOffsets().get(partition) > 0) {
        throw new IllegalArgumentException(
            "the job would count all records of the added partition %d of topic '%s'; use `--resume-from earliest`, or a topic with %d partitions"
                .formatted(partition, topic, sourceCount));
      }
    }
    return IntStream.range(0, sourceCount)
        .mapToObj(partition -> resolveOffset(partition, topics))
        .toList();
  }

  private long resolveOffset(int partition, TopicSnapshot topics) {
    long startOffset = topics.startOffsets().get(partition);
    long endOffset = topics.endOffsets().get(partition);
    if (mode != Mode.LISTED) {
      return mode == Mode.EARLIEST ? startOffset : endOffset;
    }
    Long offset = offsetsByPartition.get(partition);
    if (offset == null || offset < startOffset || offset > endOffset) {
      throw new IllegalArgumentException(
          "--resume-from needs an offset from %d to %d for partition %d, but has %s"
              .formatted(startOffset, endOffset, partition, offset == null ? "none" : offset));
    }
    return offset;
  }

  private static Map<Integer, Long> parseEntries(String text) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (String entry : text.split(",", -1)) {
      Matcher matcher = ENTRY.matcher(entry.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "must be earliest, latest or PARTITION=OFFSET,..., but has '%.100s'".formatted(entry));
      }
      if (offsets.put(Integer.valueOf(matcher.group(1)), Long.valueOf(matcher.group(2))) != null) {
        throw new IllegalArgumentException("names partition " + matcher.group(1) + " twice");
      }
    }
    return offsets;
  }
}
