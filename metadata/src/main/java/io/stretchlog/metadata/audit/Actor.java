package io.stretchlog.metadata.audit;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.NodeInfo;

/**
 * Who has requested a change.
 *
 * @param address the requester's IP address; empty for the cluster's own nodes
 */
public record Actor(String principal, String address) {
  /** The controller leader, for its own decisions and observations. */
  public static final Actor CONTROLLER = new Actor("controller", "");

  public static Actor ofNode(NodeInfo node) {
    return new Actor("node:" + node.nodeId(), "");
  }

  public static Actor decode(Wire.Actor actor) {
    return new Actor(actor.getPrincipal(), actor.getAddress());
  }

  public Wire.Actor encode() {
    return Wire.Actor.newBuilder()
        .setPrincipal(AuditEvents.truncate(principal, AuditEvents.MAX_NAME_LENGTH))
        .setAddress(address)
        .build();
  }
}
