import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Copies topic "input" to topic "output" with the exactly-once sink. Arguments: bootstrap servers,
 * region, directory and an optional checkpoint to restore.
 */
public final class FlinkCopier {
  private static final class LineSchema implements KafkaRecordDeserializationSchema<String> {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<String> output) {
      output.collect(
          new String(record.key(), StandardCharsets.UTF_8)
              + " "
              + new String(record.value(), StandardCharsets.UTF_8));
    }

    @Override
    public TypeInformation<String> getProducedType() {
      return Types.STRING;
    }
  }

  /** Once the trigger file exists, blocks its task between a checkpoint and its commit. */
  private static final class CommitBlocker
      implements MapFunction<String, String>, CheckpointedFunction {
    private final String triggerPath;
    private boolean isBlocking;

    CommitBlocker(String triggerPath) {
      this.triggerPath = triggerPath;
    }

    @Override
    public String map(String line) throws InterruptedException {
      if (isBlocking) {
        Thread.sleep(Long.MAX_VALUE);
      }
      return line;
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) {
      isBlocking = Files.exists(Path.of(triggerPath));
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}
  }

  public static void main(String[] arguments) throws Exception {
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "parallelism.default", "2",
                "rest.bind-address", "127.0.0.1",
                "execution.checkpointing.interval", "2 s",
                "execution.checkpointing.dir",
                    "file://" + arguments[2] + "/checkpoints-" + arguments[1],
                "execution.checkpointing.externalized-checkpoint-retention",
                    "RETAIN_ON_CANCELLATION"));
    if (arguments.length > 3) {
      configuration.setString("execution.state-recovery.path", "file://" + arguments[3]);
    }
    var environment = StreamExecutionEnvironment.getExecutionEnvironment(configuration);
    KafkaSource<String> source =
        KafkaSource.<String>builder()
            .setBootstrapServers(arguments[0])
            .setTopics("input")
            .setGroupId("copier")
            .setDeserializer(new LineSchema())
            .build();
    KafkaSink<String> sink =
        KafkaSink.<String>builder()
            .setBootstrapServers(arguments[0])
            .setRecordSerializer(
                KafkaRecordSerializationSchema.builder()
                    .setTopic("output")
                    .setValueSerializationSchema(new SimpleStringSchema())
                    .build())
            .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
            .setTransactionalIdPrefix("copier")
            .build();
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), "input")
        .uid("input")
        .map(new CommitBlocker(arguments[2] + "/block-" + arguments[1]))
        .sinkTo(sink)
        .uid("output");
    environment.execute();
  }
}
