package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a partial task of a view with a retention tells an owner with each frame (R13).
 *
 * @param progressMillis the progress that the rows sent so far include, or {@link
 *     dev.braid.state.Horizon#NO_TIME}
 * @param horizonMillis the task has no rows of this owner's windows that end at or before this time
 * @param discardedEventCount the number of all its events in those windows, late or not
 * @param backup what an earlier release has stored in the task, or null if that is lost or
 *     superseded
 */
public record ExpiryReport(
    long progressMillis,
    long horizonMillis,
    long discardedEventCount,
    @Nullable ExpiryBackup backup) {
  static ExpiryReport readFrom(ByteReader reader) {
    return new ExpiryReport(
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        ExpiryBackup.readNullable(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeSignedVarLong(progressMillis);
    writer.writeSignedVarLong(horizonMillis);
    writer.writeVarLong(discardedEventCount);
    ExpiryBackup.writeNullable(backup, writer);
  }
}
