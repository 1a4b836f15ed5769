/*
 * Changes of the secondary node set, and the quorums of a promotion.
 *
 * The controllers add or remove any one node, as they do after a repair or a return. Nodes store the set and the states at
 * any later time, or never. The primary site and any secondary nodes can be destroyed in any state. The survivors promote as a
 * majority of the newest set that they have, or else by naming the others as dead.
 */

#define NODE_COUNT 4
#ifndef MAX_VERSION
#define MAX_VERSION 3
#endif
#ifndef MAX_STATE_ID
#define MAX_STATE_ID 5
#endif
#define ALL_NODES 15

#define HAS(nodes, node) ((nodes) >> (node) & 1)
#define COUNT(nodes) (HAS(nodes, 0) + HAS(nodes, 1) + HAS(nodes, 2) + HAS(nodes, 3))
#define IS_MAJORITY(nodes, set) (2 * COUNT((nodes) & (set)) > COUNT(set))
#define IS_ASYNC(id) ((id) % 3 == 2)
#define NEXT_ASYNC(id) ((id) + 2 - (id) % 3)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The controllers' committed log. */
byte sets[MAX_VERSION + 1] = ALL_NODES;
byte version, state_id = 1;
bool is_confirmed = true; /* The first set has no predecessor. */

/* The disks. known_id is the higher of the active and the prepared ID. */
byte node_version[NODE_COUNT], known_id[NODE_COUNT] = 1;

#define STORED(node) ((node_version[node] == version) << (node))
#define INFORMED_NODES (STORED(0) | STORED(1) | STORED(2) | STORED(3))
#define PREPARED(node) ((known_id[node] > state_id) << (node))
#define PREPARED_NODES (INFORMED_NODES & (PREPARED(0) | PREPARED(1) | PREPARED(2) | PREPARED(3)))

#ifdef WITHOUT_SET_CONFIRMATION
#define MAY_CONFIRM (2 * COUNT(INFORMED_NODES & sets[version]) >= COUNT(sets[version]))
#else
#define MAY_CONFIRM IS_MAJORITY(INFORMED_NODES, sets[version])
#endif

byte node;
hidden byte survivors, others, member, newest, highest_id, is_bounded, i5_holds, has_one_plan;
hidden byte is_quorum[ALL_NODES + 1];

inline check_promotions() {
  for (survivors : 1 .. ALL_NODES) {
    newest = 0; highest_id = 0;
    for (member : 0 .. NODE_COUNT - 1) {
      newest = MAX(newest, HAS(survivors, member) * node_version[member]);
      highest_id = MAX(highest_id, HAS(survivors, member) * known_id[member])
    }
    is_quorum[survivors] = IS_MAJORITY(survivors, sets[newest]);
#ifdef WITHOUT_MINORITY_RULE
    /* Half of a fixed set intersects each of its majorities. */
    is_bounded = 2 * COUNT(survivors & sets[newest]) >= COUNT(sets[newest]);
#else
    is_bounded = is_quorum[survivors];
#endif
    /* Other survivors name every later state, and skip its IDs. */
    i5_holds = !is_bounded || state_id <= NEXT_ASYNC(highest_id);
    assert(i5_holds);
    for (others : 1 .. survivors) {
      has_one_plan = !is_quorum[survivors] || !is_quorum[others] || (survivors & others) != 0;
      assert(has_one_plan)
    }
  }
}

active proctype cluster() {
end:
  do
  :: atomic {
    if :: node = 0 :: node = 1 :: node = 2 :: node = 3 fi;
    if
    /* A directive has the set, the active state and perhaps the next one. A frame has only the active state. */
    :: d_step { node_version[node] = version; known_id[node] = MAX(known_id[node], state_id) }
    :: d_step { IS_ASYNC(state_id) -> node_version[node] = version; known_id[node] = state_id + 1 }
    :: known_id[node] = MAX(known_id[node], state_id)
    /* A confirmation outlasts the reports that have shown it. */
    :: MAY_CONFIRM -> is_confirmed = true
    :: d_step {
      is_confirmed && version < MAX_VERSION && sets[version] != 1 << node ->
      sets[version + 1] = sets[version] ^ 1 << node; version++; is_confirmed = false
    }
    :: !IS_ASYNC(state_id) && NEXT_ASYNC(state_id) <= MAX_STATE_ID -> state_id = NEXT_ASYNC(state_id)
    :: IS_ASYNC(state_id) && state_id < MAX_STATE_ID && IS_MAJORITY(PREPARED_NODES, sets[version]) -> state_id++
    fi;
    d_step { node = 0; check_promotions(); skip }
  }
  od
}
