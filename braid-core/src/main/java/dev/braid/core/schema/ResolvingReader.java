package dev.braid.core.schema;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.record.RegistryPrefix;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes on each record together with its schema, and withholds it until that is resolved. */
final class ResolvingReader implements RecordReader {
  /** The first {@code recordCount} records of a batch, and their schemas. */
  private record ReadableRange(int recordCount, WriterSchemas schemas) {}

  private final RecordReader reader;
  private final SchemaResolver resolver;

  /** Null if the job has read all records of this reader before. */
  private final @Nullable SchemaIdChecks idChecks;

  /** Unique to this reader, although several may share {@code onAvailable}. */
  private final Runnable onResolved;

  /** The rest of the last batch, which starts with a record that has a schema id. */
  private @Nullable RecordBatch pending;

  // The records before checkedEndOffset existed before the start of check number firstCheck.
  private long checkedEndOffset;
  private long firstCheck;

  private boolean isClosed;

  ResolvingReader(
      RecordReader reader,
      SchemaResolver resolver,
      @Nullable SchemaIdChecks idChecks,
      Runnable onAvailable) {
    this.idChecks = idChecks;
    this.reader = reader;
    this.resolver = resolver;
    this.onResolved = () -> notifyIfOpen(onAvailable);
  }

  @Override
  public @Nullable RecordBatch pollBatch() {
    if (idChecks != null) {
      idChecks.checkPassedRecords(onResolved);
    }
    RecordBatch batch = pending != null ? pending : reader.pollBatch();
    if (batch == null) {
      return null;
    }
    if (idChecks != null && batch.toOffset() > checkedEndOffset) {
      startCheckedRange(idChecks, batch);
    }
    ReadableRange range = findReadableRange(batch);
    if (idChecks != null) {
      recordLastValues(idChecks, batch, range);
    }
    if (range.recordCount() == batch.recordCount()) {
      pending = null;
      return batch.withSchemas(range.schemas());
    }
    long offset = batch.offsets()[range.recordCount()];
    if (offset == batch.fromOffset()) {
      pending = batch;
      return null;
    }
    pending = batch.selectRange(offset, batch.toOffset());
    return batch.selectRange(batch.fromOffset(), offset).withSchemas(range.schemas());
  }

  @Override
  public boolean isAtUnreadRecord(long sinceNanos) {
    return pending != null && resolver.isUnstoredSince(readSchemaId(pending, 0), sinceNanos);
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
  public BatchChecksum getFetchedChecksum() {
    return reader.getFetchedChecksum();
  }

  @Override
  public BatchChecksum getFirstChecksum() {
    return reader.getFirstChecksum();
  }

  @Override
  public @Nullable InputStall findStall() {
    InputStall stall =
        pending == null ? null : resolver.findStall(readSchemaId(pending, 0), pending.fromOffset());
    if (stall == null && pending != null && idChecks != null) {
      stall = idChecks.findStall(readSchemaId(pending, 0), firstCheck, pending.fromOffset());
    }
    return stall != null ? stall : reader.findStall();
  }

  @Override
  public void close() {
    isClosed = true;
    pending = null;
    resolver.cancelRequests(onResolved);
    reader.close();
  }

  private void notifyIfOpen(Runnable onAvailable) {
    if (!isClosed) {
      onAvailable.run();
    }
  }

  /** One check of each id covers a whole backlog. */
  private void startCheckedRange(SchemaIdChecks checks, RecordBatch batch) {
    Runnable extendRange =
        () -> checkedEndOffset = Math.max(checkedEndOffset, reader.getKnownEndOffset());
    checkedEndOffset = batch.toOffset();
    extendRange.run();
    firstCheck = checks.subscribeToNextCheck(onResolved, extendRange);
    checks.prefetchChecks(firstCheck);
  }

  /** Requests what the first record after the range waits for. */
  private ReadableRange findReadableRange(RecordBatch batch) {
    WriterSchemas schemas = WriterSchemas.NONE;
    long schemaBytes = 0;
    boolean hasConflict = false;
    for (int index = 0; index < batch.recordCount(); index++) {
      if (!RegistryPrefix.hasSchemaId(
          batch.valueArrays()[index], batch.valueStarts()[index], batch.valueLengths()[index])) {
        continue;
      }
      int id = readSchemaId(batch, index);
      if (!schemas.hasSchema(id)) {
        WriterSchema schema = schemaBytes > resolver.getBatchLimitBytes() ? null : pollSchema(id);
        if (schema == null) {
          return new ReadableRange(index, schemas);
        }
        schemas = schemas.withSchema(id, schema);
        schemaBytes += schema.getMemoryBytes();
        hasConflict |= idChecks != null && idChecks.findConflict(id) != null;
      }
      if (hasConflict && !checkSchemaId(Objects.requireNonNull(idChecks), batch, index)) {
        return new ReadableRange(index, schemas);
      }
    }
    return new ReadableRange(batch.recordCount(), schemas);
  }

  private void recordLastValues(SchemaIdChecks checks, RecordBatch batch, ReadableRange range) {
    IntSet recordedIds = new IntOpenHashSet();
    for (int index = range.recordCount() - 1;
        index >= 0 && recordedIds.size() < range.schemas().size();
        index--) {
      byte[] bytes = batch.valueArrays()[index];
      int start = batch.valueStarts()[index];
      int length = batch.valueLengths()[index];
      if (RegistryPrefix.hasSchemaId(bytes, start, length)
          && recordedIds.add(readSchemaId(batch, index))
          && checks.isUnanswered(readSchemaId(batch, index), firstCheck)) {
        checks.recordValue(
            readSchemaId(batch, index),
            firstCheck,
            onResolved,
            batch.offsets()[index],
            bytes,
            start + RegistryPrefix.LENGTH,
            start + length);
      }
    }
  }

  private @Nullable WriterSchema pollSchema(int id) {
    WriterSchema schema = resolver.findSchema(id);
    if (schema == null) {
      resolver.requestSchema(id, onResolved);
    }
    if (idChecks == null || !(schema instanceof WriterSchema.Parsed parsed)) {
      return schema;
    }
    return idChecks.pollCheck(id, parsed, firstCheck, onResolved) ? schema : null;
  }

  /**
   * Returns false if the record may have been written with the registry's other schema, or throws
   * if it is also the next one. Any other record is from before the id's reuse.
   */
  private boolean checkSchemaId(SchemaIdChecks checks, RecordBatch batch, int index) {
    int id = readSchemaId(batch, index);
    WriterSchema.Parsed conflict = checks.findConflict(id);
    int start = batch.valueStarts()[index];
    if (conflict == null
        || !conflict.isValidValue(
            batch.valueArrays()[index],
            start + RegistryPrefix.LENGTH,
            start + batch.valueLengths()[index])) {
      return true;
    }
    long offset = batch.offsets()[index];
    if (offset == batch.fromOffset()) {
      pending = batch;
      throw new PermanentFailureException(
          checks.describeConflict(id, offset),
          Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, offset, batch.toOffset()));
    }
    return false;
  }

  private static int readSchemaId(RecordBatch batch, int index) {
    return RegistryPrefix.readSchemaId(batch.valueArrays()[index], batch.valueStarts()[index]);
  }
}
