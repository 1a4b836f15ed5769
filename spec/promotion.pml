/*
 * Replication modes, leases, controller failover, recovery markers and the promotion verdict.
 *
 * The model has three controllers that share a committed log, one shard, and three secondary storage
 * nodes. A lost message or a cut link is a transition that is not taken. The primary site can be
 * destroyed in any state, so check_verdict runs after every transition, for every majority of
 * survivors and every kind of evidence. spec/README.md lists the abstractions.
 *
 * WITH_GUARD replaces the leases and the shard with the manual policy and the arbiter. It checks that their
 * limit is never below an activated state ID, so it can stand in for the highest acknowledged ID.
 *
 * Each WITHOUT_* macro removes one mechanism. spec/check expects a counterexample for each.
 */

#ifndef MAX_STATE_ID
#define MAX_STATE_ID 8
#endif
#define LEASE_TICKS 2
#define SERVER_COUNT 3

#define IS_SYNC(id) ((id) % 3 == 1)
#define IS_ASYNC(id) ((id) % 3 == 2)
#define IS_RECOVER(id) ((id) % 3 == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
/* The lowest async ID that is not below id. */
#define NEXT_ASYNC(id) ((id) + 2 - (id) % 3)
/* The IDs from first through last, as a bit set. */
#define ID_RANGE(first, last) (((1 << ((last) + 1)) - 1) & ~((1 << (first)) - 1))
#define SYNC_IDS 1170 /* 1, 4, 7 and 10 */

/* The controllers' committed log. */
byte state_id = 1;

/*
 * The controller processes. Controller 0 is the leader, so a failover permutes them. lease_wait is the
 * number of ticks until every lease that a controller has heard of has expired.
 */
byte lease_wait[3];
byte deposed_state_id;      /* The last state of a deposed leader that has not noticed yet, or 0. */
byte prepare_acks;          /* The nodes that acknowledged the prepared state, as a bit set. */

/* The secondary nodes. known_id is the higher of the durable active and prepared IDs. */
byte known_id[SERVER_COUNT] = 1;

/* The lease of node 0. Nodes are symmetric, and the verdict uses one lease. */
byte request_left;          /* Ticks left of the lease that the request in flight asks for. */
byte grant_state_id;        /* The state of the grant in flight, or 0. */
byte lease_left;
byte lease_state_id;

/* The shard. */
byte shard_state_id = 1;    /* The active ID of the leader's node. */
byte marker;                /* The latest marker in the leader's log. */
byte committed_marker;
byte secondary_marker;      /* The latest marker that the secondary knows to be committed. */
short single_site_ids;      /* The IDs of the acknowledged writes that the secondary lacks. */
byte highest_acked_id;

#ifdef WITH_GUARD
/* A guard is the primary's promise about switches to async: an enrolled arbiter ID, GUARD_MANUAL, or 0 for none. */
#define MAX_ARBITER_ID 2
#define GUARD_MANUAL 3
#ifndef MAX_VERSION
#define MAX_VERSION 2 /* 1 or 2 */
#endif
#define IS_MAJORITY(nodes) (((nodes) & ((nodes) - 1)) != 0)

/* The committed log. The primary honors the guards from oldest_version through guard_version. */
byte guards[MAX_VERSION + 1];
byte guarded_after_id[MAX_VERSION + 1] = 1;
byte guard_version, oldest_version;
byte forced_id;

byte node_version[SERVER_COUNT];

byte arbiter_id = 1;
byte arbiter_state_id;
bool is_arbiter_fenced;
byte recorded_by;           /* The ID of the arbiter that acknowledged the next async state to the leader, or 0. */

/* A fence against a primary that keeps running: first the arbiter's reply, then nodes 0 and 1. */
byte fence_arbiter_id, fence_state_id;
bool are_nodes_fenced;

hidden byte known_version, announced_id, guard_limit, proof_holds, fence_holds;

#define IS_HONORED(version) ((version) < oldest_version || guards[version] == 0 || guards[version] == recorded_by)
#ifdef WITHOUT_ANNOUNCEMENT
#define IS_ANNOUNCED (prepare_acks != 0)
#else
#define IS_ANNOUNCED IS_MAJORITY(prepare_acks)
#endif
#define GUARDS_SATISFIED (IS_ANNOUNCED || (IS_HONORED(0) && IS_HONORED(1) && IS_HONORED(MAX_VERSION)))
#define IS_UNFENCED(node) (!are_nodes_fenced || (node) == 2)
#ifdef WITHOUT_ARBITER_FENCE
#define ARBITER_ACCEPTS true
#else
#define ARBITER_ACCEPTS (!is_arbiter_fenced)
#endif
#ifdef WITHOUT_PREVIOUS_GUARD
#define GUARD_PERSISTED true
#else
#define HAS_GUARD(node) (node_version[node] == guard_version)
#define GUARD_PERSISTED (HAS_GUARD(0) + HAS_GUARD(1) + HAS_GUARD(2) >= 2)
#endif

/* Sets guard_limit to the highest state ID that nodes a and b, with a reply of the arbiter, cannot rule out. */
inline compute_guard_limit(a, b, reply_id, reply_state_id) {
  known_version = MAX(node_version[a], node_version[b]);
  announced_id = MAX(known_id[a], known_id[b]);
#ifndef WITHOUT_GUARD_START
  announced_id = MAX(announced_id, guarded_after_id[known_version]);
#endif
  guard_limit = NEXT_ASYNC(announced_id);
  if
  :: announced_id < guard_limit && forced_id != guard_limit /* The report's assumption. */ &&
     (guards[known_version] == GUARD_MANUAL ||
      (reply_id != 0 && guards[known_version] == reply_id && reply_state_id < guard_limit)) -> guard_limit--
  :: else -> skip
  fi
}

inline set_guard(guard) {
  guard_version < MAX_VERSION && guards[guard_version] != guard ->
  guard_version++; guards[guard_version] = guard; guarded_after_id[guard_version] = state_id
}

inline announce_async(node) {
  IS_UNFENCED(node) -> known_id[node] = NEXT_ASYNC(state_id); prepare_acks = prepare_acks | (1 << node)
}
#else
#define GUARDS_SATISFIED true
#define IS_UNFENCED(node) true
#endif

hidden byte swapped_wait, survivor_id, upper_id, absent_node, evidence;
hidden short named_ids;
hidden byte i2_holds, i5_holds, i6_holds, i7_holds, i8_holds;

#ifdef ONLY_VERDICT
#define CHECK_MODE(holds) skip
#else
#define CHECK_MODE(holds) assert(holds)
#endif

/* evidence: 0 is none, 1 the time at which the primary stopped, 2 the highest acknowledged ID. */
inline check_verdict() {
  for (absent_node : 0 .. SERVER_COUNT - 1) {
    survivor_id = MAX(known_id[(absent_node + 1) % SERVER_COUNT], known_id[(absent_node + 2) % SERVER_COUNT]);
    i5_holds = state_id <= NEXT_ASYNC(survivor_id);
    CHECK_MODE(i5_holds);
#ifdef WITH_GUARD
    compute_guard_limit((absent_node + 1) % SERVER_COUNT, (absent_node + 2) % SERVER_COUNT, arbiter_id, arbiter_state_id);
    proof_holds = state_id <= guard_limit;
    assert(proof_holds);
#endif
    for (evidence : 0 .. 2) {
      upper_id = NEXT_ASYNC(survivor_id);
      if
      :: evidence == 1 && lease_left > 0 -> upper_id = MIN(upper_id, NEXT_ASYNC(lease_state_id + 1) - 1)
      :: evidence == 2 -> upper_id = MIN(upper_id, highest_acked_id)
      :: else -> skip
      fi;
      named_ids = ID_RANGE(secondary_marker + 2, upper_id) & ~SYNC_IDS;
      i8_holds = (single_site_ids & ~named_ids) == 0;
      assert(i8_holds)
    }
  }
#ifdef WITH_GUARD
  compute_guard_limit(0, 1, fence_arbiter_id, fence_state_id);
  fence_holds = !are_nodes_fenced || state_id <= guard_limit;
  assert(fence_holds)
#endif
}

inline replicate_log() {
  single_site_ids = 0;
  committed_marker = marker
}

inline acknowledge_write() {
  highest_acked_id = shard_state_id;
  i6_holds = !(IS_ASYNC(shard_state_id) && lease_left > 0 && lease_state_id < shard_state_id);
  CHECK_MODE(i6_holds);
  i2_holds = !IS_SYNC(shard_state_id) || single_site_ids == 0;
  CHECK_MODE(i2_holds)
}

inline activate_state(id) {
  state_id = id;
#ifdef WITH_GUARD
  recorded_by = 0;
#endif
  prepare_acks = 0
}

inline decrement_timer(timer) {
  timer = MAX(timer, 1) - 1
}

/* Controller 1 succeeds the leader, and asks one other controller for its wait, which makes a quorum. */
inline fail_over(other) {
  d_step {
    swapped_wait = lease_wait[1];
#ifndef WITHOUT_FAILOVER_WAIT
    swapped_wait = MAX(swapped_wait, lease_wait[other]);
#endif
#ifdef WITHOUT_QUORUM_ROUND
    deposed_state_id = state_id;
#endif
    lease_wait[1] = lease_wait[0]; lease_wait[0] = swapped_wait; prepare_acks = 0
  }
}

inline prepare_node(node) {
  IS_UNFENCED(node) -> known_id[node] = state_id + 1;
  prepare_acks = prepare_acks | (1 << node)
}

#ifdef WITHOUT_LEASE
#define LEASES_EXPIRED true
#else
#define LEASES_EXPIRED (lease_wait[0] == 0)
#endif

#ifdef WITHOUT_PREPARED_STATE
#define MAJORITY_PREPARED true
#else
#define MAJORITY_PREPARED ((prepare_acks & (prepare_acks - 1)) != 0)
#endif

#ifdef WITHOUT_MARKER_COMMIT
#define SHARD_RECOVERED (marker == state_id)
#else
#define SHARD_RECOVERED (committed_marker == state_id)
#endif

#ifdef WITHOUT_MARKER_RULE
#define MAJORITY_RULE (!IS_SYNC(shard_state_id))
#else
#define MAJORITY_RULE (IS_ASYNC(shard_state_id) || (IS_RECOVER(shard_state_id) && marker != shard_state_id))
#endif

active proctype cluster() {
#ifdef WITH_GUARD
  if
  :: skip
  :: guards[0] = GUARD_MANUAL
  :: guards[0] = arbiter_id
  fi;
#endif
  do
  :: atomic {
    if
#ifdef WITH_GUARD
    /* An operator changes the policy or removes the arbiter, or the leader enrolls the running arbiter. */
    :: set_guard(0)
    :: set_guard(GUARD_MANUAL)
    :: set_guard(arbiter_id)
    :: IS_UNFENCED(0) -> node_version[0] = guard_version
    :: IS_UNFENCED(1) -> node_version[1] = guard_version
    :: node_version[2] = guard_version
    :: GUARD_PERSISTED -> oldest_version = guard_version

    /* The leader announces the next async state, or an operator forces it. A new leader starts again. */
    :: !IS_ASYNC(state_id) && NEXT_ASYNC(state_id) <= MAX_STATE_ID ->
      if
      :: announce_async(0)
      :: announce_async(1)
      :: announce_async(2)
      :: ARBITER_ACCEPTS -> arbiter_state_id = NEXT_ASYNC(state_id); recorded_by = arbiter_id
      :: forced_id = NEXT_ASYNC(state_id); activate_state(forced_id)
      :: recorded_by = 0; prepare_acks = 0
      fi

    /* The arbiter restarts with an empty or rolled-back disk. */
    :: arbiter_id < MAX_ARBITER_ID ->
#ifndef WITHOUT_ARBITER_ID
      arbiter_id++;
#endif
      arbiter_state_id = 0; is_arbiter_fenced = false

    :: fence_arbiter_id == 0 -> is_arbiter_fenced = true; fence_arbiter_id = arbiter_id; fence_state_id = arbiter_state_id
    :: are_nodes_fenced = true
#else
    /* Time. */
    :: d_step {
      decrement_timer(lease_wait[0]); decrement_timer(lease_wait[1]); decrement_timer(lease_wait[2]);
      decrement_timer(request_left); decrement_timer(lease_left);
      grant_state_id = (request_left > 0 -> grant_state_id : 0);
      lease_state_id = (lease_left > 0 -> lease_state_id : 0)
    }

    /* Leases. The holder counts from its request. A grant needs a round to one follower, which notes it. */
    :: request_left == 0 -> request_left = LEASE_TICKS
    :: request_left > 0 && grant_state_id == 0 ->
      grant_state_id = state_id; lease_wait[0] = LEASE_TICKS; lease_wait[1] = LEASE_TICKS
    :: request_left > 0 && grant_state_id == 0 && deposed_state_id > 0 -> grant_state_id = deposed_state_id
    :: grant_state_id > 0 ->
      lease_left = request_left; lease_state_id = grant_state_id; request_left = 0; grant_state_id = 0

    /* Controller failover. The followers are symmetric. One that restarts assumes a lease from its start. */
    :: d_step { swapped_wait = lease_wait[1]; lease_wait[1] = lease_wait[2]; lease_wait[2] = swapped_wait }
    :: fail_over(0)
    :: fail_over(2)
#ifdef WITHOUT_RESTART_WAIT
    :: lease_wait[1] = 0
#else
    :: lease_wait[1] = LEASE_TICKS
#endif
#endif

    /* Mode changes. */
    :: !IS_ASYNC(state_id) && NEXT_ASYNC(state_id) <= MAX_STATE_ID && LEASES_EXPIRED && GUARDS_SATISFIED ->
      activate_state(NEXT_ASYNC(state_id))
    :: IS_ASYNC(state_id) && state_id < MAX_STATE_ID ->
      if
      :: prepare_node(0)
      :: prepare_node(1)
      :: prepare_node(2)
      :: MAJORITY_PREPARED -> activate_state(state_id + 1)
      fi
    :: IS_RECOVER(state_id) && state_id < MAX_STATE_ID && SHARD_RECOVERED ->
      activate_state(state_id + 1);
      i7_holds = single_site_ids == 0;
      CHECK_MODE(i7_holds)

    /* Nodes adopt the active state. */
    :: IS_UNFENCED(0) && known_id[0] < state_id -> known_id[0] = state_id
    :: IS_UNFENCED(1) && known_id[1] < state_id -> known_id[1] = state_id
    :: known_id[2] < state_id -> known_id[2] = state_id

    /* Node 2 loses its disk. Its admission carries the active state and voids its acknowledgment. */
    :: known_id[2] > state_id ->
      known_id[2] = state_id;
#ifndef WITHOUT_STORE_CHECK
      prepare_acks = prepare_acks & 3
#endif

#ifndef WITH_GUARD
    /* The shard. */
    :: shard_state_id < state_id -> shard_state_id = state_id
    :: MAJORITY_RULE -> single_site_ids = single_site_ids | (1 << shard_state_id); acknowledge_write()
    :: replicate_log(); acknowledge_write()
    :: replicate_log()
    :: IS_RECOVER(shard_state_id) && marker != shard_state_id -> marker = shard_state_id
    :: marker != committed_marker -> marker = committed_marker /* An election drops an uncommitted marker. */
    :: secondary_marker != committed_marker -> secondary_marker = committed_marker
#endif
    fi;
    d_step { check_verdict(); skip }
  }
  od
}
