package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.TaskId;
import java.util.function.BiConsumer;

/**
 * One source's progress notices for the tasks of one stage on one event loop. Each entry stands for
 * a {@link DeltaFrame} without deltas, and names its subscription as that does (R2). The message's
 * target is the stage's task with index 0.
 *
 * <pre>
 * batch = toOffset leaderEpoch:signed entry*
 * entry = (taskIndex - previous taskIndex) subscription (toOffset - fromOffset)
 * </pre>
 */
public final class NoticeBatch implements Payload {
  private static final ByteReader NO_DELTAS = new ByteReader(new byte[0]);

  private final ByteWriter bytes = new ByteWriter(128);
  private final long toOffset;
  private int lastTaskIndex;

  public NoticeBatch(long toOffset, int leaderEpoch) {
    this.toOffset = toOffset;
    bytes.writeVarLong(toOffset);
    bytes.writeSignedVarLong(leaderEpoch);
  }

  /** Passes each notice of {@code message} to {@code consumer}, with the task that it is for. */
  public static void readNotices(Message message, BiConsumer<TaskId, DeltaFrame> consumer) {
    ByteReader reader = message.payload();
    TaskId firstTask = message.target();
    long toOffset = reader.readVarLong();
    int leaderEpoch = (int) reader.readSignedVarLong();
    int taskIndex = 0;
    while (reader.hasRemaining()) {
      taskIndex += reader.readVarInt();
      long subscription = Subscription.readId(reader);
      long fromOffset = toOffset - reader.readVarLong();
      consumer.accept(
          new TaskId(firstTask.kind(), firstTask.stage(), taskIndex),
          new DeltaFrame(subscription, fromOffset, toOffset, leaderEpoch, NO_DELTAS));
    }
  }

  /** Adds a notice. {@code taskIndex} must be higher than that of the previous one. */
  public void addNotice(int taskIndex, long subscription, long fromOffset) {
    bytes.writeVarLong(taskIndex - lastTaskIndex);
    Subscription.writeId(bytes, subscription);
    bytes.writeVarLong(toOffset - fromOffset);
    lastTaskIndex = taskIndex;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes.getArray(), 0, bytes.size());
  }
}
