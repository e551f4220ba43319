package io.stretchlog.admin;

/** Whether a node has a session with the controller leader and has finished starting. */
public record NodeLiveness(int nodeId, boolean isUp) {}
