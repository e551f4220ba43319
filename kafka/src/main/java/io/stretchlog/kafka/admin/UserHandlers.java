package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.kafka.security.ScramCredentials;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.DuplicateResourceException;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.UnacceptableCredentialException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData.UserName;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterUserScramCredentialsRequest;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeUserScramCredentialsRequest;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramCredentialUtils;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** DescribeUserScramCredentials and AlterUserScramCredentials. */
public final class UserHandlers {
  private static final int MAX_FIELD_LENGTH = 256;

  private final ClusterView view;
  private final ClientSecurity security;
  private final ControllerClient controller;

  public UserHandlers(ClusterView view, ClientSecurity security, ControllerClient controller) {
    this.view = view;
    this.security = security;
    this.controller = controller;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS, this::handleDescribeUsers);
    registry.register(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, this::handleAlterUsers);
  }

  private void handleDescribeUsers(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.DESCRIBE);
    List<UserName> users = ((DescribeUserScramCredentialsRequest) request.getBody()).data().users();
    Collection<String> names =
        users.isEmpty()
            ? ScramCredentials.listUserNames(view.getImage())
            : users.stream().map(UserName::name).distinct().toList();
    var response = new DescribeUserScramCredentialsResponseData().setErrorMessage(null);
    for (String name : names) {
      var result = new DescribeUserScramCredentialsResult().setUser(name).setErrorMessage(null);
      response.results().add(result);
      for (ScramMechanism mechanism : ScramMechanism.values()) {
        ScramCredential credential =
            ScramCredentials.findCredential(view.getImage(), name, mechanism);
        if (credential != null) {
          result
              .credentialInfos()
              .add(
                  new CredentialInfo()
                      .setMechanism(mechanism.type())
                      .setIterations(credential.iterations()));
        }
      }
      if (result.credentialInfos().isEmpty()) {
        result
            .setErrorCode(Errors.RESOURCE_NOT_FOUND.code())
            .setErrorMessage("The user has no credential");
      }
    }
    request.respond(response);
  }

  private void handleAlterUsers(KafkaRequest request) {
    if (!security.isEnforcing()) {
      // Otherwise any client could plant a super user's password before security is enabled.
      throw new SecurityDisabledException(
          "Users require client authentication: see client_security");
    }
    AuthorizedOperations.requireClusterOperation(request, AclOperation.ALTER);
    var body = ((AlterUserScramCredentialsRequest) request.getBody()).data();
    Map<String, List<ScramCredentialUpsertion>> upsertions =
        body.upsertions().stream().collect(Collectors.groupingBy(ScramCredentialUpsertion::name));
    Map<String, List<ScramCredentialDeletion>> deletions =
        body.deletions().stream().collect(Collectors.groupingBy(ScramCredentialDeletion::name));
    Set<String> names = new TreeSet<>(upsertions.keySet());
    names.addAll(deletions.keySet());
    var response = new AlterUserScramCredentialsResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    for (String name : names) {
      var result = new AlterUserScramCredentialsResult().setUser(name).setErrorMessage(null);
      response.results().add(result);
      Consumer<ApiError> setError =
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message());
      assembler.addControllerCall(
          callback -> {
            try {
              alterUser(
                  request,
                  name,
                  upsertions.getOrDefault(name, List.of()),
                  deletions.getOrDefault(name, List.of()),
                  callback);
            } catch (ResourceNotFoundException e) {
              // It may repeat a deletion that has timed out. An empty change waits for all brokers.
              setError.accept(ApiError.fromThrowable(e));
              controller.updateSettings(Map.of(), List.of(), callback);
            }
          },
          error -> {
            if (error.isFailure()) {
              setError.accept(error);
            }
          });
    }
    assembler.startParts();
  }

  private void alterUser(
      KafkaRequest request,
      String name,
      List<ScramCredentialUpsertion> upsertions,
      List<ScramCredentialDeletion> deletions,
      Consumer<ControllerResult> callback) {
    if (name.isEmpty() || name.length() > MAX_FIELD_LENGTH) {
      throw new UnacceptableCredentialException(
          "A user name has 1 to " + MAX_FIELD_LENGTH + " characters");
    }
    // A stored credential under that name would be valid once bootstrap_user is removed.
    if (security.isBootstrapUser(name)
        && (!upsertions.isEmpty()
            || !ScramCredentials.listUserNames(view.getImage()).contains(name))) {
      throw new UnacceptableCredentialException(
          "The password of the bootstrap user '"
              + name
              + "' is in client_security.bootstrap_user.password_file: change that file or remove"
              + " bootstrap_user, and restart the brokers");
    }
    Map<String, String> updates = new TreeMap<>();
    for (ScramCredentialUpsertion upsertion : upsertions) {
      ScramMechanism mechanism = requireMechanism(upsertion.mechanism());
      String key = ScramCredentials.formatKey(name, mechanism);
      if (updates.put(key, formatCredential(mechanism, upsertion)) != null
          || !deletions.isEmpty()) {
        throw new DuplicateResourceException("The request alters the user's credential twice");
      }
    }
    List<String> removals = new ArrayList<>();
    for (ScramCredentialDeletion deletion : deletions) {
      ScramMechanism mechanism = requireMechanism(deletion.mechanism());
      if (ScramCredentials.findCredential(view.getImage(), name, mechanism) == null) {
        throw new ResourceNotFoundException(
            "The user has no credential for " + mechanism.mechanismName());
      }
      removals.add(ScramCredentials.formatKey(name, mechanism));
    }
    controller.onBehalfOf(request.getActor()).updateSettings(updates, removals, callback);
  }

  private static String formatCredential(
      ScramMechanism mechanism, ScramCredentialUpsertion upsertion) {
    int iterations = upsertion.iterations();
    if (iterations < mechanism.minIterations() || iterations > mechanism.maxIterations()) {
      throw new UnacceptableCredentialException(
          "Iterations "
              + iterations
              + " is not in "
              + mechanism.minIterations()
              + ".."
              + mechanism.maxIterations());
    }
    if (upsertion.salt().length == 0
        || upsertion.salt().length > MAX_FIELD_LENGTH
        || upsertion.saltedPassword().length == 0) {
      throw new UnacceptableCredentialException(
          "Expected a salted password and a salt of 1 to " + MAX_FIELD_LENGTH + " bytes");
    }
    return ScramCredentialUtils.credentialToString(
        ScramCredentials.createFormatter(mechanism)
            .generateCredential(upsertion.salt(), upsertion.saltedPassword(), iterations));
  }

  private static ScramMechanism requireMechanism(byte type) {
    return Arrays.stream(ScramMechanism.values())
        .filter(mechanism -> mechanism.type() == type)
        .findFirst()
        .orElseThrow(
            () -> new UnsupportedSaslMechanismException("Unknown SCRAM mechanism " + type));
  }
}
