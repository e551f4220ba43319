package io.stretchlog.coordinator;

import com.google.re2j.Pattern;
import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.TransactionalIdRecord;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Executes DescribeTransactions and ListTransactions on a shard's leader. */
final class TransactionQueries {
  private static final long NO_START_TIME = -1;

  private TransactionQueries() {}

  static void describeTransactions(ShardRuntime runtime, ShardCall call, MetadataImage image) {
    var request = call.decodeBody(new DescribeTransactionsRequestData());
    var response = new DescribeTransactionsResponseData();
    for (String id : request.transactionalIds()) {
      var description = new DescribeTransactionsResponseData.TransactionState();
      response.transactionStates().add(description.setTransactionalId(id));
      TransactionalIdRecord record = runtime.getTransactions().findRecord(id);
      if (record == null) {
        description.setErrorCode(Errors.TRANSACTIONAL_ID_NOT_FOUND.code());
        continue;
      }
      description
          .setTransactionState(getState(record).toString())
          .setProducerId(record.getProducerId())
          .setProducerEpoch((short) record.getEpoch())
          .setTransactionTimeoutMs(record.getTimeoutMillis())
          .setTransactionStartTimeMs(getStartMillis(record))
          .topics()
          .addAll(listTopics(listParticipants(record), image));
    }
    runtime.respondToRead(call, response);
  }

  static void listTransactions(ShardRuntime runtime, ShardCall call) {
    var request = call.decodeBody(new ListTransactionsRequestData());
    Set<String> states = Set.copyOf(request.stateFilters());
    Set<Long> producerIds = Set.copyOf(request.producerIdFilters());
    String regex = Objects.requireNonNullElse(request.transactionalIdPattern(), "");
    Pattern pattern = Pattern.compile(regex);
    long maxStartMillis = runtime.getTimeMillis() - request.durationFilter();
    var response = new ListTransactionsResponseData();
    for (TransactionalIdRecord record : runtime.getTransactions().getRecords()) {
      String state = getState(record).toString();
      long startMillis = getStartMillis(record);
      if ((states.isEmpty() || states.contains(state))
          && (producerIds.isEmpty() || producerIds.contains(record.getProducerId()))
          && (request.durationFilter() < 0
              || (startMillis != NO_START_TIME && startMillis < maxStartMillis))
          && (regex.isEmpty() || pattern.matches(record.getTransactionalId()))) {
        response
            .transactionStates()
            .add(
                new ListTransactionsResponseData.TransactionState()
                    .setTransactionalId(record.getTransactionalId())
                    .setProducerId(record.getProducerId())
                    .setTransactionState(state));
      }
    }
    runtime.respondToRead(call, response);
  }

  private static TransactionState getState(TransactionalIdRecord record) {
    if (record.hasOpen()) {
      return TransactionState.ONGOING;
    }
    if (record.getPendingDecisionsCount() > 0) {
      return record.getPendingDecisionsList().getLast().getIsCommit()
          ? TransactionState.PREPARE_COMMIT
          : TransactionState.PREPARE_ABORT;
    }
    return switch (record.getLastOutcome()) {
      case OUTCOME_COMMITTED -> TransactionState.COMPLETE_COMMIT;
      case OUTCOME_ABORTED -> TransactionState.COMPLETE_ABORT;
      case OUTCOME_NONE, UNRECOGNIZED -> TransactionState.EMPTY;
    };
  }

  private static long getStartMillis(TransactionalIdRecord record) {
    if (record.hasOpen()) {
      return record.getOpen().getStartMillis();
    }
    List<Decision> decisions = record.getPendingDecisionsList();
    return decisions.isEmpty() ? NO_START_TIME : decisions.getLast().getStartMillis();
  }

  /** Raises each topic's entry to the age of its oldest unfinished transaction in {@code table}. */
  static void mergeAges(
      TransactionTable table, MetadataImage image, long nowMillis, Map<String, Long> agesByTopic) {
    BiConsumer<List<Long>, Long> merger =
        (groupIds, startMillis) ->
            listTopics(groupIds, image)
                .forEach(topic ->
                    agesByTopic.merge(
                        topic.topic(), Math.max(0, nowMillis - startMillis), Math::max));
    for (TransactionalIdRecord record : table.listActiveRecords()) {
      merger.accept(record.getOpen().getParticipantsList(), record.getOpen().getStartMillis());
      for (Decision decision : record.getPendingDecisionsList()) {
        merger.accept(decision.getParticipantsList(), decision.getStartMillis());
      }
    }
  }

  /** Includes pending decisions, or {@code kafka-transactions find-hanging} would report them. */
  private static Set<Long> listParticipants(TransactionalIdRecord record) {
    Set<Long> groupIds = new TreeSet<>(record.getOpen().getParticipantsList());
    record
        .getPendingDecisionsList()
        .forEach(decision -> groupIds.addAll(decision.getParticipantsList()));
    return groupIds;
  }

  private static List<TopicData> listTopics(Collection<Long> groupIds, MetadataImage image) {
    Map<String, TopicData> topicsByName = new TreeMap<>();
    for (long groupId : groupIds) {
      Partition partition = image.findPartition(groupId);
      if (partition != null) {
        topicsByName
            .computeIfAbsent(
                image.getTopic(partition.topicId()).name(), name -> new TopicData().setTopic(name))
            .partitions()
            .add(partition.partitionIndex());
      }
    }
    return List.copyOf(topicsByName.values());
  }
}
