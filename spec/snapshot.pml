/*
 * Snapshot rounds with clock-free epochs.
 *
 * Three nodes are the voters of two shards. Write 0 goes to shard 0. Once a client has seen it, write 1 goes to shard 1.
 * Leaders change, deposed leaders do not notice, nodes restart, and any step may be delayed forever, which covers dead
 * and paused nodes. Every timeout may fire at any moment, which covers all clocks. Messages are never consumed, so they
 * may be duplicated and reordered. A secondary replica of shard 1 may be promoted in any state.
 */

#define SERVER_COUNT 3
#ifndef MAX_EPOCH
#define MAX_EPOCH 1
#define MAX_FAULT_COUNT 3
#endif
#define NONE 255
#define AT(node, shard) (2 * (node) + (shard))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte epoch[SERVER_COUNT], durable_epoch[SERVER_COUNT];
byte term[2 * SERVER_COUNT];
bool leads[2 * SERVER_COUNT];
byte fault_count;

/* A node's part in the last round that it began. */
byte round_epoch[SERVER_COUNT];
bool is_holding[SERVER_COUNT], is_released[SERVER_COUNT];
bool is_first_begin[SERVER_COUNT];   /* The coordinator echoes the incarnation of the first answer. */
bool is_claimed[2 * SERVER_COUNT];

/* By epoch: the nodes that the coordinator awaits, those that have begun, and the confirmed shards. All are bit sets. */
byte participants[MAX_EPOCH + 1], begun[MAX_EPOCH + 1], confirmed[MAX_EPOCH + 1];

byte write_epoch[2] = NONE;
bool is_exposed;
bool secondary_has_write;
byte secondary_closed_epoch;

hidden byte k, i12_holds, is_immutable, is_complete;

inline check_snapshots() {
  for (k : 1 .. MAX_EPOCH) {
    i12_holds = confirmed[k] != 3 || write_epoch[1] >= k || write_epoch[0] < k;
    assert(i12_holds)
  }
#ifndef ONLY_ORDER
  is_complete = write_epoch[1] >= secondary_closed_epoch || secondary_has_write;
  assert(is_complete)
#endif
}

/* node and other are a majority that has seen no later term. */
#define IS_CURRENT(node, other, shard) (leads[AT(node, shard)] && term[AT(other, shard)] <= term[AT(node, shard)])

#ifdef WITHOUT_HOLD
#define MAY_EXPOSE(node) true
#else
#define MAY_EXPOSE(node) (!is_holding[node] || write_epoch[0] < round_epoch[node])
#endif

#ifdef WITHOUT_EPOCH_CHECK
#define MAY_BEGIN(node, next) (next > round_epoch[node])
#else
#define MAY_BEGIN(node, next) (next > epoch[node])
#endif

#ifdef WITHOUT_HOLD_CHECK
#define MAY_RELEASE(node) (round_epoch[node] > 0 && !is_released[node])
#else
#define MAY_RELEASE(node) is_holding[node]
#endif

#ifdef WITHOUT_TERM_CHECK
#define MAY_SUPPORT(node, other, shard) true
#else
#define MAY_SUPPORT(node, other, shard) IS_CURRENT(node, other, shard)
#endif

inline store_epoch(voter, promised) {
  epoch[voter] = MAX(epoch[voter], promised);
#ifndef WITHOUT_DURABLE_EPOCH
  durable_epoch[voter] = epoch[voter]
#endif
}

inline step_majority(node, other, shard) {
  if
  :: d_step { /* node is elected with the vote of other. */
    fault_count < MAX_FAULT_COUNT && !leads[AT(node, shard)] ->
    fault_count++;
    term[AT(node, shard)] = MAX(term[AT(node, shard)], term[AT(other, shard)]) + 1;
    term[AT(other, shard)] = term[AT(node, shard)];
    leads[AT(node, shard)] = true;
    leads[AT(other, shard)] = false;
    is_claimed[AT(other, shard)] = false;
#ifndef WITHOUT_VOTE_EPOCH
    epoch[node] = MAX(epoch[node], epoch[other]);
#endif
#ifndef WITHOUT_LOG_EPOCH
    epoch[node] = (write_epoch[shard] == NONE -> epoch[node] : MAX(epoch[node], write_epoch[shard]))
#endif
  }
  :: d_step { /* The shard's write is appended and commits. */
    write_epoch[shard] == NONE && (shard == 0 || is_exposed) && IS_CURRENT(node, other, shard) ->
    write_epoch[shard] = epoch[node];
    check_snapshots();
#ifndef ONLY_ORDER
    for (k : 1 .. MAX_EPOCH) {
      is_immutable = confirmed[k] != 3 || write_epoch[shard] >= k;
      assert(is_immutable)
    }
#endif
    skip
  }
  :: d_step { /* An acknowledgment or a read exposes write 0. */
    shard == 0 && !is_exposed && write_epoch[0] != NONE && IS_CURRENT(node, other, 0) && MAY_EXPOSE(node) ->
    is_exposed = true
  }
  :: d_step { /* Claims and support confirm the shard. */
    is_released[node] && is_claimed[AT(node, shard)] && MAY_SUPPORT(node, other, shard) ->
    store_epoch(node, round_epoch[node]);
    store_epoch(other, round_epoch[node]);
    confirmed[round_epoch[node]] = confirmed[round_epoch[node]] | 1 << shard;
    if /* A closure may follow. */
#ifdef WITHOUT_MATCH_CHECK
    :: shard == 1 ->
#else
    :: shard == 1 && (write_epoch[1] >= round_epoch[node] || secondary_has_write) ->
#endif
      secondary_closed_epoch = MAX(secondary_closed_epoch, round_epoch[node])
    :: else
    fi;
    check_snapshots();
    skip
  }
  fi
}

inline begin_round(node, next) {
  d_step {
    (participants[next] & 1 << node) && MAY_BEGIN(node, next) ->
    epoch[node] = MAX(epoch[node], next);
    round_epoch[node] = next;
    is_holding[node] = true;
    is_released[node] = false;
    is_claimed[AT(node, 0)] = leads[AT(node, 0)];
    is_claimed[AT(node, 1)] = leads[AT(node, 1)];
#ifdef WITHOUT_INCARNATION_CHECK
    is_first_begin[node] = true;
#else
    is_first_begin[node] = !(begun[next] & 1 << node);
#endif
    begun[next] = begun[next] | 1 << node
  }
}

active [SERVER_COUNT] proctype storage_node() {
  participants[1] != 0;
end:
  do
  :: step_majority(_pid, (_pid + 1) % SERVER_COUNT, 0)
  :: step_majority(_pid, (_pid + 2) % SERVER_COUNT, 0)
  :: step_majority(_pid, (_pid + 1) % SERVER_COUNT, 1)
  :: step_majority(_pid, (_pid + 2) % SERVER_COUNT, 1)
  :: begin_round(_pid, 1)
#if MAX_EPOCH > 1
  :: begin_round(_pid, 2)
#endif
  :: d_step { /* The release arrives. */
    MAY_RELEASE(_pid) && is_first_begin[_pid] && begun[round_epoch[_pid]] == participants[round_epoch[_pid]] ->
    is_holding[_pid] = false;
    is_released[_pid] = true
  }
  :: d_step { is_holding[_pid] -> is_holding[_pid] = false } /* The hold expires, or the round is aborted. */
  :: d_step { /* The process restarts. */
    fault_count < MAX_FAULT_COUNT ->
    fault_count++;
    epoch[_pid] = durable_epoch[_pid];
    round_epoch[_pid] = 0;
    is_holding[_pid] = false;
    is_released[_pid] = false;
    for (k : 0 .. 1) {
      leads[AT(_pid, k)] = false;
      is_claimed[AT(_pid, k)] = false
    }
    skip
  }
  od
}

/* A poll may be arbitrarily stale, so the first round has any set of participants. A second one may overlap it. */
init {
  byte first;
  atomic {
    select(first : 1 .. 7);
    participants[MAX_EPOCH] = 7;
    participants[1] = first;
    leads[AT(0, 0)] = true;
    leads[AT(1, 1)] = true
  }
end:
  d_step { write_epoch[1] != NONE -> secondary_has_write = true }
}
