package dev.braid.peers.streams;

import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.ProcessorRecordContext;
import org.jspecify.annotations.Nullable;

/** A processor whose buffer is flushed into the transaction that commits the buffered input. */
@SuppressWarnings("NullAway.Init") // Kafka Streams calls init first.
abstract class BufferingProcessor<I, K, V> implements Processor<I, byte[], K, V> {
  private final String hookName;
  private InternalProcessorContext<K, V> context;

  /** Of the last buffered record, or null if nothing was buffered since the last commit. */
  private @Nullable ProcessorRecordContext lastRecordContext;

  BufferingProcessor(String hookName) {
    this.hookName = hookName;
  }

  /** Replaces the buffer by an empty one, because an aborted transaction's input is read again. */
  abstract void openBuffer(ProcessorContext<K, V> context);

  abstract void addValue(byte[] value);

  abstract void flushBuffer();

  @Override
  public final void init(ProcessorContext<K, V> publicContext) {
    context = (InternalProcessorContext<K, V>) publicContext;
    lastRecordContext = null;
    ProcessorNode<?, ?, ?, ?> node = context.currentNode();
    context.<CommitHook>getStateStore(hookName).setAction(() -> flushBeforeCommit(node));
    openBuffer(context);
  }

  @Override
  public final void process(Record<I, byte[]> record) {
    lastRecordContext = context.recordContext();
    addValue(record.value());
  }

  @Override
  public final void close() {
    lastRecordContext = null;
  }

  final void forwardRecord(K key, V value) {
    context.forward(new Record<>(key, value, context.recordContext().timestamp()));
  }

  /** Stores and sinks expect a current node and record, which a commit does not have. */
  private void flushBeforeCommit(ProcessorNode<?, ?, ?, ?> node) {
    if (lastRecordContext == null) {
      return;
    }
    ProcessorNode<?, ?, ?, ?> outerNode = context.currentNode();
    ProcessorRecordContext outerRecordContext = context.recordContext();
    context.setCurrentNode(node);
    context.setRecordContext(lastRecordContext);
    lastRecordContext = null;
    try {
      flushBuffer();
    } finally {
      context.setCurrentNode(outerNode);
      context.setRecordContext(outerRecordContext);
    }
  }
}
