package io.stretchlog.transport;

/** Whether a service needs a session with a peer, and how quickly it must learn of a failure. */
public enum PeerInterest {
  /** Do not dial. A session lasts only while the peer has an interest in it. */
  NONE,
  /** Keep a session with slow heartbeats: for peers that share no Raft group with this node. */
  SLOW,
  /** Keep a session with fast heartbeats. */
  FAST
}
