import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Creates the user {@code application}, which may use every topic, group and transactional id but
 * not write to the topic {@code idle}, and gives its certificate the same rights. Argument: its
 * password file. Standard input: a super user's properties.
 */
public final class CreateUser {
  public static void main(String[] arguments) throws Exception {
    Properties config = new Properties();
    config.load(System.in);
    var credential =
        new UserScramCredentialUpsertion(
            "application",
            new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096),
            Files.readString(Path.of(arguments[0])));
    List<AclBinding> acls =
        Stream.of(
                createAcls(ResourceType.TOPIC, "*", AclOperation.ALL, AclPermissionType.ALLOW),
                createAcls(ResourceType.GROUP, "*", AclOperation.ALL, AclPermissionType.ALLOW),
                createAcls(
                    ResourceType.TRANSACTIONAL_ID, "*", AclOperation.ALL, AclPermissionType.ALLOW),
                createAcls(ResourceType.TOPIC, "idle", AclOperation.WRITE, AclPermissionType.DENY))
            .flatMap(Function.identity())
            .toList();
    try (Admin admin = Admin.create(config)) {
      admin.alterUserScramCredentials(List.of(credential)).all().get();
      admin.createAcls(acls).all().get();
    }
  }

  private static Stream<AclBinding> createAcls(
      ResourceType type, String name, AclOperation operation, AclPermissionType permission) {
    return Stream.of("User:application", "User:CN=application")
        .map(principal ->
            new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry(principal, "*", operation, permission)));
  }
}
