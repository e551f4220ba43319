package io.stretchlog.coordinator;

import io.stretchlog.coordinator.MarkerSender.TransactionKey;
import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.proto.TransactionalIdRecord;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.transport.ClusterClock;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The timers of a shard's leader: transaction timeouts, lost markers and the expiry of ids. */
final class TransactionSweeper {
  static final int INTERVAL_MILLIS = 500;
  static final long ID_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(7);

  private static final Logger LOG = LoggerFactory.getLogger(TransactionSweeper.class);
  private static final int MAX_EXPIRED_ID_COUNT = 100;

  /** A replica's restart loses at most this much of an open transaction's age. */
  private static final long AGE_RECORD_INTERVAL_MILLIS = 10_000;

  private final ClusterClock clock;
  private final TransactionClient client;
  private final MarkerSender markers;
  private final TransactionTable table;
  private final BooleanSupplier isLeader;

  /** The ids with a proposal in flight. */
  private final Set<String> proposingIds = new HashSet<>();

  private Set<TransactionKey> pendingKeys = Set.of();

  TransactionSweeper(
      ClusterClock clock,
      TransactionClient client,
      MarkerSender markers,
      TransactionTable table,
      BooleanSupplier isLeader) {
    this.clock = clock;
    this.client = client;
    this.markers = markers;
    this.table = table;
    this.isLeader = isLeader;
  }

  void sweepTransactions() {
    Set<TransactionKey> previousKeys = pendingKeys;
    pendingKeys = new HashSet<>();
    for (TransactionalIdRecord record : table.listActiveRecords()) {
      if (client.hasRecoveredParticipant(record.getOpen())) {
        abortTransaction(record, "a single-copy recovery of one of its partitions");
      } else if (record.hasOpen()) {
        checkAge(record);
      }
      for (Decision decision : record.getPendingDecisionsList()) {
        TransactionKey key = new TransactionKey(decision.getProducerId(), decision.getNumber());
        pendingKeys.add(key);
        if (previousKeys.contains(key)) {
          markers.sendDecision(table, record.getTransactionalId(), decision, isLeader);
        }
      }
    }
    expireIds(ID_RETENTION_MILLIS);
  }

  /** Deletes some of the ids that have been idle for {@code minIdleMillis}, the oldest first. */
  void expireIds(long minIdleMillis) {
    long nowMillis = clock.getConfirmedTimeMillis();
    if (nowMillis == ClusterClock.UNKNOWN) {
      return;
    }
    table.getRecords().stream()
        .filter(record -> !TransactionTable.isActive(record))
        .limit(MAX_EXPIRED_ID_COUNT)
        .takeWhile(record -> nowMillis - record.getUpdateMillis() >= minIdleMillis)
        .toList()
        .forEach(record ->
            proposeOnce(
                TransactionClient.createCommand(record.getTransactionalId())
                    .setExpiredUpdateMillis(record.getUpdateMillis())));
  }

  /** Uses no wall clock, whose error would abort a transaction early. */
  private void checkAge(TransactionalIdRecord record) {
    long ageMillis = table.measureLocalAgeMillis(record.getTransactionalId());
    if (ageMillis > record.getTimeoutMillis()) {
      abortTransaction(record, "its timeout of " + record.getTimeoutMillis() + " ms");
    } else if (ageMillis - record.getOpen().getMinAgeMillis() >= AGE_RECORD_INTERVAL_MILLIS) {
      TransactionCommand.Builder command =
          TransactionClient.createCommand(record.getTransactionalId());
      command.getRecordAgeBuilder().setNumber(record.getNumber()).setMinAgeMillis(ageMillis);
      proposeOnce(command);
    }
  }

  private void abortTransaction(TransactionalIdRecord record, String cause) {
    if (proposeOnce(
        TransactionClient.createCommand(record.getTransactionalId())
            .setTimedOutNumber(record.getNumber()))) {
      LOG.info("Aborting the transaction of producer {} after {}", record.getProducerId(), cause);
    }
  }

  private boolean proposeOnce(TransactionCommand.Builder command) {
    String transactionalId = command.getTransactionalId();
    boolean isNew = proposingIds.add(transactionalId);
    if (isNew) {
      client.proposeCommand(command, _ -> proposingIds.remove(transactionalId));
    }
    return isNew;
  }
}
