package io.stretchlog.transport;

import org.jspecify.annotations.Nullable;

/** The protocols multiplexed on a session. Ids are part of the wire format: never reuse one. */
public enum Service {
  /** Raft messages and proposal forwarding. */
  REPLICATION(1),
  /** Reads forwarded to another replica of a partition. */
  PARTITION_READ(2),
  /** Copies of segment ranges. */
  BACKFILL(3),
  /** The metadata subscription of a broker. */
  METADATA(4),
  /** Requests to a controller. */
  CONTROLLER(5),
  /** Requests from a controller to a broker. */
  BROKER_AGENT(6),
  /** Consumer group requests forwarded to the coordinator. */
  GROUP_FORWARDING(7),
  /** Comparison of disk positions between peers. */
  DISK_CHECK(9),
  /** Kafka requests forwarded to another broker. */
  REQUEST_FORWARDING(10),
  /** Sessions dialed ahead of a gateway change. Carries no messages. */
  STANDBY_GATEWAY(11),
  /** Sessions whose liveness decides what clients are told. Carries no messages. */
  CLIENT_ROUTING(12),
  /** Queries for a producer's unfinished writes at its previous gateway. */
  GATEWAY_CHANGE(13),
  /** Requests and grants of leases, as control messages. From feature level 2. */
  LEASE(14),
  /** The parts of messages that {@link Transport#sendInChunks} sends. */
  CHUNKS(20),
  /** Queries of the controller leader for lag and load. From feature level 2. */
  INSPECTION(24),
  /** The keys of a gateway's producers without idempotence. From feature level 2. */
  PRODUCER_PINS(28),
  /** Round trips through the live channel and both core loops. From feature level 1. */
  HEALTH_PROBE(30);

  private static final @Nullable Service[] BY_ID = new Service[256];

  static {
    for (Service service : values()) {
      BY_ID[service.id] = service;
    }
  }

  private final int id;

  Service(int id) {
    this.id = id;
  }

  /** Returns the wire id, from 1 to 255. */
  public int getId() {
    return id;
  }

  /** Returns the service with the wire id {@code id}, or null if it is unknown. */
  public static @Nullable Service findById(int id) {
    return id >= 0 && id < BY_ID.length ? BY_ID[id] : null;
  }
}
