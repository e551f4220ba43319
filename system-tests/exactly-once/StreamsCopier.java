import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;

/**
 * Writes to topic "output" each key of topic "input" with the number of its earlier records, which
 * is also their value. Arguments: bootstrap servers, region and directory.
 */
public final class StreamsCopier {
  private static final class Counter extends ContextualFixedKeyProcessor<String, String, String> {
    private long processedCount;

    @Override
    public void process(FixedKeyRecord<String, String> record) {
      KeyValueStore<String, Long> store = context().getStateStore("counts");
      long count = store.get(record.key()) instanceof Long stored ? stored : 0;
      store.put(record.key(), count + 1);
      context().forward(record.withValue(Long.toString(count)));
      if (++processedCount > 200) {
        System.out.println("copied");
      }
    }
  }

  public static void main(String[] arguments) {
    StreamsBuilder builder = new StreamsBuilder();
    builder.addStateStore(
        Stores.keyValueStoreBuilder(
            Stores.persistentKeyValueStore("counts"), Serdes.String(), Serdes.Long()));
    builder.stream("input", Consumed.with(Serdes.String(), Serdes.String()))
        .processValues(Counter::new, "counts")
        .to("output", Produced.with(Serdes.String(), Serdes.String()));
    Map<String, String> settings =
        Map.of(
            "application.id",
            "copier",
            "bootstrap.servers",
            arguments[0],
            "state.dir",
            arguments[2] + "/state-" + arguments[1],
            "processing.guarantee",
            "exactly_once_v2");
    new KafkaStreams(builder.build(), new StreamsConfig(settings)).start();
  }
}
