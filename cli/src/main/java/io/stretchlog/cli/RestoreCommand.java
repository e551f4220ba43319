package io.stretchlog.cli;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stretchlog restore}. */
@Command(
    name = "restore",
    description = {
      "State whether data directories with new controller addresses are a copy or a moved cluster.",
      "Run it once, after editing the addresses in FILE, and copy FILE to every machine. It changes"
          + " only the identity section."
    })
final class RestoreCommand implements Callable<Integer> {
  /** The key's line and all indented ones after it, with blank lines and comments between them. */
  private static final Pattern IDENTITY_SECTION =
      Pattern.compile("(?m)(?:^|(?<=\\A\\uFEFF))identity *:.*\\R?(?:(?:(?:#.*)?\\R)*+ +.*\\R?)*+");

  @Mixin private final ConfigOption configOption = new ConfigOption();
  @Mixin private final Output output = new Output();

  @ArgGroup(multiplicity = "1")
  private Mode mode = new Mode();

  static final class Mode {
    @Option(
        names = "--new-cluster",
        paramLabel = "ID",
        arity = "0..1",
        description = "A copy, which never connects to its original. Default ID: a random one.")
    @Nullable String instanceId;

    @Option(
        names = "--same-cluster",
        description = "The cluster itself, which connects to those of its nodes that still run.")
    boolean isSameCluster;
  }

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.read();
    ClusterIdentity identity =
        config.getIdentity().withConfirmedControllers(config.hashControllerAddresses());
    if (mode.instanceId != null) {
      if (mode.instanceId.equals(identity.getInstanceId())
          && !mode.instanceId.isEmpty()
          && !identity.equals(config.getIdentity())) {
        throw new CommandException(
            "'%s' is already the id of the cluster at the previous addresses, which a copy would join:"
                    .formatted(mode.instanceId)
                + " choose another id, or use --same-cluster");
      }
      identity =
          identity.withInstanceId(
              mode.instanceId.isEmpty() ? UUID.randomUUID().toString() : mode.instanceId);
    }
    replaceIdentity(configOption.getFile(), identity);
    output.printMessage(
        "%s now describes %s. Start every node with this file."
            .formatted(
                configOption.getFile(),
                mode.isSameCluster
                    ? "the same cluster at its new addresses"
                    : "the copy '" + identity.getInstanceId() + "'"));
    return 0;
  }

  private static void replaceIdentity(Path file, ClusterIdentity identity) throws IOException {
    String original = Files.readString(file);
    String section = ConfigFile.formatIdentity(identity);
    String replacement = original.contains("\r\n") ? section.replace("\n", "\r\n") : section;
    String changed =
        IDENTITY_SECTION.matcher(original).replaceFirst(Matcher.quoteReplacement(replacement));
    if (!hasIdentity(changed, file, identity)) {
      throw new CommandException(
          "cannot edit " + file + ": replace its identity section with this one\n" + section);
    }
    // A copy keeps the owner and permissions, and a full disk leaves the original intact.
    Path target = file.toRealPath();
    Path temporary = target.resolveSibling(target.getFileName() + ".tmp");
    Files.copy(
        target, temporary, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(
        temporary, changed, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
    Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean hasIdentity(String text, Path file, ClusterIdentity expected) {
    try {
      return expected.equals(ConfigFile.parse(text, file).identity());
    } catch (ConfigException e) {
      return false;
    }
  }
}
