package io.stretchlog.coordinator;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.stretchlog.coordinator.transaction.ProducerIds;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Serves DescribeTransactions and ListTransactions. */
record TransactionAdminHandlers(TransactionGateway gateway, ListedShards listedShards) {
  /** The request is copied for every shard, except for its producer ids. */
  private static final int MAX_LIST_REQUEST_BYTES = 64 << 10;

  /** Any client may send a pattern. Each instruction can cost a step per character of every id. */
  private static final int MAX_PATTERN_INSTRUCTION_COUNT = 256;

  void describeTransactions(KafkaRequest client) {
    var request = (DescribeTransactionsRequestData) client.getBody().data();
    GroupGateway groups = gateway.groups();
    var response = new DescribeTransactionsResponseData();
    Map<Long, List<String>> idsByShard = new LinkedHashMap<>();
    for (String id : new LinkedHashSet<>(request.transactionalIds())) {
      Errors error = gateway.checkAccess(client, AclOperation.DESCRIBE, id);
      if (error == Errors.NONE) {
        idsByShard.computeIfAbsent(groups.getShard(id), _ -> new ArrayList<>()).add(id);
      } else {
        response.transactionStates().addAll(createFailure(List.of(id), error).transactionStates());
      }
    }
    var parts =
        idsByShard.entrySet().stream()
            .map(entry ->
                groups
                    .forward(
                        client,
                        entry.getKey(),
                        new DescribeTransactionsRequestData().setTransactionalIds(entry.getValue()),
                        new DescribeTransactionsResponseData(),
                        error -> createFailure(entry.getValue(), error.error()))
                    .thenApply(DescribeTransactionsResponseData::transactionStates))
            .toList();
    GroupGateway.respondWhenDone(
        client,
        GroupGateway.concatenate(parts)
            .thenApply(states -> {
              for (var state : states) {
                state
                    .topics()
                    .removeIf(topic -> !mayDescribe(client, ResourceType.TOPIC, topic.topic()));
                response.transactionStates().add(state);
              }
              return response;
            }));
  }

  void listTransactions(KafkaRequest client) {
    var request = (ListTransactionsRequestData) client.getBody().data();
    if (MessageCodec.encode(copyFilters(request, List.of()), client.getVersion()).size()
        > MAX_LIST_REQUEST_BYTES) {
      throw Errors.INVALID_REQUEST.exception(
          "the states and pattern of ListTransactions exceed " + MAX_LIST_REQUEST_BYTES + " bytes");
    }
    checkPattern(Objects.requireNonNullElse(request.transactionalIdPattern(), ""));
    CompletableFuture<List<Long>> shards =
        gateway.coordinator().isEnabled()
            ? listedShards.selectShards(client)
            : CompletableFuture.completedFuture(List.of());
    GroupGateway.respondWhenDone(
        client,
        shards
            .thenCompose(selected -> listShards(client, request, selected))
            // The Java client repeats the request only after this error.
            .exceptionally(_ ->
                new ListTransactionsResponseData()
                    .setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code())));
  }

  private CompletableFuture<ListTransactionsResponseData> listShards(
      KafkaRequest client, ListTransactionsRequestData request, List<Long> shards) {
    List<Long> allShards = gateway.groups().listShards();
    Map<Long, List<Long>> idsByShard =
        request.producerIdFilters().stream()
            .filter(id -> ProducerIds.getShardIndex(id) < allShards.size())
            .collect(Collectors.groupingBy(id -> allShards.get(ProducerIds.getShardIndex(id))));
    var parts =
        shards.stream()
            .filter(shard -> request.producerIdFilters().isEmpty() || idsByShard.containsKey(shard))
            .map(shard ->
                gateway
                    .groups()
                    .forward(
                        client,
                        shard,
                        copyFilters(request, idsByShard.getOrDefault(shard, List.of())),
                        new ListTransactionsResponseData(),
                        error -> {
                          throw error.exception();
                        })
                    .thenApply(ListTransactionsResponseData::transactionStates))
            .toList();
    return GroupGateway.concatenate(parts)
        .thenApply(states ->
            new ListTransactionsResponseData()
                .setUnknownStateFilters(
                    request.stateFilters().stream()
                        .filter(name -> TransactionState.parse(name) == TransactionState.UNKNOWN)
                        .toList())
                .setTransactionStates(
                    states.stream()
                        .filter(state ->
                            mayDescribe(
                                client, ResourceType.TRANSACTIONAL_ID, state.transactionalId()))
                        .toList()));
  }

  private static ListTransactionsRequestData copyFilters(
      ListTransactionsRequestData request, List<Long> producerIds) {
    return new ListTransactionsRequestData()
        .setStateFilters(request.stateFilters())
        .setDurationFilter(request.durationFilter())
        .setTransactionalIdPattern(request.transactionalIdPattern())
        .setProducerIdFilters(producerIds);
  }

  private static void checkPattern(String regex) {
    RegexLimits.checkRegex(regex, Set.of());
    try {
      if (Pattern.compile(regex).programSize() > MAX_PATTERN_INSTRUCTION_COUNT) {
        throw Errors.INVALID_REGULAR_EXPRESSION.exception(
            "the pattern compiles to more than "
                + MAX_PATTERN_INSTRUCTION_COUNT
                + " instructions: shorten it, or its repetitions");
      }
    } catch (PatternSyntaxException e) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(e.getMessage());
    }
  }

  private static boolean mayDescribe(KafkaRequest client, ResourceType type, String name) {
    return client.hasPermission(AclOperation.DESCRIBE, type, name);
  }

  private static DescribeTransactionsResponseData createFailure(List<String> ids, Errors error) {
    return new DescribeTransactionsResponseData()
        .setTransactionStates(
            ids.stream()
                .map(id ->
                    new DescribeTransactionsResponseData.TransactionState()
                        .setTransactionalId(id)
                        .setErrorCode(error.code()))
                .toList());
  }
}
