package dev.braid.simulation.cluster;

import dev.braid.core.channel.PacketFormat;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.job.TaskId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Decodes messages for a detailed trace. */
final class MessageDescriptions {
  private MessageDescriptions() {}

  static String describePacket(byte[] packet) {
    List<String> messages = new ArrayList<>();
    PacketFormat.readMessages(
        packet,
        message ->
            messages.add(
                message.header().type()
                    + " "
                    + describeTask(message.header().sender())
                    + " > "
                    + describeTask(message.target())));
    return String.join(", ", messages);
  }

  static String describeControlMessage(byte[] message) {
    return MessageCodec.decodeEnvelope(message).message().getClass().getSimpleName();
  }

  private static String describeTask(TaskId task) {
    return task.kind().name().toLowerCase(Locale.ROOT) + "-" + task.stage() + "-" + task.index();
  }
}
