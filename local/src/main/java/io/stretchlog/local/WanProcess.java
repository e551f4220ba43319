package io.stretchlog.local;

import io.stretchlog.local.wan.WanServer;
import io.stretchlog.local.wan.WanState;
import io.stretchlog.metadata.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main class of a local cluster's WAN emulator. Its argument is the cluster's directory. */
public final class WanProcess {
  private static final Logger LOG = LoggerFactory.getLogger(WanProcess.class);

  private WanProcess() {}

  /**
   * Runs until it is killed. If the directory is deleted, it ends the cluster's processes first.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    LocalLayout layout = new LocalLayout(Path.of(arguments[0]));
    LocalProcesses processes = new LocalProcesses(layout);
    try {
      WanServer.start(
          ConfigFile.read(layout.getConfigFile()), WanState.read(layout.getWanStateFile()));
      LOG.info("The WAN emulator is running");
      while (!Files.notExists(layout.getWanStateFile())) {
        Thread.sleep(200);
      }
      processes.killRegions(LocalLayout.REGIONS);
      layout.getLoadBalancer().kill();
    } catch (IOException | RuntimeException e) {
      LOG.error("The WAN emulator failed", e);
    }
    System.exit(1);
  }
}
