package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.transport.EventLoop;
import java.net.InetAddress;
import java.util.function.Function;

/**
 * What all connections of one listener share.
 *
 * @param regionLocator maps a client's address to its region
 */
public record ListenerContext(
    EventLoop loop,
    ApiRegistry registry,
    ListenerLimits limits,
    MemoryBudget requestBudget,
    MemoryBudget responseBudget,
    CongestionMonitor congestion,
    ClientSecurity security,
    OtherGateways otherGateways,
    Function<InetAddress, String> regionLocator) {}
