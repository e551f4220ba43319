/*
 * The batches of one version 1 transactional producer for one partition, with a client that
 * pipelines them, abandons connections, and after an abort reuses the sequences of unacknowledged
 * batches. transactions.pml has the coordinator and the markers; here both are one atomic step.
 *
 * Each batch has one record. The client sends its batches in any order, and takes a plain success
 * for that of all earlier ones, as librdkafka does. With ABORT_ENDS_EPOCH it is librdkafka 2. With
 * KAFKAJS it has one batch in flight, is never refused for a stamp, and duplicates are compared.
 *
 * A committed transaction must have exactly its own records. Each BUG_* macro removes one rule.
 */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define MAX_BATCH_COUNT 2
#define MAX_SEQUENCE (TRANSACTION_COUNT * MAX_BATCH_COUNT)
#define RECORD(batch) ((number - 1) * MAX_BATCH_COUNT + (batch))
#define ALL_BATCHES (BIT(batch_count) - 1)
#ifdef KAFKAJS
#define MAY_SEND(batch) (acknowledged == BIT(batch) - 1)
#else
#define MAY_SEND(batch) true
#endif

mtype = { CUMULATIVE_SUCCESS, SINGLE_SUCCESS, RETRY, FAILED }

/* The requests of each connection: epoch, sequence, record. They can arrive after its close. */
chan requests[MAX_FAULTS + 1] = [MAX_BATCH_COUNT] of { byte, byte, byte };

/* Gateway, by connection. */
byte stamps[MAX_FAULTS + 1], refusal_numbers[MAX_FAULTS + 1], refused_sequences[MAX_FAULTS + 1];

/* Coordinator and partition. */
byte number = 1, epoch, last_abort, next_sequence, open_sequence, open_records;
byte stored_records[MAX_SEQUENCE];

/* Producer. The sets are of the present transaction's batches. */
byte connection, first_sequence, batch_count = MAX_BATCH_COUNT, in_flight, acknowledged;
bool must_abort;

inline append_batch() {
  if
  :: HAS(refused_sequences[index], sequence) -> stamps[index] = refusal_numbers[index]
  :: else
  fi;
#ifdef KAFKAJS
  stamps[index] = number;
#endif
  needs_stamp = last_abort && stamps[index] <= last_abort;
#ifdef BUG_STAMP_FOR_FIRST_BATCH_ONLY
  needs_stamp = needs_stamp && !open_records;
#endif
#ifdef BUG_CUMULATIVE_SUCCESS_AFTER_ABORT
  result = CUMULATIVE_SUCCESS;
#else
  result = (last_abort -> SINGLE_SUCCESS : CUMULATIVE_SUCCESS);
#endif
  if
  :: batch_epoch < epoch -> result = FAILED
  :: batch_epoch == epoch && needs_stamp ->
    refused_sequences[index] =
      (refusal_numbers[index] == number -> refused_sequences[index] : 0) | BIT(sequence);
    refusal_numbers[index] = number;
    result = RETRY
  :: else ->
    if
    :: sequence > next_sequence -> result = RETRY
    :: sequence < open_sequence -> result = FAILED
    :: sequence == next_sequence ->
      stored_records[sequence] = record;
      open_records = open_records | BIT(record);
      next_sequence++
    :: else ->
#if defined(KAFKAJS) && !defined(BUG_DUPLICATE_WITHOUT_COMPARISON)
      result = (stored_records[sequence] == record -> result : FAILED)
#else
      skip
#endif
    fi
  fi
}

inline handle_response() {
  batch = sequence - first_sequence;
  in_flight = in_flight & ~BIT(batch);
#ifdef ABORT_ENDS_EPOCH
  assert(result != FAILED && result != SINGLE_SUCCESS);
#endif
  if
  :: result == CUMULATIVE_SUCCESS -> acknowledged = acknowledged | (BIT(batch + 1) - 1)
  :: result == SINGLE_SUCCESS -> acknowledged = acknowledged | BIT(batch)
  :: result == FAILED -> must_abort = true
  :: else
  fi
}

inline begin_next_transaction() {
  first_sequence = first_sequence + HAS(acknowledged, 0) + HAS(acknowledged, 1);
  open_sequence = next_sequence;
  open_records = 0;
  acknowledged = 0;
  must_abort = false;
  number++;
  select(batch_count : 1 .. MAX_BATCH_COUNT)
}

active proctype run_producer() {
  byte index, batch, batch_epoch, sequence, record;
  bool needs_stamp;
  mtype result;
end:
  do
  :: atomic {
    number <= TRANSACTION_COUNT;
    if
    :: !must_abort ->
      select(batch : 0 .. MAX_BATCH_COUNT - 1);
      if
      :: batch < batch_count && !HAS(in_flight | acknowledged, batch) && MAY_SEND(batch) ->
        in_flight = in_flight | BIT(batch);
        requests[connection] ! epoch, first_sequence + batch, RECORD(batch)
      :: else
      fi
    :: true ->
      select(index : 0 .. MAX_FAULTS);
      if
      :: len(requests[index]) > 0 ->
        requests[index] ? batch_epoch, sequence, record;
        append_batch();
        if
        :: index == connection -> handle_response()
        :: else
        fi
      :: else
      fi
    :: connection < MAX_FAULTS -> connection++; in_flight = 0
    :: !in_flight && !must_abort && acknowledged == ALL_BATCHES ->
      assert(open_records == ALL_BATCHES << RECORD(0));
      begin_next_transaction()
    :: !in_flight ->
      last_abort = number;
      begin_next_transaction();
#ifdef ABORT_ENDS_EPOCH
      epoch++;
      last_abort = 0; first_sequence = 0; next_sequence = 0; open_sequence = 0
#endif
    fi;
    index = 0; batch = 0; batch_epoch = 0; sequence = 0; record = 0; needs_stamp = false; result = 0
  }
  od
}
