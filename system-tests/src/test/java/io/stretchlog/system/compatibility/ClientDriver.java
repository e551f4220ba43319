package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientProcess.buildJavaCommand;

import java.util.List;
import java.util.stream.Stream;

/**
 * A program in {@code clients/} that uses one client library with default settings. Its arguments
 * are a command, the bootstrap servers and a topic.
 *
 * <ul>
 *   <li>{@code produce [setting=value...]} sends each input line {@code key:value}, and exits with
 *       0 once all are acknowledged.
 *   <li>{@code consume [setting=value...]} joins the group named like the topic, and prints values
 *       until its input ends.
 *   <li>{@code seek OFFSET} prints the value at that offset of partition 0.
 *   <li>{@code transact ID} uses that transactional id. For each input line, it aborts the value
 *       {@code aborted}, commits the line and prints it. kcat only commits all lines at the end.
 * </ul>
 */
enum ClientDriver {
  JAVA_3_9(buildJavaCommand("java-3.9", "JavaClient")),
  JAVA_4(buildJavaCommand("streams", "JavaClient")),
  JAVA_4_CONSUMER_PROTOCOL(JAVA_4.program, "group.protocol=consumer"),
  JAVA_4_STATIC_COOPERATIVE(
      JAVA_4.program,
      "group.instance.id={region}",
      "partition.assignment.strategy=org.apache.kafka.clients.consumer.CooperativeStickyAssignor"),
  KCAT_2_0(List.of("clients/kcat_client.sh", "/usr/bin/kcat")),
  KCAT_2_13(List.of("clients/kcat_client.sh", getToolPath("kcat"))),
  KCAT_2_13_CONSUMER_PROTOCOL(KCAT_2_13.program, "group.protocol=consumer"),
  // Debian's packages are installed for Debian's interpreter, which may not be first on the PATH.
  CONFLUENT_KAFKA(List.of("/usr/bin/python3", "clients/confluent_client.py")),
  CONFLUENT_KAFKA_COOPERATIVE(
      CONFLUENT_KAFKA.program, "partition.assignment.strategy=cooperative-sticky"),
  KAFKA_PYTHON(List.of("/usr/bin/python3", "clients/kafka_python_client.py")),
  CONFLUENT_KAFKA_2_14(List.of(getPythonPath("python"), "clients/confluent_client.py")),
  KAFKA_PYTHON_2_3(List.of(getPythonPath("python"), "clients/kafka_python_client.py")),
  AIOKAFKA(List.of(getPythonPath("aiokafka"), "clients/aiokafka_client.py")),
  KAFKAJS(List.of(getToolPath("node"), "clients/kafkajs_client.js")),
  PLATFORMATIC(List.of(getToolPath("node"), "clients/platformatic_client.js")),
  SARAMA(List.of(ClientProcess.INSTALL_DIRECTORY.resolve("sarama_client").toString())),
  FRANZ_GO_MODEL(buildJavaCommand("streams", "GoProducerModel", "franz-go")),
  KAFKA_GO_MODEL(buildJavaCommand("streams", "GoProducerModel", "kafka-go"));

  /** One driver of each library and version that has transactions. */
  static final List<ClientDriver> TRANSACTIONAL_DRIVERS =
      List.of(
          JAVA_3_9,
          JAVA_4,
          KCAT_2_13,
          CONFLUENT_KAFKA,
          CONFLUENT_KAFKA_2_14,
          KAFKA_PYTHON_2_3,
          AIOKAFKA,
          KAFKAJS,
          PLATFORMATIC);

  private final List<String> program;
  private final List<String> consumerSettings;

  ClientDriver(List<String> program, String... consumerSettings) {
    this.program = program;
    this.consumerSettings = List.of(consumerSettings);
  }

  private static String getToolPath(String name) {
    return ClientProcess.INSTALL_DIRECTORY.resolve("tools/bin").resolve(name).toString();
  }

  private static String getPythonPath(String environmentName) {
    return ClientProcess.INSTALL_DIRECTORY.resolve(environmentName + "/bin/python").toString();
  }

  /** Returns whether this is only a wire-level model of a library's producer. */
  boolean isModel() {
    return this == FRANZ_GO_MODEL || this == KAFKA_GO_MODEL;
  }

  List<String> buildCommand(String... arguments) {
    return Stream.concat(program.stream(), Stream.of(arguments)).toList();
  }

  /** The transactional id is this driver's name. */
  List<String> buildTransactionCommand(String bootstrapServers, String topic) {
    String[] arguments = {"transact", bootstrapServers, topic, name()};
    return switch (this) {
      case JAVA_3_9 -> buildJavaCommand("java-3.9", "clients/TransactionalClient.java", arguments);
      case JAVA_4 -> buildJavaCommand("streams", "clients/TransactionalClient.java", arguments);
      default -> buildCommand(arguments);
    };
  }

  List<String> buildConsumerCommand(String bootstrapServers, String topic, String region) {
    return Stream.concat(
            buildCommand("consume", bootstrapServers, topic).stream(),
            consumerSettings.stream().map(setting -> setting.replace("{region}", region)))
        .toList();
  }
}
