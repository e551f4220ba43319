package io.stretchlog.kafka.api;

/** The client library that a connection's first ApiVersions request named. */
public record ClientSoftware(String name) implements Connection.Attachment {
  /** Returns whether the client is Apache Kafka's Java client, which sends its name since 2.4. */
  public static boolean isJavaClient(Connection connection) {
    return connection
        .getAttachment(ClientSoftware.class, () -> new ClientSoftware(""))
        .name()
        .equals("apache-kafka-java");
  }
}
