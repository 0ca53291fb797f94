package dev.braid.core.schema;

import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.record.RegistryPrefix;
import org.jspecify.annotations.Nullable;

/** Passes on each record together with its schema, and withholds it until that is resolved. */
final class ResolvingReader implements RecordReader {
  private final RecordReader reader;
  private final SchemaResolver resolver;

  /** Unique to this reader, although several may share {@code onAvailable}. */
  private final Runnable onResolved;

  /** The rest of the last batch, which starts with a record whose schema was unknown. */
  private @Nullable RecordBatch pending;

  ResolvingReader(RecordReader reader, SchemaResolver resolver, Runnable onAvailable) {
    this.reader = reader;
    this.resolver = resolver;
    this.onResolved = () -> notifyIfPending(onAvailable);
  }

  @Override
  public @Nullable RecordBatch pollBatch() {
    RecordBatch batch = pending != null ? pending : reader.pollBatch();
    if (batch == null) {
      return null;
    }
    WriterSchemas schemas = resolver.getSchemas();
    int index = findUnresolvedRecord(batch, schemas);
    if (index == batch.recordCount()) {
      pending = null;
      return batch.withSchemas(schemas);
    }
    resolver.requestSchema(readSchemaId(batch, index), onResolved);
    long offset = batch.offsets()[index];
    if (offset == batch.fromOffset()) {
      pending = batch;
      return null;
    }
    pending = batch.selectRange(offset, batch.toOffset());
    return batch.selectRange(batch.fromOffset(), offset).withSchemas(schemas);
  }

  @Override
  public void releaseBatch() {
    if (pending == null) {
      reader.releaseBatch();
    }
  }

  @Override
  public BatchChecksum getLastChecksum() {
    return reader.getLastChecksum();
  }

  @Override
  public BatchChecksum getFirstChecksum() {
    return reader.getFirstChecksum();
  }

  @Override
  public @Nullable InputStall findStall() {
    InputStall stall =
        pending == null ? null : resolver.findStall(readSchemaId(pending, 0), pending.fromOffset());
    return stall != null ? stall : reader.findStall();
  }

  @Override
  public void close() {
    pending = null;
    resolver.cancelRequests(onResolved);
    reader.close();
  }

  private void notifyIfPending(Runnable onAvailable) {
    if (pending != null) {
      onAvailable.run();
    }
  }

  /** Returns the record count if {@code schemas} has all ids of {@code batch}. */
  private static int findUnresolvedRecord(RecordBatch batch, WriterSchemas schemas) {
    for (int index = 0; index < batch.recordCount(); index++) {
      if (RegistryPrefix.hasSchemaId(
              batch.valueArrays()[index], batch.valueStarts()[index], batch.valueLengths()[index])
          && !schemas.hasSchema(readSchemaId(batch, index))) {
        return index;
      }
    }
    return batch.recordCount();
  }

  private static int readSchemaId(RecordBatch batch, int index) {
    return RegistryPrefix.readSchemaId(batch.valueArrays()[index], batch.valueStarts()[index]);
  }
}
