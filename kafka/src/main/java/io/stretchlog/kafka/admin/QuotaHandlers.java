package io.stretchlog.kafka.admin;

import static io.stretchlog.kafka.security.QuotaEntity.ABSENT;
import static io.stretchlog.kafka.security.QuotaEntity.DEFAULT;
import static io.stretchlog.kafka.security.QuotaEntity.NAME_PREFIX;
import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.kafka.security.ByteRateQuota;
import io.stretchlog.kafka.security.QuotaEntity;
import io.stretchlog.kafka.security.QuotaType;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntityData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntryData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.ValueData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.requests.AlterClientQuotasRequest;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;

/** DescribeClientQuotas and AlterClientQuotas. */
public final class QuotaHandlers {
  private final ClusterView view;
  private final ControllerClient controller;
  private final Tuning tuning;

  public QuotaHandlers(ClusterView view, ControllerClient controller, Tuning tuning) {
    this.view = view;
    this.controller = controller;
    this.tuning = tuning;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.DESCRIBE_CLIENT_QUOTAS, this::handleDescribeQuotas);
    registry.register(ApiKeys.ALTER_CLIENT_QUOTAS, this::handleAlterQuotas);
  }

  private void handleDescribeQuotas(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.DESCRIBE_CONFIGS);
    ClientQuotaFilter filter = parseFilter((DescribeClientQuotasRequest) request.getBody());
    Map<QuotaEntity, EntryData> entries = new LinkedHashMap<>();
    for (QuotaType type : QuotaType.values()) {
      Map<QuotaEntity, Long> rates = QuotaEntity.readRates(view.getImage(), type);
      long configuredRate = type.getConfiguredRate(tuning);
      if (configuredRate > 0) {
        rates.putIfAbsent(new QuotaEntity(DEFAULT, ABSENT), configuredRate);
        rates.putIfAbsent(new QuotaEntity(ABSENT, DEFAULT), configuredRate);
      }
      rates.forEach((entity, rate) ->
          entries
              .computeIfAbsent(entity, QuotaHandlers::createEntry)
              .values()
              .add(new ValueData().setKey(type.getKafkaName()).setValue(rate.doubleValue())));
    }
    request.respond(
        new DescribeClientQuotasResponseData()
            .setErrorMessage(null)
            .setEntries(
                entries.values().stream()
                    .filter(entry -> matchesFilter(filter, entry.entity()))
                    .toList()));
  }

  /** Kafka's class throws for an unknown match type, and for an exact match without a name. */
  private static ClientQuotaFilter parseFilter(DescribeClientQuotasRequest body) {
    for (var component : body.data().components()) {
      byte type = component.matchType();
      if (type == DescribeClientQuotasRequest.MATCH_TYPE_EXACT
          ? component.match() == null
          : type != DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT
              && type != DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED) {
        throw new InvalidRequestException("Match type " + type + " is unknown, or lacks its name");
      }
    }
    return body.filter();
  }

  private static EntryData createEntry(QuotaEntity entity) {
    return new EntryData()
        .setEntity(
            Stream.of(Map.entry(USER, entity.user()), Map.entry(CLIENT_ID, entity.clientId()))
                .filter(part -> !part.getValue().equals(ABSENT))
                .map(part ->
                    new EntityData()
                        .setEntityType(part.getKey())
                        .setEntityName(
                            part.getValue().equals(DEFAULT)
                                ? null
                                : part.getValue().substring(NAME_PREFIX.length())))
                .toList());
  }

  private static boolean matchesFilter(ClientQuotaFilter filter, List<EntityData> parts) {
    // A component's match is null for any name, and empty for the default entity.
    return (!filter.strict() || filter.components().size() == parts.size())
        && filter.components().stream()
            .allMatch(component ->
                parts.stream()
                    .anyMatch(part ->
                        component.entityType().equals(part.entityType())
                            && (component.match() == null
                                || component
                                    .match()
                                    .equals(Optional.ofNullable(part.entityName())))));
  }

  private void handleAlterQuotas(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.ALTER_CONFIGS);
    AlterClientQuotasRequestData body = ((AlterClientQuotasRequest) request.getBody()).data();
    var response = new AlterClientQuotasResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    for (var entry : body.entries()) {
      var result = new AlterClientQuotasResponseData.EntryData();
      for (var part : entry.entity()) {
        result
            .entity()
            .add(
                new AlterClientQuotasResponseData.EntityData()
                    .setEntityType(part.entityType())
                    .setEntityName(part.entityName()));
      }
      response.entries().add(result);
      assembler.addControllerCall(
          callback -> alterQuotas(request, entry, body.validateOnly(), callback),
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    assembler.startParts();
  }

  private void alterQuotas(
      KafkaRequest request,
      AlterClientQuotasRequestData.EntryData entry,
      boolean validateOnly,
      Consumer<ControllerResult> callback) {
    if (view.getImage().getFeatureLevel() < FeatureLevel.LEVEL_1) {
      throw new InvalidRequestException(
          "Changing quotas needs feature level 1: run 'stretchlog upgrade finalize'");
    }
    QuotaEntity entity = parseEntity(entry.entity());
    Map<String, String> updates = new TreeMap<>();
    List<String> removals = new ArrayList<>();
    for (var operation : entry.ops()) {
      QuotaType type =
          QuotaType.findByName(operation.key())
              .orElseThrow(() ->
                  new InvalidRequestException(
                      "Quota %.100s is not supported; use producer_byte_rate or consumer_byte_rate"
                          .formatted(operation.key())));
      String key = entity.formatKey(type);
      double rate = operation.value();
      if (updates.containsKey(key) || removals.contains(key)) {
        throw new InvalidRequestException("Quota " + operation.key() + " appears more than once");
      } else if (operation.remove()) {
        removals.add(key);
      } else if (rate >= 1 && rate <= (double) Long.MAX_VALUE && rate == Math.rint(rate)) {
        updates.put(key, Long.toString((long) rate));
      } else {
        throw new InvalidRequestException(
            "Quota " + operation.key() + "=" + rate + " must be a positive 64-bit integer");
      }
    }
    if (validateOnly) {
      callback.accept(ControllerResult.SUCCESS);
    } else {
      controller.onBehalfOf(request.getActor()).updateSettings(updates, removals, callback);
    }
  }

  private static QuotaEntity parseEntity(List<AlterClientQuotasRequestData.EntityData> parts) {
    Map<String, String> partsByType = new HashMap<>();
    for (var part : parts) {
      if (part.entityType().equals(USER) || part.entityType().equals(CLIENT_ID)) {
        partsByType.put(
            part.entityType(),
            part.entityName() == null ? DEFAULT : NAME_PREFIX + part.entityName());
      }
    }
    if (parts.isEmpty() || partsByType.size() != parts.size()) {
      throw new InvalidRequestException(
          "A quota's entity must be one user, one client id, or one of each");
    }
    String clientId = partsByType.getOrDefault(CLIENT_ID, ABSENT);
    if (clientId.length() - NAME_PREFIX.length() > ByteRateQuota.MAX_CLIENT_ID_LENGTH) {
      throw new InvalidRequestException(
          "A quota's client id may have at most "
              + ByteRateQuota.MAX_CLIENT_ID_LENGTH
              + " characters");
    }
    return new QuotaEntity(partsByType.getOrDefault(USER, ABSENT), clientId);
  }
}
