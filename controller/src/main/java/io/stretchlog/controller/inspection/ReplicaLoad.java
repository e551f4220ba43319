package io.stretchlog.controller.inspection;

/** What one replica costs its broker. */
public record ReplicaLoad(
    double writtenBytesPerSecond, double readBytesPerSecond, long storedBytes) {
  public static final ReplicaLoad NONE = new ReplicaLoad(0, 0, 0);
}
