package io.stretchlog.kafka.api;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The client library that a connection has named in an ApiVersions request. Only the connection's
 * loop changes it. The core loop reads it for the requests that are relayed after that.
 */
public final class ClientSoftware implements Connection.Attachment {
  /** The libraries that brokers tell apart. */
  public enum Library {
    /** Apache Kafka's own client, which sends its name since 2.4. */
    JAVA,
    /** Also the confluent-kafka bindings, and those whose version includes that of librdkafka. */
    LIBRDKAFKA,
    OTHER
  }

  /** A binding prefixes its own version, as in {@code 1.7.0-rdkafka-2.0.2}. */
  private static final Pattern VERSION_PATTERN =
      Pattern.compile("(.{0,100}rdkafka-)?v?(\\d{1,4})\\.(\\d{1,4})");

  private static final String PLATFORMATIC_NAME = "platformatic-kafka";

  /** The libraries of {@link Library#OTHER} that are known not to use librdkafka. */
  private static final Set<String> INDEPENDENT_LIBRARY_NAMES =
      Set.of("kafka-python", "kgo", PLATFORMATIC_NAME, "sarama");

  private static final short FLEXIBLE_HEADER_VERSION = 2;
  private static final int MAX_NAME_LENGTH = 64;

  private Library library = Library.OTHER;
  private String name = "";
  private String version = "";
  private int majorVersion;
  private int minorVersion;
  private int firstCorrelationId = -1;
  private int requestVersion = -1;
  private long handshakeNanos;

  public static ClientSoftware of(Connection connection) {
    return connection.getAttachment(ClientSoftware.class, ClientSoftware::new);
  }

  public static boolean isJavaClient(Connection connection) {
    return of(connection).library == Library.JAVA;
  }

  /**
   * Returns whether {@code request} comes from a library other than Java and librdkafka, in a
   * version without tagged fields (before Kafka 2.4 for Metadata). All requests of KafkaJS do.
   */
  public static boolean isLegacyRequest(KafkaRequest request) {
    return request.getHeader().headerVersion() < FLEXIBLE_HEADER_VERSION
        && of(request.getConnection()).library == Library.OTHER;
  }

  /** The last call counts: the ApiVersions request that precedes SASL has no name. */
  public void setIdentity(String name, String version) {
    // A name can be as long as a request, so only a prefix is retained.
    this.name = name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH));
    this.version = version.substring(0, Math.min(version.length(), MAX_NAME_LENGTH));
    if (name.equals("apache-kafka-java")) {
      library = Library.JAVA;
    } else if (name.equals("librdkafka") || name.startsWith("confluent-kafka-")) {
      library = Library.LIBRDKAFKA;
    }
    Matcher matcher = VERSION_PATTERN.matcher(version);
    if (matcher.lookingAt()) {
      if (matcher.group(1) != null) {
        library = Library.LIBRDKAFKA;
      }
      majorVersion = Integer.parseInt(matcher.group(2));
      minorVersion = Integer.parseInt(matcher.group(3));
    }
  }

  /** Records the correlation id of an ApiVersions request, with which a connection starts. */
  public void recordCorrelationId(int correlationId) {
    if (firstCorrelationId < 0) {
      firstCorrelationId = correlationId;
    }
  }

  /** Records the version of an ApiVersions request. The last call counts. */
  public void recordRequestVersion(int version) {
    requestVersion = version;
  }

  /** Records when an ApiVersions request was answered. The last call counts. */
  public void recordHandshake(long nowNanos) {
    handshakeNanos = nowNanos;
  }

  /**
   * Returns whether all further requests of the connection were sent after {@code timeNanos}. Java
   * and librdkafka send nothing until they have read the response to ApiVersions.
   */
  public boolean hasHandshakeAfter(long timeNanos) {
    return library != Library.OTHER && handshakeNanos - timeNanos > 0;
  }

  /**
   * Returns false only if the client is known to be another library. An application can give
   * librdkafka any name and version. Before 1.4 it sends neither, in version 0 of ApiVersions.
   */
  public boolean mayBeLibrdkafka() {
    if (library != Library.OTHER) {
      return library == Library.LIBRDKAFKA;
    }
    return name.isEmpty() ? requestVersion == 0 : !INDEPENDENT_LIBRARY_NAMES.contains(name);
  }

  /** As {@link #mayBeLibrdkafka}, without the nameless clients, which include kafka-python. */
  public boolean mayBeNamedLibrdkafka() {
    return !name.isEmpty() && mayBeLibrdkafka();
  }

  /**
   * Returns whether this connection replaces an earlier one of librdkafka, which numbers the
   * requests to a broker or to its group's coordinator from 1, across connections.
   */
  public boolean isLibrdkafkaReconnection() {
    return mayBeNamedLibrdkafka() && firstCorrelationId > 1;
  }

  /** Platformatic's client sends ApiVersions only on its bootstrap connection. */
  public boolean mayBePlatformatic() {
    return name.isEmpty() || name.equals(PLATFORMATIC_NAME);
  }

  /** Returns whether {@code describe_topics} crashes at a replica that is not a listed broker. */
  public boolean needsReplicaAddresses() {
    return name.equals("confluent-kafka-python") && version.startsWith("2.3.");
  }

  /**
   * Returns whether a member of the classic protocol is known to rejoin only while its application
   * polls. librdkafka needs a rebalance callback for that, which its Python binding always sets.
   */
  public boolean rebalancesInPoll() {
    return library == Library.JAVA || name.equals("confluent-kafka-python");
  }

  public Library getLibrary() {
    return library;
  }

  public boolean isOlderThan(int major, int minor) {
    return majorVersion < major || (majorVersion == major && minorVersion < minor);
  }

  /** Returns whether the client drops its requests in flight to a broker that Metadata omits. */
  public boolean disconnectsFromUnlistedBrokers() {
    return library == Library.LIBRDKAFKA && !isOlderThan(2, 10);
  }

  /** Returns whether the client sends a partition's next batch before it has the last result. */
  public boolean pipelinesBatches() {
    return library != Library.OTHER;
  }

  /**
   * Returns whether the client may give a failed batch's sequence to other records, as KafkaJS and
   * Platformatic's client do.
   */
  public boolean mayReuseSequences() {
    return library == Library.OTHER;
  }

  /** Returns whether NOT_LEADER_OR_FOLLOWER is known to cause a Metadata request at once. */
  public boolean refreshesMetadataOnError() {
    return library != Library.OTHER;
  }
}
