import java.io.IOException;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.CloseOptions.GroupMembershipOperation;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;

/**
 * Counts the records of topic "scans" per key into topic "counts", with default settings, until its
 * input ends. Arguments: bootstrap servers, state directory and an optional cache size.
 */
public final class KeyCounter {
  public static void main(String[] arguments) throws IOException {
    StreamsBuilder builder = new StreamsBuilder();
    builder.stream("scans", Consumed.with(Serdes.String(), Serdes.String()))
        .peek((key, value) -> System.out.println(System.currentTimeMillis() + " processed " + key))
        .groupByKey()
        .count(Materialized.as("store"))
        .toStream()
        .peek((key, count) -> System.out.println(System.currentTimeMillis() + " flushed " + key + " " + count))
        .mapValues(count -> count.toString())
        .to("counts", Produced.with(Serdes.String(), Serdes.String()));
    StreamsConfig config =
        new StreamsConfig(
            Map.of(
                "application.id", "counter",
                "bootstrap.servers", arguments[0],
                "state.dir", arguments[1],
                "statestore.cache.max.bytes", arguments.length > 2 ? arguments[2] : "10485760"));
    try (KafkaStreams streams = new KafkaStreams(builder.build(), config)) {
      streams.setStateListener((state, _) -> System.out.println(System.currentTimeMillis() + " state " + state));
      streams.start();
      System.in.readAllBytes();
      streams.close(CloseOptions.groupMembershipOperation(GroupMembershipOperation.LEAVE_GROUP));
    }
  }
}
