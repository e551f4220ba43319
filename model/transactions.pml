/*
 * One transactional producer, its coordinator, one partition and one offsets shard. Each Raft group
 * is an atomic state machine. With V2, each transaction has its own epoch.
 *
 * The producer writes a record and an offset in each transaction, and may abort at any time. A
 * fault makes it reconnect without a response: its request has been executed, or is delayed for any
 * time, as a whole or after the gateway's first step. Markers can be repeated for ever. Timeouts, a
 * new instance of the producer, and the orphan check can happen at any time.
 *
 * sequences.pml has pipelined batches.
 *
 * Sets of transactions are bit masks. Each BUG_* macro removes one rule; the check script expects an
 * assertion to fail for each.
 */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define PARTITION 0
#define SHARD 1
#define MAX_NUMBER (TRANSACTION_COUNT + MAX_FAULTS)
#define NO_CONNECTION 255
#ifdef V2
#define IS_V2 1
#else
#define IS_V2 0
#endif

mtype = { ADD_PARTITION, ADD_OFFSETS, PRODUCE, APPEND, COMMIT_OFFSET, WRITE_OFFSET, COMMIT, ABORT }
mtype = { OK, RETRY, FAILED }

typedef Request { mtype kind; byte transaction; byte epoch; byte connection; byte sequence; byte number; bool is_repeated }
typedef Decision { byte epoch; byte next_epoch; bool is_commit; byte participants; byte unapplied; bool is_pending }

/* Coordinator. An outcome is 0, COMMIT or ABORT. */
byte epoch, number, participants;
mtype epoch_outcome, previous_outcome;
Decision decisions[MAX_NUMBER + 1];
byte pending_count, fence_count;

/* Gateways: the transaction number that each connection is bound to, by API. */
byte end_binding[MAX_FAULTS + 1], produce_binding[MAX_FAULTS + 1], offset_binding[MAX_FAULTS + 1];

/* Partition. An AbortOrphan command names the first open record by its count of appends. */
byte partition_epoch, partition_marker, open_records, open_sequence, next_sequence;
byte append_count, first_append, orphan_append;
byte last_abort;

/* Offsets shard. */
byte shard_epoch, shard_marker, shard_connection = NO_CONNECTION, pending_offsets[MAX_NUMBER + 1];
bool follows_abort;

/* Producer. Element 0 is its current request, and the others are delayed. */
Request requests[MAX_FAULTS + 1];
byte transaction, client_epoch, client_sequence, connection, step;
mtype result;

/* What the assertions compare. */
byte commit_calls, commit_successes, committed[2], aborted[2];

#define R requests[index]
#define IS_LISTED(participant) (R.epoch == epoch && HAS(participants, participant))

inline close_transaction(outcome, bumps_epoch) {
  if
  :: participants ->
    decisions[number].epoch = epoch;
    decisions[number].next_epoch = epoch + bumps_epoch;
    decisions[number].is_commit = outcome == COMMIT;
    decisions[number].participants = participants;
    decisions[number].unapplied = participants;
    decisions[number].is_pending = true;
    pending_count++
  :: else
  fi;
  if
  :: bumps_epoch ->
    previous_outcome = (!participants && epoch_outcome -> epoch_outcome : outcome);
    epoch_outcome = 0;
    epoch++
  :: else -> epoch_outcome = outcome
  fi;
  participants = 0
}

/* Sets is_listed to whether a pending decision of the epoch has one of the participants. */
inline find_pending(pending_epoch, participant_set) {
  is_listed = false;
  for (cursor : 1 .. MAX_NUMBER) {
    is_listed = is_listed || (decisions[cursor].is_pending && decisions[cursor].epoch == pending_epoch &&
      (decisions[cursor].participants & (participant_set)))
  }
}

inline register_participant(participant) {
  find_pending(R.epoch, 3);
#ifdef BUG_REGISTER_IGNORES_MARKERS
  is_listed = false;
#endif
  if
  :: R.epoch != epoch -> result = FAILED
  :: R.epoch == epoch && is_listed -> result = RETRY
  :: else ->
    number = (participants -> number : number + 1);
    participants = participants | BIT(participant);
    result = OK
  fi
}

inline end_transaction() {
  if
  :: R.epoch != epoch -> result = (R.epoch + 1 == epoch && previous_outcome == R.kind -> OK : FAILED)
  :: R.epoch == epoch && !participants && epoch_outcome != R.kind && !(IS_V2 && !epoch_outcome && R.kind == ABORT) -> result = FAILED
#ifndef BUG_END_WITHOUT_NUMBER
  :: R.epoch == epoch && participants && epoch_outcome && end_binding[R.connection] != number ->
    end_binding[R.connection] = number;
    result = RETRY
#endif
  :: else -> close_transaction(R.kind, IS_V2); result = OK
  fi
}

inline append_batch() {
  if
  :: R.epoch < partition_epoch -> result = FAILED
#ifndef BUG_BATCH_OVERTAKES_MARKER
  :: R.epoch > partition_epoch && open_records -> result = RETRY
#endif
  :: else ->
    if
    :: R.epoch > partition_epoch -> partition_epoch = R.epoch; next_sequence = 0; last_abort = 0
    :: else
    fi;
    if
    :: R.sequence < next_sequence -> result = (open_records && R.sequence >= open_sequence -> OK : FAILED)
    :: R.sequence > next_sequence -> result = FAILED
#ifndef BUG_NO_STAMP
    :: R.sequence == next_sequence && last_abort && R.number <= last_abort ->
      produce_binding[R.connection] = number;
      result = RETRY
#endif
    :: else ->
      append_count++;
      if
      :: !open_records -> open_sequence = next_sequence; first_append = append_count
      :: else
      fi;
      open_records = open_records | BIT(R.transaction);
      next_sequence++;
      result = OK
    fi
  fi
}

inline write_offset() {
  if
#ifndef BUG_OFFSET_AFTER_MARKER
  :: R.epoch < shard_epoch || R.number <= shard_marker -> result = FAILED
#endif
#ifndef BUG_OFFSET_OF_ANY_CONNECTION
  :: R.epoch == shard_epoch && R.number > shard_marker && !R.is_repeated &&
      ((shard_connection != NO_CONNECTION && shard_connection != R.connection) || follows_abort) ->
    offset_binding[R.connection] = R.number;
    result = RETRY
#endif
  :: else ->
    pending_offsets[R.number] = pending_offsets[R.number] | BIT(R.transaction);
    shard_epoch = R.epoch;
    shard_connection = R.connection;
    follows_abort = false;
    result = OK
  fi
}

inline resolve_records(resolver, records, commits) {
  if
  :: commits -> committed[resolver] = committed[resolver] | records
  :: else -> aborted[resolver] = aborted[resolver] | records
  fi;
  records = 0
}

#define D decisions[index]

inline apply_partition_marker() {
  if
#ifndef BUG_MARKER_WITHOUT_NUMBER
  :: index <= partition_marker -> D.unapplied = D.unapplied & ~BIT(PARTITION)
#endif
  :: D.epoch < partition_epoch -> D.unapplied = D.unapplied & ~BIT(PARTITION)
#ifndef BUG_MARKER_OVERTAKES_MARKER
  :: index > partition_marker && D.epoch > partition_epoch && open_records
#endif
  :: else ->
    resolve_records(PARTITION, open_records, D.is_commit);
    last_abort = (D.next_epoch != D.epoch -> 0 : (D.is_commit -> last_abort : index));
    next_sequence = (D.next_epoch == partition_epoch -> next_sequence : 0);
    partition_epoch = D.next_epoch;
    partition_marker = index;
    D.unapplied = D.unapplied & ~BIT(PARTITION)
  fi
}

inline apply_shard_marker() {
  if
  :: index > shard_marker ->
    shard_marker = index;
    if
    :: D.next_epoch > shard_epoch -> shard_epoch = D.next_epoch; shard_connection = NO_CONNECTION; follows_abort = false
    :: else
    fi;
#ifndef BUG_OFFSET_IGNORES_ABORT
    follows_abort = follows_abort || (!D.is_commit && D.epoch == shard_epoch)
#endif
  :: else
  fi;
  resolve_records(SHARD, pending_offsets[index], D.is_commit);
  D.unapplied = D.unapplied & ~BIT(SHARD)
}

/* The gateway's first step. It may turn the request into its second one. */
inline start_request() {
  if
  :: R.kind == ADD_PARTITION || R.kind == ADD_OFFSETS ->
    register_participant((R.kind == ADD_OFFSETS));
    end_binding[R.connection] = (result == OK && !IS_V2 -> number : end_binding[R.connection])
  :: R.kind == COMMIT || R.kind == ABORT -> end_transaction()
  :: R.kind == PRODUCE ->
    /* The append does not wait for the coordinator, but the acknowledgement does. */
    R.kind = APPEND;
    R.number = produce_binding[R.connection];
    if
    :: IS_V2 -> register_participant(PARTITION)
#ifdef BUG_ACKNOWLEDGE_WITHOUT_REGISTRATION
    :: IS_V2 -> result = OK
#else
    :: IS_V2 -> result = RETRY
#endif
    :: else -> result = (IS_LISTED(PARTITION) -> OK : FAILED)
    fi
  :: R.kind == COMMIT_OFFSET ->
    if
    :: IS_V2 -> register_participant(SHARD)
    :: else -> result = (IS_LISTED(SHARD) -> OK : FAILED)
    fi;
    if
    :: result == OK -> R.kind = WRITE_OFFSET; R.number = number; R.is_repeated = offset_binding[R.connection] == number
    :: else
    fi
  fi
}

inline finish_request() {
  if
  :: R.kind == APPEND ->
    first_result = result;
    append_batch();
    result = (first_result == OK -> result : first_result)
  :: R.kind == WRITE_OFFSET -> write_offset()
  :: else
  fi
}

inline clear_request() {
  R.kind = 0; R.transaction = 0; R.epoch = 0; R.connection = 0; R.sequence = 0; R.number = 0; R.is_repeated = false
}

/* The producer reconnects; a request in its second step, or not yet started, stays in flight. */
inline abandon_request(is_in_flight) {
  connection++;
  if
  :: is_in_flight ->
    requests[connection].kind = R.kind;
    requests[connection].transaction = R.transaction;
    requests[connection].epoch = R.epoch;
    requests[connection].connection = R.connection;
    requests[connection].sequence = R.sequence;
    requests[connection].number = R.number;
    requests[connection].is_repeated = R.is_repeated
  :: else
  fi;
  result = RETRY
}

#define HAS_SECOND_STEP (R.kind == APPEND || R.kind == WRITE_OFFSET)
#define COMMIT_STEP 4
#define ABORT_STEP 5

inline send_request() {
  index = 0;
  if
  :: step == 0 -> R.kind = ADD_PARTITION
  :: step == 1 -> R.kind = PRODUCE
  :: step == 2 -> R.kind = ADD_OFFSETS
  :: step == 3 -> R.kind = COMMIT_OFFSET
  :: step == COMMIT_STEP -> R.kind = COMMIT; commit_calls = commit_calls | BIT(transaction)
  :: step == ABORT_STEP -> R.kind = ABORT
  fi;
  R.transaction = transaction; R.epoch = client_epoch; R.connection = connection; R.sequence = client_sequence;
  if
  :: connection < MAX_FAULTS -> abandon_request(true)
  :: true ->
    start_request();
    if
    :: connection < MAX_FAULTS && HAS_SECOND_STEP -> abandon_request(true)
    :: true ->
      finish_request();
      if
      :: connection < MAX_FAULTS -> abandon_request(false)
      :: true
      fi
    fi
  fi;
  clear_request();
  if
  :: result == OK && step < COMMIT_STEP ->
    client_sequence = client_sequence + (step == 1);
    step = (IS_V2 && step == 1 -> 3 : step + 1)
  :: result == OK && step >= COMMIT_STEP ->
    commit_successes = commit_successes | (step == COMMIT_STEP -> BIT(transaction) : 0);
    transaction++;
    step = IS_V2;
    if
    :: IS_V2 -> client_epoch = epoch; client_sequence = 0
    :: else
    fi
  :: result == FAILED && step < COMMIT_STEP -> step = ABORT_STEP
  :: result == FAILED && step >= COMMIT_STEP -> transaction = TRANSACTION_COUNT
  :: else
  fi
}

inline check_invariants() {
  assert(((committed[PARTITION] | committed[SHARD]) & ~commit_calls) == 0);
  assert(((committed[PARTITION] | committed[SHARD] | commit_successes) & (aborted[PARTITION] | aborted[SHARD])) == 0);
  assert(pending_count || (commit_successes & ~(committed[PARTITION] & committed[SHARD])) == 0);
  for (cursor : 1 .. MAX_NUMBER) {
    assert(!pending_offsets[cursor] || HAS(decisions[cursor].unapplied, SHARD) ||
      (cursor == number && HAS(participants, SHARD)))
  }
  index = 0; cursor = 0; is_listed = false; result = 0; first_result = 0
}

active proctype run_cluster() {
  byte index, cursor;
  bool is_listed;
  mtype first_result;
  step = IS_V2;
end:
  do
  :: atomic {
    if
    :: transaction < TRANSACTION_COUNT -> send_request()
    /* A V1 client sends no EndTxn before it has added a participant. */
    :: transaction < TRANSACTION_COUNT && step > 0 && step < COMMIT_STEP -> step = ABORT_STEP
    :: connection > 0 ->
      select(index : 1 .. MAX_FAULTS);
      if
      :: HAS_SECOND_STEP -> finish_request(); clear_request()
      :: R.kind && !HAS_SECOND_STEP ->
        start_request();
        if
        :: !HAS_SECOND_STEP -> clear_request()
        :: else
        fi
      :: else
      fi
    :: number > 0 ->
      select(index : 1 .. MAX_NUMBER);
      if
      :: HAS(D.participants, PARTITION) -> apply_partition_marker()
      :: HAS(D.participants, SHARD) -> apply_shard_marker()
      :: D.is_pending && !D.unapplied -> D.is_pending = false; pending_count--
      :: else
      fi
    /* A timeout, or a new instance of the producer. */
    :: participants && fence_count < 1 -> fence_count++; close_transaction(ABORT, 1)
    :: fence_count < 1 -> fence_count++; close_transaction(ABORT, 1); previous_outcome = 0
    :: open_records && orphan_append != first_append ->
      find_pending(partition_epoch, BIT(PARTITION));
      if
      :: !is_listed && !(partition_epoch == epoch && HAS(participants, PARTITION)) ->
#ifndef BUG_ORPHAN_WITHOUT_FENCE
        if
        :: partition_epoch == epoch -> close_transaction(ABORT, 1)
        :: else
        fi;
#endif
        orphan_append = first_append
      :: else
      fi
#ifdef BUG_ORPHAN_WITHOUT_OFFSET
    :: open_records && orphan_append -> resolve_records(PARTITION, open_records, false)
#else
    :: open_records && orphan_append == first_append -> resolve_records(PARTITION, open_records, false)
#endif
    fi;
    check_invariants()
  }
  od
}
