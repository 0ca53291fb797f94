package dev.braid.peers.flink;

import dev.braid.peers.common.JobEvent;
import dev.braid.peers.common.JobSettings;
import dev.braid.peers.common.ResultRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetIdentifier;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacetProvider;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.KafkaSinkBuilder;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.KafkaSourceBuilder;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Two chains: the source with the partial aggregation, and the keyed state with the sink. */
final class DataStreamJob {
  private static final TypeInformation<byte[]> BYTES =
      PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;

  private DataStreamJob() {}

  static void defineJob(StreamExecutionEnvironment environment, JobSettings settings) {
    environment
        .fromSource(createSource(settings), WatermarkStrategy.noWatermarks(), "events")
        .transform("partial", Types.TUPLE(Types.LONG, BYTES), new PartialOperator(settings))
        .keyBy(batch -> batch.f0, Types.LONG)
        // With object reuse, a chain never serializes or copies this type.
        .transform("final", Types.GENERIC(ResultRecord.class), new FinalOperator(settings))
        .sinkTo(createSink(settings));
  }

  private static KafkaSource<byte[]> createSource(JobSettings settings) {
    KafkaSourceBuilder<byte[]> builder =
        KafkaSource.<byte[]>builder()
            .setBootstrapServers(settings.kafka())
            .setTopics(settings.inputTopic())
            .setStartingOffsets(OffsetsInitializer.earliest())
            .setDeserializer(new ValueDeserializer(settings));
    settings.selectProperties("job.consumer.").forEach(builder::setProperty);
    if (Boolean.parseBoolean(settings.getProperty("job.bounded"))) {
      builder.setBounded(OffsetsInitializer.latest());
    }
    return builder.build();
  }

  private static KafkaSink<ResultRecord> createSink(JobSettings settings) {
    KafkaSinkBuilder<ResultRecord> builder =
        KafkaSink.<ResultRecord>builder()
            .setBootstrapServers(settings.kafka())
            .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
            .setTransactionalIdPrefix(settings.name())
            .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
            .setRecordSerializer(new ResultSerializer(settings));
    settings.selectProperties("job.producer.").forEach(builder::setProperty);
    return builder.build();
  }

  /** Passes each value on, and reports the partitions that this subtask reads. */
  private static final class ValueDeserializer implements KafkaRecordDeserializationSchema<byte[]> {
    private final JobSettings settings;
    private final BitSet reportedPartitions = new BitSet();

    ValueDeserializer(JobSettings settings) {
      this.settings = settings;
    }

    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<byte[]> output) {
      if (!reportedPartitions.get(record.partition())) {
        reportedPartitions.set(record.partition());
        JobEvent.printEvent(settings, JobEvent.SOURCE_PREFIX + record.partition());
      }
      output.collect(record.value());
    }

    @Override
    public TypeInformation<byte[]> getProducedType() {
      return BYTES;
    }
  }

  /** Pooled transactional ids need the serializer to name its topics. */
  private record ResultSerializer(JobSettings settings)
      implements KafkaRecordSerializationSchema<ResultRecord>, KafkaDatasetFacetProvider {
    @Override
    public ProducerRecord<byte[], byte[]> serialize(
        ResultRecord result, KafkaSinkContext context, Long timestamp) {
      return new ProducerRecord<>(result.topic(), result.partition(), result.key(), result.value());
    }

    @Override
    public Optional<KafkaDatasetFacet> getKafkaDatasetFacet() {
      return Optional.of(
          new DefaultKafkaDatasetFacet(
              DefaultKafkaDatasetIdentifier.ofTopics(
                  List.of(settings.sellerTopic(), settings.itemTopic()))));
    }
  }
}
