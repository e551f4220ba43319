package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminTokens;
import io.stretchlog.admin.RevokedTokens;
import io.stretchlog.metadata.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code stretchlog token}. */
@Command(
    name = "token",
    description = "Create and revoke named tokens for the admin API.",
    subcommands = {TokenCommand.Revoke.class, TokenCommand.ListRevoked.class})
final class TokenCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "create",
      description = "Print an operator token whose changes the audit trail attributes to NAME.")
  void createToken(
      @Parameters(paramLabel = "NAME", description = "A person or a program.") String name,
      @Option(
              names = "--admin-token-file",
              paramLabel = "FILE",
              required = true,
              description = "The admin_token_file of the region whose controller is to accept it.")
          Path adminTokenFile) {
    String adminToken = ConfigFile.readToken(adminTokenFile);
    if (AdminTokens.parseOperatorName(adminToken).isPresent()) {
      throw new CommandException(adminTokenFile + " has a named token, not a region's own");
    }
    try {
      spec.commandLine().getOut().println(AdminTokens.deriveOperatorToken(adminToken, name));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
  }

  @Command(
      name = "revoke",
      description = "Have every region refuse the tokens of NAME, permanently.")
  static final class Revoke extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The name that 'token create' was given.")
    private String name;

    @Override
    void execute() throws IOException, InterruptedException {
      cluster.run(client -> client.revokeToken(name));
      output.printMessage("The tokens of " + name + " are revoked.");
    }
  }

  @Command(name = "list-revoked", description = "List the names whose tokens are revoked.")
  static final class ListRevoked extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      RevokedTokens tokens = cluster.call(AdminClient::listRevokedTokens);
      output.print(tokens, () -> tokens.names().forEach(output::printLine));
    }
  }
}
