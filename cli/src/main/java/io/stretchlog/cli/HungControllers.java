package io.stretchlog.cli;

import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.supervisor.SupervisorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;

/**
 * Executes the restart of a hung controller. Its supervisor cannot: it learns of permits, and
 * confirms them, only through that controller. It starts a new process once the old one has ended.
 */
final class HungControllers {
  private HungControllers() {}

  /** Kills the process of a controller on this machine, if {@code permit} exempts it as hung. */
  static void killIfHung(ClusterOptions cluster, ClusterAdmin admin, PermitInfo permit)
      throws IOException, InterruptedException {
    boolean isDue =
        permit.state() == Permit.State.GRANTED || permit.state() == Permit.State.STOPPING;
    if (!isDue || !permit.isRestart() || cluster.hasControllerUrls()) {
      return;
    }
    ClusterConfig config = cluster.readConfig();
    RegionConfig region = config.getRegion(permit.region());
    if (region.controller().id() != permit.nodeId()
        || region.supervisor() == null
        || !Files.isWritable(region.supervisor().dataDirectory())
        || admin.getStatus().controllers().stream()
            .anyMatch(node -> node.id() == permit.nodeId() && node.isUp())) {
      return;
    }
    SupervisorClient supervisor = new SupervisorClient(config, permit.region());
    // The process is chosen before the confirmation, which must not stop a successor.
    Optional<ProcessHandle> process = supervisor.findStartedProcess(permit.nodeId());
    try {
      if (process.isPresent()
          && supervisor.isRunning()
          && admin.callOnce(client -> client.confirmPermit(permit.permitId())).isExempt()) {
        process.get().destroyForcibly();
      }
    } catch (AdminException e) {
      // After a conflict, the next poll shows what has become of the permit.
      if (!e.getError().equals(ControllerError.CONFLICT.name())) {
        throw e;
      }
    }
  }
}
