/*
 * The temporary third voter.
 *
 * A and B have the data in the primary site, S has it in the secondary, and C is a log-only member in the primary.
 * Any three of them vote, and any swap may start at any time, so the model covers every timing of a link or a node
 * that fails and returns. Each log is a prefix of the leader's, and a candidate uses the configuration in its own.
 */

#define MAX_INDEX 5
#define A 0
#define B 1
#define S 2
#define C 3

/* The one member that does not vote after each entry, in both voter sets. They differ in a joint configuration. */
byte incoming_learner[MAX_INDEX + 1] = C, outgoing_learner[MAX_INDEX + 1] = C;
byte last_index, commit_index, config_index, marker_index;
byte held_index[4];
byte discard_index;   /* C has only the entries after this one. */
byte sync_index;      /* The last entry that committed under the two-site rule. */
mtype = { sync, async, sync_recover };
mtype mode = sync;

hidden byte member, lost, data_index, can_elect;
hidden byte i1_holds, i2_holds, i7_holds, is_electable, is_recoverable;

#define HOLDS(m, index) (held_index[m] >= (index))
#define HOLDER_COUNT(index) (HOLDS(A, index) + HOLDS(B, index) + HOLDS(S, index) + HOLDS(C, index))
#define IS_ON_MAJORITY(index) (HOLDER_COUNT(index) - HOLDS(incoming_learner[last_index], index) >= 2 && \
  HOLDER_COUNT(index) - HOLDS(outgoing_learner[last_index], index) >= 2)
#define IS_VOTER(m, index) (incoming_learner[index] != m || outgoing_learner[index] != m)
#define GRANTS(m, candidate) (held_index[m] <= held_index[candidate] && m != lost)
#define GRANT_COUNT(m) (GRANTS(A, m) + GRANTS(B, m) + GRANTS(S, m) + GRANTS(C, m))
/* A voter whose demotion has not committed still campaigns. */
#define CAMPAIGNS(m) (IS_VOTER(m, held_index[m]) || HOLDS(m, commit_index) && IS_VOTER(m, commit_index))
#define WINS(m) (m != lost && MAY_LEAD(m) && CAMPAIGNS(m) && \
  GRANT_COUNT(m) - GRANTS(incoming_learner[held_index[m]], m) >= 2 && \
  GRANT_COUNT(m) - GRANTS(outgoing_learner[held_index[m]], m) >= 2)
#define IS_TWO_SITE (mode == sync || marker_index > 0)
#define REPRESENTS(m, index) (IS_VOTER(m, last_index) && HOLDS(m, index))

#ifdef WITHOUT_LOG_ONLY_LEADER
#define MAY_LEAD(m) (m != C)
#else
#define MAY_LEAD(m) true
#endif

/* C may represent the primary site at any time, which covers every timing of the leader's choice. */
#define IS_IN_PRIMARY(index) (REPRESENTS(A, index) || REPRESENTS(B, index) || REPRESENTS(C, index))
#define CAN_REACH(m, index) (HOLDS(m, index) || HOLDS(C, index) && HOLDS(m, discard_index))

#ifdef WITHOUT_RETENTION
#define MAY_DISCARD(index) true
#else
#define MAY_DISCARD(index) (HOLDS(A, index) && HOLDS(B, index) && (HOLDS(S, index) || !IS_VOTER(S, last_index)))
#endif

#ifdef WITHOUT_SWAP_BEFORE_MARKER
#define MAY_MARK true
#else
#define MAY_MARK (incoming_learner[last_index] != S)
#endif

#define HAS_ROOM (last_index < MAX_INDEX)
#define IS_JOINT (incoming_learner[last_index] != outgoing_learner[last_index])
#define MAY_SWAP(m) (HAS_ROOM && commit_index >= config_index && !IS_JOINT && incoming_learner[last_index] != m)

inline append_entry(incoming, outgoing) {
  incoming_learner[last_index + 1] = incoming;
  outgoing_learner[last_index + 1] = outgoing;
  last_index++
}

inline append_config(learner) {
  append_entry(learner, incoming_learner[last_index]);
  config_index = last_index
}

inline elect_leader(winner) {
  i1_holds = HOLDS(winner, commit_index);
  assert(i1_holds);
  do
  :: last_index > held_index[winner] -> incoming_learner[last_index] = C; outgoing_learner[last_index] = C; last_index--
  :: else -> break
  od;
  for (member : A .. C) {
    held_index[member] = (HOLDS(member, last_index) -> last_index : held_index[member])
  }
  config_index = last_index;
  marker_index = (marker_index > last_index -> 0 : marker_index)
}

inline check_properties() {
  /* Either site alone has every sync write, whatever the role of S is when the other is destroyed. The primary site may have it
     only in the log of C, which must then connect to the data of A or B. */
  i2_holds = HOLDS(S, sync_index) && (CAN_REACH(A, sync_index) || CAN_REACH(B, sync_index));
  assert(i2_holds);
  i7_holds = !IS_TWO_SITE || incoming_learner[last_index] != S;
  assert(i7_holds);
  /* After the loss of any one member, another is elected, and one with data can get every committed entry. */
  for (lost : A .. C) {
    can_elect = false;
    data_index = 0;
    for (member : A .. C) {
      can_elect = can_elect || WINS(member);
      data_index = (member != lost && member != C && HOLDS(member, data_index) -> held_index[member] : data_index)
    }
    is_electable = can_elect;
    assert(is_electable);
    is_recoverable = data_index >= commit_index || lost != C && HOLDS(C, commit_index) && data_index >= discard_index;
    assert(is_recoverable)
  }
}

active proctype shard() {
end:
  do
  :: atomic {
    lost = C + 1;
    if
    :: HAS_ROOM -> append_entry(incoming_learner[last_index], outgoing_learner[last_index])
    :: MAY_SWAP(A) -> append_config(A)
    :: MAY_SWAP(B) -> append_config(B)
    :: MAY_SWAP(C) -> append_config(C)
    :: MAY_SWAP(S) && !IS_TWO_SITE -> append_config(S)
    :: HAS_ROOM && IS_JOINT && commit_index >= config_index -> append_config(incoming_learner[last_index])
    :: held_index[A] < last_index -> held_index[A]++
    :: held_index[B] < last_index -> held_index[B]++
    :: held_index[S] < last_index -> held_index[S]++
    :: held_index[C] < last_index -> held_index[C]++
    /* C joins, or returns after a long absence, with an empty log that starts at the commit index. */
    :: held_index[C] < commit_index -> held_index[C] = commit_index; discard_index = commit_index
    :: discard_index < commit_index && HOLDS(C, discard_index + 1) && MAY_DISCARD(discard_index + 1) -> discard_index++
    :: IS_ON_MAJORITY(commit_index + 1) && !IS_TWO_SITE -> commit_index++
    :: IS_ON_MAJORITY(commit_index + 1) && IS_IN_PRIMARY(commit_index + 1) && REPRESENTS(S, commit_index + 1) ->
      commit_index++; sync_index = commit_index
    :: mode != async -> mode = async; marker_index = 0
    :: mode == async -> mode = sync_recover
    :: mode == sync_recover && marker_index == 0 && HAS_ROOM && MAY_MARK ->
      append_entry(incoming_learner[last_index], outgoing_learner[last_index]); marker_index = last_index
    :: marker_index > 0 && commit_index >= marker_index -> mode = sync; marker_index = 0
    :: WINS(A) -> elect_leader(A)
    :: WINS(B) -> elect_leader(B)
    :: WINS(S) -> elect_leader(S)
    :: WINS(C) -> elect_leader(C)
    fi;
    d_step { check_properties(); skip }
  }
  od
}
