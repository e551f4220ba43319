package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.security.AclSet;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.metadata.ControllerClient;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/** DescribeAcls, CreateAcls and DeleteAcls. */
public final class AclHandlers {
  private static final int MAX_KEY_LENGTH = 2048;

  /** DeleteAcls compares each of its filters with each ACL. */
  private static final int MAX_COMPARISON_COUNT = 10_000_000;

  private final ClientSecurity security;
  private final ControllerClient controller;

  public AclHandlers(ClientSecurity security, ControllerClient controller) {
    this.security = security;
    this.controller = controller;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.DESCRIBE_ACLS, this::handleDescribeAcls);
    registry.register(ApiKeys.CREATE_ACLS, this::handleCreateAcls);
    registry.register(ApiKeys.DELETE_ACLS, this::handleDeleteAcls);
  }

  private void checkAccess(KafkaRequest request, AclOperation operation) {
    if (!security.isEnforcing()) {
      throw new SecurityDisabledException(
          "ACLs require client authentication: see client_security");
    }
    AuthorizedOperations.requireClusterOperation(request, operation);
  }

  private void handleDescribeAcls(KafkaRequest request) {
    checkAccess(request, AclOperation.DESCRIBE);
    AclBindingFilter filter = ((DescribeAclsRequest) request.getBody()).filter();
    request.respond(
        new DescribeAclsResponseData()
            .setErrorMessage(null)
            .setResources(
                DescribeAclsResponse.aclsResources(security.getAcls().findBindings(filter))));
  }

  /**
   * All valid ACLs of a request take effect together, so an allowance never precedes its denial.
   */
  private void handleCreateAcls(KafkaRequest request) {
    checkAccess(request, AclOperation.ALTER);
    CreateAclsResponseData response = new CreateAclsResponseData();
    Map<String, String> updates = new TreeMap<>();
    List<AclCreationResult> validResults = new ArrayList<>();
    for (AclCreation creation : ((CreateAclsRequest) request.getBody()).aclCreations()) {
      AclCreationResult result = new AclCreationResult();
      response.results().add(result);
      try {
        updates.put(formatValidKey(CreateAclsRequest.aclBinding(creation)), "");
        validResults.add(result);
      } catch (IllegalArgumentException e) {
        result.setErrorCode(Errors.INVALID_REQUEST.code()).setErrorMessage(e.getMessage());
      }
    }
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    if (!updates.isEmpty()) {
      assembler.addControllerCall(
          callback ->
              controller
                  .onBehalfOf(request.getActor())
                  .updateSettings(updates, List.of(), callback),
          error ->
              validResults.forEach(result ->
                  result.setErrorCode(error.error().code()).setErrorMessage(error.message())));
    }
    assembler.startParts();
  }

  /** Returns the settings key of {@code binding}, or throws {@link IllegalArgumentException}. */
  public static String formatValidKey(AclBinding binding) {
    ResourcePattern pattern = binding.pattern();
    if (pattern.name().isEmpty()
        || (pattern.resourceType() == ResourceType.CLUSTER
            && !pattern.name().equals(Resource.CLUSTER_NAME))) {
      throw new IllegalArgumentException(
          "Invalid " + pattern.resourceType() + " name '" + pattern.name() + "'");
    }
    String principal = binding.entry().principal();
    if (!principal.startsWith(KafkaPrincipal.USER_TYPE + ":")) {
      throw new IllegalArgumentException(
          "Principal '" + principal + "' is not of the form User:NAME");
    }
    String host = binding.entry().host();
    // A host that no client can have would make a denial silently ineffective.
    if (!host.equals("*") && !InetAddress.ofLiteral(host).getHostAddress().equals(host)) {
      throw new IllegalArgumentException(
          "Host '" + host + "' must be written " + InetAddress.ofLiteral(host).getHostAddress());
    }
    String key = AclSet.formatKey(binding);
    if (key.length() > MAX_KEY_LENGTH) {
      throw new IllegalArgumentException("The ACL is longer than " + MAX_KEY_LENGTH + " bytes");
    }
    return key;
  }

  private void handleDeleteAcls(KafkaRequest request) {
    checkAccess(request, AclOperation.ALTER);
    DeleteAclsResponseData response = new DeleteAclsResponseData();
    Set<String> removals = new TreeSet<>();
    List<AclBindingFilter> filters = ((DeleteAclsRequest) request.getBody()).filters();
    int aclCount = security.getAcls().findBindings(AclBindingFilter.ANY).size();
    AdminLimits.checkCount(
        filters.size(), Math.max(1, MAX_COMPARISON_COUNT / Math.max(1, aclCount)), "filters");
    long matchCount = 0;
    for (AclBindingFilter filter : filters) {
      DeleteAclsFilterResult result = new DeleteAclsFilterResult();
      response.filterResults().add(result);
      for (AclBinding binding : security.getAcls().findBindings(filter)) {
        AdminLimits.checkCount(
            ++matchCount, Math.max(aclCount, AdminLimits.MAX_RESULT_COUNT), "matches");
        removals.add(AclSet.formatKey(binding));
        result.matchingAcls().add(DeleteAclsResponse.matchingAcl(binding, ApiError.NONE));
      }
    }
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    assembler.addControllerCall(
        callback ->
            controller
                .onBehalfOf(request.getActor())
                .updateSettings(Map.of(), List.copyOf(removals), callback),
        error ->
            response
                .filterResults()
                .forEach(result ->
                    result.setErrorCode(error.error().code()).setErrorMessage(error.message())));
    assembler.startParts();
  }
}
