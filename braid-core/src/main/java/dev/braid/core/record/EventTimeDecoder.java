package dev.braid.core.record;

import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.state.Horizon;

/** Decodes only the event time of a record. An instance is not thread-safe. */
public final class EventTimeDecoder {
  private final RecordDecoder decoder;
  private final ExpressionProgram program;
  private final Value time;

  public EventTimeDecoder(JobPlan plan, WindowPlan window, InputRules rules) {
    decoder = new RecordDecoder(plan, rules);
    program = new ExpressionProgram(decoder);
    time = program.addStoredValue(window.time()).value;
  }

  /** See {@link RecordEvaluator#setSchemas}. */
  public void setSchemas(WriterSchemas schemas) {
    decoder.setSchemas(schemas);
  }

  /** Returns the record's time, or {@link Horizon#NO_TIME} if it has no valid one. */
  public long decodeTime(byte[] value, int offset, int length) {
    long timeMillis = evaluateTime(value, offset, length);
    // The columns would otherwise retain the record's whole fetch response.
    decoder.clearValues();
    program.clearComputedValues();
    return timeMillis;
  }

  private long evaluateTime(byte[] value, int offset, int length) {
    if (decoder.decodeRecord(value, offset, length) != null) {
      return Horizon.NO_TIME;
    }
    program.evaluateExpressions();
    return time.isNull || !WindowKey.isValidTime(time.number) ? Horizon.NO_TIME : time.number;
  }
}
