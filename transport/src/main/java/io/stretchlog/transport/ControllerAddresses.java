package io.stretchlog.transport;

import java.util.List;

/**
 * The controllers' addresses as one node knows them. They separate a cluster from its restored
 * copy, which has the same cluster id, certificates and metadata: two nodes have a session only if
 * each knows an address that the other trusts. See journal/bugs/restore-drill-joins-original.md.
 *
 * @param trusted addresses that belong to this node's cluster; if empty, any peer is accepted
 * @param registered the addresses in the current metadata, which may be those of an original
 */
public record ControllerAddresses(List<PeerAddress> trusted, List<PeerAddress> registered) {
  public static final ControllerAddresses NONE = new ControllerAddresses(List.of(), List.of());
}
