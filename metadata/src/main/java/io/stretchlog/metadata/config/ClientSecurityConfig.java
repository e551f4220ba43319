package io.stretchlog.metadata.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encryption and authentication of Kafka clients. ACLs are enforced whenever clients authenticate.
 *
 * @param scram whether clients may authenticate with SASL/SCRAM and, over TLS, with SASL/PLAIN
 * @param bootstrapUser a SCRAM super user that exists without a record in the cluster's metadata
 * @param superUsers principals, such as {@code User:admin}, to which ACLs do not apply
 */
public record ClientSecurityConfig(
    @Nullable Tls tls,
    boolean scram,
    @Nullable BootstrapUser bootstrapUser,
    List<String> superUsers,
    @Nullable Oauth oauth) {

  /** Plaintext, without authentication. */
  public static final ClientSecurityConfig NONE =
      new ClientSecurityConfig(null, false, null, List.of());

  /**
   * PEM files. A path may contain {@code {node_id}} and {@code {region}}.
   *
   * @param clientCaFile if present, clients may authenticate with a certificate that it signed
   */
  public record Tls(Path certificateFile, Path privateKeyFile, @Nullable Path clientCaFile) {
    /** Returns the paths with the placeholders replaced. */
    public Tls resolve(int nodeId, String region) {
      PeerTlsConfig files =
          new PeerTlsConfig(
                  certificateFile,
                  privateKeyFile,
                  clientCaFile == null ? certificateFile : clientCaFile)
              .resolve(nodeId, region);
      return new Tls(
          files.certificateFile(),
          files.privateKeyFile(),
          clientCaFile == null ? null : files.caFile());
    }
  }

  /** The first user, who creates the others. */
  public record BootstrapUser(String name, Path passwordFile) {
    public String readPassword() {
      return ConfigFile.readToken(passwordFile);
    }
  }

  /**
   * The identity provider whose tokens SASL/OAUTHBEARER accepts.
   *
   * @param subjectClaim the claim that holds the user name; null for {@code sub}
   */
  public record Oauth(
      String jwksUrl, String issuer, String audience, @Nullable String subjectClaim) {
    public Oauth {
      if (!jwksUrl.matches("(?i)(https://|file:/)[^,\\s]+")) {
        throw new ConfigException(
            "/jwks_url", "'" + jwksUrl + "' is not an https:// or file:/ URL");
      }
    }
  }

  /** Creates a configuration without OAUTHBEARER. */
  public ClientSecurityConfig(
      @Nullable Tls tls,
      boolean scram,
      @Nullable BootstrapUser bootstrapUser,
      List<String> superUsers) {
    this(tls, scram, bootstrapUser, superUsers, null);
  }

  public ClientSecurityConfig {
    if (oauth != null && tls == null) {
      throw new ConfigException(
          "/oauth", "oauth requires the tls section, which protects the tokens");
    }
    superUsers = Checks.copyOrEmpty(superUsers);
    for (String superUser : superUsers) {
      if (!superUser.startsWith("User:")) {
        throw new ConfigException(
            "/super_users", "'" + superUser + "' is not a principal such as User:admin");
      }
    }
    if (bootstrapUser != null && !scram) {
      throw new ConfigException("/bootstrap_user", "bootstrap_user requires 'scram: true'");
    }
  }

  /** Refuses a listener that other machines could use without authentication or encryption. */
  public void checkBindAddress(InetSocketAddress address, boolean isInsecureAllowed) {
    boolean isLoopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    if (!isLoopback && !isInsecureAllowed && !requiresAuthentication()) {
      throw new ConfigException(
          "the Kafka listener on "
              + address.getHostString()
              + " is not on loopback and does not authenticate clients: set client_security.scram,"
              + " client_security.oauth or client_security.tls.client_ca_file, or 'insecure: true'"
              + " on a trusted network");
    }
    if (!isLoopback && !isInsecureAllowed && tls == null) {
      throw new ConfigException(
          "the Kafka listener on "
              + address.getHostString()
              + " is not on loopback, and without TLS anyone on the path could take over a SCRAM"
              + " session or read a new password: set client_security.tls, or 'insecure: true' on a"
              + " trusted network");
    }
  }

  public boolean requiresAuthentication() {
    return allowsSasl() || (tls != null && tls.clientCaFile() != null);
  }

  public boolean allowsSasl() {
    return scram || oauth != null;
  }
}
