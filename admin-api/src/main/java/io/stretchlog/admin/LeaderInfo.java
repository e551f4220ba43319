package io.stretchlog.admin;

/** The controller that leads, as confirmed by a majority after the request. */
public record LeaderInfo(int leaderControllerId) {}
