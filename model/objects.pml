/*
 * One partition and one region's bucket, across a fork of the partition's history. History 0 is the
 * original. A single-copy recovery, or a restored copy of the cluster, starts history 1 from any
 * prefix of it, and reuses the offsets after that prefix. Replica N follows history N at its own
 * pace, and can pause between any two steps. Each history is an atomic log.
 *
 * A record's value is the history that wrote it. A leader seals the records so far with the id of
 * its upload epoch, and an object names the epoch that covers it.
 *
 * Each BUG_* macro removes one rule; the check script expects an assertion to fail for each.
 */
#define BIT(n) (1 << (n))
#define PREFIX(bits, count) ((bits) & (BIT(count) - 1))
#define MAX_ENTRIES 4
#define MAX_EPOCHS 3
/* No step of one object depends on another. */
#define MAX_OBJECTS 1

/* The replicated state after some entries. Bit N of values is the record at offset N. */
typedef Snapshot { byte start_offset; byte end_offset; byte values; byte sealed_offsets[MAX_EPOCHS] }
typedef History { Snapshot states[MAX_ENTRIES + 1]; byte entry_count; byte leader_epoch }
/* It holds the offsets from 0. Deleted objects keep their slots. */
typedef Object { bool exists; byte end_offset; byte values; byte epoch; bit writer }
typedef Replica { byte applied_index; byte selected_objects; bool has_selected; bool has_checked }

History histories[2];
Replica replicas[2];
Object objects[MAX_OBJECTS];
byte object_count;
byte epoch_count = 1;
bool is_forked;
hidden byte epoch_index;

#define LATEST(h) histories[h].states[histories[h].entry_count]
#define APPLIED(h) histories[h].states[replicas[h].applied_index]
#define HAS_SPACE(h) (histories[h].entry_count < MAX_ENTRIES)
/* With COPY both histories run, and the original owns the bucket. Otherwise the original has ended. */
#ifdef COPY
#define IS_RUNNING(h) ((h) == 0 || is_forked)
#define CURRENT 0
#else
#define IS_RUNNING(h) ((h) == is_forked)
#define CURRENT is_forked
#endif
#define EXISTS(h) ((h) == 0 || is_forked)

inline copy_state(target, source) {
  target.start_offset = source.start_offset;
  target.end_offset = source.end_offset;
  target.values = source.values;
  for (epoch_index : 0 .. MAX_EPOCHS - 1) { target.sealed_offsets[epoch_index] = source.sealed_offsets[epoch_index] }
}

inline append_entry(h) {
  copy_state(histories[h].states[histories[h].entry_count + 1], LATEST(h));
  histories[h].entry_count++
}

inline elect_leader(h) {
  histories[h].leader_epoch = epoch_count;
  epoch_count++
}

#ifdef BUG_VALID_IGNORES_END_OFFSET
#define IS_VALID(h, o) (objects[o].exists && APPLIED(h).sealed_offsets[objects[o].epoch] > 0)
#else
#define IS_VALID(h, o) (objects[o].exists && APPLIED(h).sealed_offsets[objects[o].epoch] >= objects[o].end_offset)
#endif
#ifdef BUG_UPLOAD_PAST_SEAL
#define UPLOAD_END(h, e) APPLIED(h).end_offset
#else
#define UPLOAD_END(h, e) APPLIED(h).sealed_offsets[e]
#endif
#define CAN_UPLOAD(h, e) (EXISTS(h) && object_count < MAX_OBJECTS && APPLIED(h).sealed_offsets[e] > 0)

inline upload_object(h, e) {
  objects[object_count].exists = true;
  objects[object_count].end_offset = UPLOAD_END(h, e);
  objects[object_count].values = PREFIX(APPLIED(h).values, UPLOAD_END(h, e));
  objects[object_count].epoch = e;
  objects[object_count].writer = h;
  object_count++
}

active [2] proctype run_history() {
  bit h = _pid;
  byte o;
end:
  do
  :: d_step { IS_RUNNING(h) && HAS_SPACE(h) ->
       append_entry(h);
       LATEST(h).values = LATEST(h).values | (h << LATEST(h).end_offset);
       LATEST(h).end_offset++ }
  :: d_step { IS_RUNNING(h) && HAS_SPACE(h) && LATEST(h).end_offset > LATEST(h).sealed_offsets[histories[h].leader_epoch] ->
       append_entry(h);
       LATEST(h).sealed_offsets[histories[h].leader_epoch] = LATEST(h).end_offset }
  :: d_step { IS_RUNNING(h) && HAS_SPACE(h) && LATEST(h).start_offset < LATEST(h).end_offset ->
       append_entry(h);
       LATEST(h).start_offset = LATEST(h).end_offset }
  :: d_step { IS_RUNNING(h) && epoch_count < MAX_EPOCHS - 1 + is_forked && HAS_SPACE(h) -> elect_leader(h) }
#ifdef BUG_SEAL_IS_FORWARDED
  :: d_step { h == 1 && is_forked && HAS_SPACE(1) ->
       append_entry(1);
       LATEST(1).sealed_offsets[histories[0].leader_epoch] = LATEST(1).end_offset }
#endif
  :: d_step { EXISTS(h) && replicas[h].applied_index < histories[h].entry_count -> replicas[h].applied_index++ }
  :: d_step { CAN_UPLOAD(h, 0) -> upload_object(h, 0) }
  :: d_step { CAN_UPLOAD(h, 1) -> upload_object(h, 1) }
  :: d_step { CAN_UPLOAD(h, 2) -> upload_object(h, 2) }

  /* A valid object holds the records of the reader's history. */
  :: d_step { EXISTS(h) ->
       for (o : 0 .. MAX_OBJECTS - 1) {
         assert(!IS_VALID(h, o) || (objects[o].end_offset <= APPLIED(h).end_offset &&
                                    objects[o].values == PREFIX(APPLIED(h).values, objects[o].end_offset)))
       }
       o = 0 }

  /* Collection: select the expired objects, check membership and ownership, delete the selection. */
  :: d_step { EXISTS(h) && !replicas[h].has_selected && APPLIED(h).start_offset > 0 ->
       for (o : 0 .. MAX_OBJECTS - 1) {
         replicas[h].selected_objects = replicas[h].selected_objects |
             ((objects[o].exists && objects[o].end_offset <= APPLIED(h).start_offset) << o)
       }
       o = 0;
       replicas[h].has_selected = true }
#ifdef BUG_CHECK_BEFORE_SELECTION
  :: d_step { h == CURRENT && !replicas[h].has_checked -> replicas[h].has_checked = true }
#elif defined(BUG_DELETE_WITHOUT_CHECK)
  :: d_step { replicas[h].has_selected && !replicas[h].has_checked -> replicas[h].has_checked = true }
#else
  :: d_step { h == CURRENT && replicas[h].has_selected && !replicas[h].has_checked -> replicas[h].has_checked = true }
#endif
  /* Only a deletion that the original had committed can remove records that a recovery retains. */
  :: d_step { replicas[h].has_selected && replicas[h].has_checked ->
       for (o : 0 .. MAX_OBJECTS - 1) {
         if
         :: replicas[h].selected_objects & BIT(o) ->
            assert(objects[o].writer != CURRENT || objects[o].end_offset <= LATEST(CURRENT).start_offset);
            objects[o].exists = false
         :: else
         fi
       }
       o = 0;
       replicas[h].selected_objects = 0;
       replicas[h].has_selected = false;
       replicas[h].has_checked = false }
  od
}

active proctype fork_history() {
  byte entry_count;
  byte entry;
  atomic {
    select (entry_count : 0 .. histories[0].entry_count);
    d_step {
      for (entry : 0 .. entry_count) { copy_state(histories[1].states[entry], histories[0].states[entry]) }
      histories[1].entry_count = entry_count;
#ifdef BUG_EPOCH_ID_IS_STORED
      histories[1].leader_epoch = histories[0].leader_epoch;
#else
      elect_leader(1);
#endif
      is_forked = true;
      entry = 0;
      entry_count = 0
    }
  }
}
