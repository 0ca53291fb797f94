package dev.braid.core.routing;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.ViewPlan;
import dev.braid.state.KeyFilter;

/**
 * The keys whose routing hash is {@code index} modulo {@code modulus}. An aggregate task has one
 * shard throughout an epoch. A parent and its first child differ only in the modulus, so each
 * message that concerns all keys of an owner states it (R16).
 */
public record Shard(int index, int modulus) {

  public static Shard ofOwner(Parallelism parallelism, TaskId owner) {
    return new Shard(owner.index(), parallelism.getModulus(owner));
  }

  /**
   * Returns the shard of the aggregate task in {@code header}, whose fields are {@link
   * #encodeModulus}.
   */
  public static Shard ofSender(Parallelism parallelism, MessageHeader header) {
    return new Shard(header.sender().index(), decodeModulus(parallelism, header.fields()));
  }

  /**
   * Returns how many of the aggregate tasks of {@code parallelism} a subscriber stands for. That is
   * more than 1 for a parent, and 0 for a child that {@code parallelism} does not have.
   */
  public static int countCoveredReceivers(Parallelism parallelism, MessageHeader header) {
    return header.sender().kind() == TaskKind.AGGREGATE
        ? parallelism.aggregateCount() / decodeModulus(parallelism, header.fields())
        : 1;
  }

  /** Returns no bytes for the original modulus, as the releases without rescaling send. */
  public static byte[] encodeModulus(Parallelism parallelism, TaskId task) {
    ByteWriter fields = new ByteWriter(0);
    if (task.kind() == TaskKind.AGGREGATE
        && parallelism.getModulus(task) != parallelism.countOriginalOwners()) {
      fields.writeVarLong(parallelism.getModulus(task));
    }
    return fields.toByteArray();
  }

  /** Returns the filter that accepts this shard's keys of {@code view}. */
  public KeyFilter createKeyFilter(ViewPlan view) {
    return (key, offset, length) ->
        KeyRouter.computeRoutingHash(view, key, offset, length) % modulus == index;
  }

  public boolean containsShard(Shard other) {
    return other.modulus % modulus == 0 && other.index % modulus == index;
  }

  private static int decodeModulus(Parallelism parallelism, byte[] fields) {
    return fields.length == 0
        ? parallelism.countOriginalOwners()
        : new ByteReader(fields).readVarInt();
  }
}
