/*
 * The consistent point of a promotion: the epoch tag, the barrier, the lease proof, the consent to sync and the floor.
 *
 * The cluster starts in sync-recover state 3. It may enter sync state 4, and may switch to async state 5 from either.
 * Write A goes to one shard. Once a client has seen it, write B goes to another. Leader 0 serves A, and leader 1 serves B.
 * Leader 2 is in the secondary site, and may append and expose either write at any time, which covers elections and
 * deposed leaders. Secondary node 0 receives A, and node 1 receives B: a second copy would only hide the loss of a node.
 *
 * Any step may be delayed forever, which covers cut links and dead nodes. Every timeout may fire at any moment.
 * promotion.pml proves the leases and the markers, and snapshot.pml the round, so each is one step here. The promotion is
 * checked in every state, with each secondary node missing in turn.
 */

#define A 0
#define B 1
#define SECONDARY_LEADER 2
#define NO_NODE 3
#define RECOVER 3
#define SYNC 4
#define ASYNC 5
/* The first epochs of the async states 2 and 5. */
#define EARLIER_EPOCH 10
#define ASYNC_EPOCH 20
#define NONE 255
#define HAS(set, node) (((set) >> (node)) & 1)
#define IS_MAJORITY(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)

/* The controller. */
byte active_id = RECOVER;
bool are_markers_committed, is_sync_proposed, is_barrier_released, is_barrier_complete, has_barrier_ended;

/* The leaders. */
byte state_id[3] = RECOVER, epoch[3] = EARLIER_EPOCH;
bool is_holding[3], has_restarted[3], has_reported_hold[3];
bool leader_has_lease;
byte snapshot_epoch;

/* Bit sets of the secondary nodes. */
byte holders[2], lease_holders, late_nodes, consenting_nodes, floor_nodes;

byte write_epoch[2] = NONE;
bool is_a_exposed, is_b_sync_write, is_b_both_sites_result;

hidden byte missing, survivors, is_closure_known, first_epoch, point, w;
hidden byte is_snapshot_complete, has_order, has_coverage, is_refused;
hidden byte i2_holds, i12_holds, i15_holds, is_available;

#define SURVIVES(write) ((holders[write] & survivors) != 0)
#define IS_RETAINED(write) (SURVIVES(write) && write_epoch[write] < point)
#define IS_COMPLETE(write, below, nodes) (write_epoch[write] >= below || (holders[write] & (nodes)) != 0)

/* choose_point is proof.choosePoint. The survivors may not know how complete their logs are. */
inline choose_point() {
  first_epoch = (consenting_nodes & survivors -> ASYNC_EPOCH : EARLIER_EPOCH);
  is_snapshot_complete = is_closure_known && snapshot_epoch != 0 &&
    IS_COMPLETE(A, snapshot_epoch, survivors) && IS_COMPLETE(B, snapshot_epoch, survivors);
  /* Neither write is below EARLIER_EPOCH, so that is a point in any case. */
  point = (is_snapshot_complete -> snapshot_epoch : EARLIER_EPOCH);
#ifdef WITHOUT_ORDER_PROOF
  has_order = true;
#else
  has_order = is_barrier_complete || !SURVIVES(B) || (holders[B] & survivors & ~late_nodes) != 0;
#endif
#ifdef WITHOUT_COVERAGE_PROOF
  has_coverage = true;
#else
  has_coverage = missing != A || is_closure_known && IS_COMPLETE(A, first_epoch, survivors);
#endif
  point = (point < first_epoch && has_order && has_coverage -> first_epoch : point);
  is_refused = false;
#ifndef WITHOUT_FLOOR_CHECK
  is_refused = (floor_nodes & survivors) != 0 && snapshot_epoch > point && snapshot_epoch > first_epoch;
#endif
#ifndef WITHOUT_SYNC_CHECK
  for (w : A .. B) {
    is_refused = is_refused || SURVIVES(w) && write_epoch[w] >= point && write_epoch[w] < first_epoch
  }
#endif
  skip
}

inline check_promotions() {
  for (missing : 0 .. NO_NODE) {
    for (is_closure_known : 0 .. 1) {
      survivors = 7 & ~(1 << missing);
      choose_point();
      i12_holds = is_refused || !IS_RETAINED(B) || IS_RETAINED(A);
      assert(i12_holds);
      /* A write that does not survive has lost a replica in each site. */
      i2_holds = is_refused || !is_b_sync_write || !SURVIVES(B) || IS_RETAINED(B);
      assert(i2_holds);
      i15_holds = is_refused || !is_b_both_sites_result || !SURVIVES(B) || IS_RETAINED(B);
      assert(i15_holds);
      /* With the whole site, only a late write without a known barrier causes a refusal. */
      is_available = !is_refused || missing != NO_NODE || !is_closure_known || late_nodes != 0 && !is_barrier_complete;
      assert(is_available)
    }
  }
  skip
}

#ifdef WITHOUT_MARKERS_BEFORE_CONSENT
#define MAY_PROPOSE_SYNC true
#else
#define MAY_PROPOSE_SYNC are_markers_committed
#endif

#ifdef WITHOUT_CONSENT
#define HAS_CONSENT true
#else
#define HAS_CONSENT IS_MAJORITY(consenting_nodes)
#endif

active proctype controller() {
end:
  do
  :: d_step { active_id == RECOVER && (!is_a_exposed || holders[A]) -> are_markers_committed = true }
  :: d_step { active_id == RECOVER && MAY_PROPOSE_SYNC -> is_sync_proposed = true }
  :: d_step { active_id == RECOVER && are_markers_committed && is_sync_proposed && HAS_CONSENT -> active_id = SYNC }
  :: d_step { active_id != ASYNC -> leader_has_lease = !leader_has_lease }
  :: d_step { lease_holders == 0 && !leader_has_lease -> active_id = ASYNC }
  :: d_step { state_id[0] == ASYNC && state_id[1] == ASYNC -> is_barrier_released = true }
  :: d_step { /* The barrier completes or times out. The survivors know the result from this step on. */
    active_id == ASYNC && !has_barrier_ended ->
    has_barrier_ended = true;
    is_barrier_complete = has_reported_hold[0] && has_reported_hold[1]
  }
  :: d_step { /* The messages of a round carry the state ID to every leader. */
    snapshot_epoch == 0 && state_id[0] == state_id[1] && state_id[1] == state_id[2] ->
    snapshot_epoch = epoch[0] + 1;
    epoch[0] = snapshot_epoch;
    epoch[1] = snapshot_epoch;
    epoch[2] = snapshot_epoch
  }
  :: d_step { check_promotions() }
  od
}

#ifdef WITHOUT_LEADER_LEASE
#define MAY_APPEND(node) true
#else
#define MAY_APPEND(node) (node != SECONDARY_LEADER || leader_has_lease || state_id[node] == ASYNC)
#endif

#ifdef WITHOUT_BARRIER
#define MAY_ANSWER(node) true
#else
#define MAY_ANSWER(node) !is_holding[node]
#endif

#ifdef WITHOUT_SECONDARY_HOLD
#define MAY_TIME_OUT(node) true
#else
#define MAY_TIME_OUT(node) (node != SECONDARY_LEADER)
#endif

#if defined(WITHOUT_TIMEOUT_CHECK)
#define HAS_HELD(node) (state_id[node] == ASYNC && !has_restarted[node])
#elif defined(WITHOUT_RESTART_CHECK)
#define HAS_HELD(node) is_holding[node]
#else
#define HAS_HELD(node) (is_holding[node] && !has_restarted[node])
#endif

#ifdef WITHOUT_FLOOR_MAJORITY
#define IS_FLOOR_CONFIRMED (floor_nodes != 0)
#else
#define IS_FLOOR_CONFIRMED IS_MAJORITY(floor_nodes)
#endif

#ifdef WITHOUT_FLOOR
#define IS_IN_BOTH_SITES(write) (holders[write] != 0)
#else
#define IS_IN_BOTH_SITES(write) (IS_FLOOR_CONFIRMED && write_epoch[write] < snapshot_epoch)
#endif

inline serve_write(node, write) {
  if
  :: d_step { write_epoch[write] == NONE && (write == A || is_a_exposed) && MAY_APPEND(node) -> write_epoch[write] = epoch[node] }
  :: d_step { /* An acknowledgment, a read, a failed condition or a replayed result exposes the committed write. */
    write_epoch[write] <= epoch[node] && MAY_ANSWER(node) && (holders[write] || state_id[node] == ASYNC || !are_markers_committed) ->
    is_a_exposed = true; /* B exists only after that. */
    is_b_sync_write = is_b_sync_write || write == B && state_id[node] == SYNC;
    is_b_both_sites_result = is_b_both_sites_result || write == B && IS_IN_BOTH_SITES(B)
  }
  fi
}

active [3] proctype leader() {
  byte node = _pid - 1;
end:
  do
  :: serve_write(node, (node == 1))
  :: serve_write(node, (node != 0))
  :: d_step { state_id[node] == RECOVER && active_id == SYNC -> state_id[node] = SYNC }
  :: d_step {
    state_id[node] != ASYNC && active_id == ASYNC ->
    state_id[node] = ASYNC;
#ifndef WITHOUT_TAG
    epoch[node] = ASYNC_EPOCH;
#endif
    is_holding[node] = true
  }
  :: d_step { is_barrier_released && node != SECONDARY_LEADER && HAS_HELD(node) -> has_reported_hold[node] = true; is_holding[node] = false }
  :: d_step { is_holding[node] && (is_barrier_released || has_barrier_ended || MAY_TIME_OUT(node)) -> is_holding[node] = false }
  :: d_step { node == 0 && state_id[node] == ASYNC -> is_holding[node] = true; has_restarted[node] = true }
  od
}

inline receive_write(node, write) {
  d_step {
    write_epoch[write] != NONE && node == write && !HAS(holders[write], node) ->
    holders[write] = holders[write] | 1 << node;
    late_nodes = late_nodes | (write == B && write_epoch[B] < ASYNC_EPOCH && !HAS(lease_holders, node)) << node
  }
}

active [3] proctype secondary_node() {
  byte node = _pid - 4;
end:
  do
  :: receive_write(node, A)
  :: receive_write(node, B)
  :: d_step { /* A lease covers everything that has arrived before it. Only the shard of B needs one. */
    active_id != ASYNC && node == B ->
    lease_holders = lease_holders | 1 << node;
    late_nodes = late_nodes & ~(1 << node)
  }
  :: d_step { HAS(lease_holders, node) -> lease_holders = lease_holders & ~(1 << node) }
  :: d_step { /* Here and for the floor, every promotion sees a majority as it would see all three nodes. */
    is_sync_proposed && !IS_MAJORITY(consenting_nodes) ->
    consenting_nodes = consenting_nodes | 1 << node
  }
  :: d_step {
    snapshot_epoch != 0 && !IS_MAJORITY(floor_nodes) && IS_COMPLETE(A, snapshot_epoch, 7) && IS_COMPLETE(B, snapshot_epoch, 7) ->
    floor_nodes = floor_nodes | 1 << node
  }
  od
}
