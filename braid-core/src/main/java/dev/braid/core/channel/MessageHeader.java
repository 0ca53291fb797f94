package dev.braid.core.channel;

import dev.braid.core.job.TaskId;

/**
 * What consecutive messages of one sender have in common. A packet holds it once for all of them.
 *
 * @param fields the part of the content that does not depend on the target
 */
public record MessageHeader(MessageType type, int jobId, TaskId sender, byte[] fields) {
  public MessageHeader(MessageType type, int jobId, TaskId sender) {
    this(type, jobId, sender, new byte[0]);
  }
}
