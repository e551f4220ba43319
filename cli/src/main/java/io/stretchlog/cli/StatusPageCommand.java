package io.stretchlog.cli;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.metadata.config.ClusterConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;

/** {@code stretchlog status-page}. */
@Command(
    name = "status-page",
    description = "Print the address of each status page, with a read-only token.")
final class StatusPageCommand extends AdminCommand {
  @Override
  void execute() throws IOException {
    Map<String, String> urls = new TreeMap<>();
    if (cluster.hasControllerUrls()) {
      cluster
          .listControllerUris()
          .forEach(uri ->
              urls.put(
                  uri.getAuthority(), AdminTokens.formatStatusPageUrl(uri, cluster.readToken())));
    } else {
      ClusterConfig config = cluster.readConfig();
      for (String region : ClusterAdmin.selectUsableRegions(config, config.getRegionNames())) {
        urls.put(region, AdminTokens.formatStatusPageUrl(config, region));
      }
    }
    output.print(
        urls,
        () ->
            output.printTable(
                "CONTROLLER URL", urls.entrySet(), url -> List.of(url.getKey(), url.getValue())));
  }
}
