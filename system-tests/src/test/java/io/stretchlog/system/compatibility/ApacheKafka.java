package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientProcess.TIMEOUT;
import static io.stretchlog.system.compatibility.ClientProcess.buildJavaCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One Apache Kafka broker, with a plaintext listener and one for SCRAM-SHA-512. */
record ApacheKafka(ClientProcess process, InetSocketAddress address, InetSocketAddress saslAddress)
    implements AutoCloseable {
  /** Returns when the broker serves clients. {@code extraSettings} are lines of properties. */
  static ApacheKafka start(Path directory, InetAddress host, String extraSettings)
      throws Exception {
    int port;
    int saslPort;
    int controllerPort;
    try (var first = new ServerSocket(0, 1, host);
        var second = new ServerSocket(0, 1, host);
        var third = new ServerSocket(0, 1, host)) {
      port = first.getLocalPort();
      saslPort = second.getLocalPort();
      controllerPort = third.getLocalPort();
    }
    String settings =
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%s:%d,CONTROLLER://%1$s:%d,SASL_PLAINTEXT://%1$s:%d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@%1$s:%3$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT
        sasl.enabled.mechanisms=SCRAM-SHA-512
        listener.name.sasl_plaintext.scram-sha-512.sasl.jaas.config=\
        org.apache.kafka.common.security.scram.ScramLoginModule required;
        log.dirs=%s
        log.retention.ms=604800000
        log.initial.task.delay.ms=3600000
        log.cleaner.dedupe.buffer.size=8388608
        broker.session.timeout.ms=120000
        offsets.topic.replication.factor=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        offsets.topic.num.partitions=1
        group.initial.rebalance.delay.ms=0
        """
            .formatted(
                host.getHostAddress(), port, controllerPort, saslPort, directory.resolve("kafka"));
    String settingsFile =
        Files.writeString(directory.resolve("kafka.properties"), settings + extraSettings)
            .toString();
    List<String> format =
        buildJavaCommand(
            "kafka",
            "kafka.tools.StorageTool",
            "format",
            "-t",
            "ZGlmZmVyZW50aWFsLTAwMQ",
            "-c",
            settingsFile);
    try (ClientProcess formatter = new ClientProcess(directory, format)) {
      formatter.awaitSuccess();
    }
    var process =
        new ClientProcess(directory, buildJavaCommand("kafka", "kafka.Kafka", settingsFile));
    var address = new InetSocketAddress(host, port);
    try (var client = new WireClient(address, null)) {
      await()
          .atMost(TIMEOUT)
          .failFast(() -> assertThat(process.isAlive()).as(process::toString).isTrue())
          .ignoreExceptions()
          .until(() -> !client.exchange("METADATA", 12, "{}").path("brokers").isEmpty());
    } catch (Throwable e) {
      process.close();
      throw e;
    }
    return new ApacheKafka(process, address, new InetSocketAddress(host, saslPort));
  }

  @Override
  public void close() {
    process.close();
  }
}
