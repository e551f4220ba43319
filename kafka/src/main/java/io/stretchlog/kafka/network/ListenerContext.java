package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.loop.ClusterState;
import io.stretchlog.kafka.loop.CoreLink;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.transport.EventLoop;
import java.net.InetAddress;
import java.util.function.Function;

/**
 * What all connections of one loop share.
 *
 * @param regionLocator maps a client's address to its region
 */
public record ListenerContext(
    CoreLink link,
    ClusterState cluster,
    ApiRegistry registry,
    ListenerLimits limits,
    RequestBudget requestBudget,
    MemoryBudget responseBudget,
    ClientSecurity security,
    ProducerAnnouncer producerAnnouncer,
    Function<InetAddress, String> regionLocator) {
  EventLoop loop() {
    return link.getClientLoop();
  }
}
