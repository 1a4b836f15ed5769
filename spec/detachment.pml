/*
 * Detached replicas in the secondary site of one shard.
 *
 * Each log entry carries the site's configuration after it. A move removes a member, and a forced recovery in the primary
 * site omits any members. Their nodes keep a prefix of the log, whose configuration is outdated. The primary site and any
 * secondary nodes can be destroyed in any state, and the promotion then chooses among the surviving logs.
 */

#define NODE_COUNT 3
#define MAX_INDEX 5
#define NO_VOTER NODE_COUNT
#define NEXT(node) (((node) + 1) % NODE_COUNT)
#define HAS(set, node) ((set) >> (node) & 1)

/* Of each entry: the members that can vote, which excludes suspended ones. */
byte listed[MAX_INDEX + 1];

/* The latest configuration. */
byte members = 3, voter = 0, config_index = 1, forced_index;
byte last_index = 1, commit_index = 1, sync_index = 1;
bool is_async;

/* The last entry of each node's copy, or zero. dropped_count more entries follow it that a forced recovery has dropped. */
byte held_index[NODE_COUNT], dropped_count[NODE_COUNT];

byte node;
hidden byte other, kept, survivors, chosen, has_copy, is_noticed, i8_holds, i11_holds, is_best_chosen;

#ifdef WITHOUT_RECOVERY_RANK
#define RANK(n) (held_index[n] + dropped_count[n])
#else
#define RANK(n) held_index[n]
#endif

#ifdef WITHOUT_FINAL_OMISSION
#define MAY_RETURN(n) true
#else
#define MAY_RETURN(n) (HAS(members, n) || held_index[n] >= forced_index)
#endif

inline append_entry(next_listed) {
  listed[last_index + 1] = next_listed;
  last_index++
}

/* Sets has_copy if a member holds the committed configuration. */
inline find_copy() {
  has_copy = false;
  for (other : 0 .. NODE_COUNT - 1) {
    has_copy = has_copy || HAS(members, other) && held_index[other] >= config_index
  }
#ifdef WITHOUT_RELEASE_RULE
  has_copy = true
#endif
}

/* Sets is_noticed if every other log shows that node can vote. */
inline check_listing() {
  is_noticed = true;
#ifndef WITHOUT_LISTED_VOTER
  for (other : 0 .. NODE_COUNT - 1) {
    is_noticed = is_noticed && (other == node || held_index[other] == 0 || HAS(listed[held_index[other]], node))
  }
#endif
}

inline check_properties() {
  i11_holds = false;
  for (node : 0 .. NODE_COUNT - 1) {
    i11_holds = i11_holds || held_index[node] >= sync_index
  }
  assert(i11_holds);
  for (survivors : 1 .. (1 << NODE_COUNT) - 1) {
    chosen = NO_VOTER;
    kept = 0; /* The survivors with a log. */
    for (node : 0 .. NODE_COUNT - 1) {
      if
      :: HAS(survivors, node) && held_index[node] > 0 ->
        kept = kept | 1 << node;
        chosen = (chosen == NO_VOTER || RANK(node) > RANK(chosen) -> node : chosen)
      :: else
      fi
    }
    for (node : 0 .. NODE_COUNT - 1) {
      is_best_chosen = !HAS(kept, node) || held_index[node] <= held_index[chosen];
      assert(is_best_chosen)
    }
    /* The verdict clears the sync state if each member that can vote, by the chosen log, has answered with a log. */
    i8_holds = kept == 0 || (listed[held_index[chosen]] & ~kept) != 0 || held_index[chosen] >= sync_index;
    assert(i8_holds)
  }
}

active proctype shard() {
  d_step { listed[1] = 3; held_index[0] = 1; held_index[1] = 1 }
end:
  do
  :: atomic {
    if :: node = 0 :: node = 1 :: node = 2 fi;
    if
    /* A write, and the commit rule of each mode. */
    :: d_step { last_index < MAX_INDEX -> append_entry(listed[last_index]) }
    :: d_step { !is_async && voter != NO_VOTER && commit_index < held_index[voter] -> commit_index++; sync_index = commit_index }
    :: d_step { is_async && commit_index < last_index -> commit_index++ }
    :: is_async = true
    /* Replication to a member, whose first image may replace a detached replica. */
    :: d_step { HAS(members, node) && held_index[node] > 0 && held_index[node] < last_index -> held_index[node]++ }
    :: d_step {
      !HAS(members, node) && last_index < MAX_INDEX && commit_index >= config_index ->
#ifdef WITHOUT_ATOMIC_REPLACEMENT
      held_index[node] = 0;
#else
      held_index[node] = commit_index;
#endif
      dropped_count[node] = 0;
      members = members | 1 << node;
      append_entry(listed[last_index] | 1 << node); config_index = last_index
    }
    /* A suspension, a removal and a swap. */
    :: d_step {
      HAS(members, node) && node != voter && last_index < MAX_INDEX && commit_index >= config_index ->
      append_entry(listed[last_index] & ~(1 << node)); config_index = last_index
    }
    :: d_step {
      HAS(members, node) && node != voter && last_index < MAX_INDEX && commit_index >= config_index ->
      members = members & ~(1 << node);
      append_entry(listed[last_index] & members); config_index = last_index
    }
    :: d_step { HAS(listed[last_index], node) && commit_index >= config_index -> voter = node }
    /* A forced recovery that keeps no member. It may drop entries of node, which a rolled-back disk had lost. */
    :: d_step {
      last_index < MAX_INDEX ->
      dropped_count[node] = (held_index[node] == last_index -> 2 : dropped_count[node]);
      members = 0; voter = NO_VOTER; append_entry(0); config_index = last_index; forced_index = last_index
    }
    /* A forced recovery that keeps node, even one that a move has detached. */
    :: d_step {
      last_index < MAX_INDEX && held_index[node] > 0 && dropped_count[node] == 0 && MAY_RETURN(node) ->
      check_listing();
      members = 1 << node; voter = (is_noticed -> node : NO_VOTER); append_entry(members);
      config_index = last_index; forced_index = last_index
    }
    /* A forced recovery from the log of node, with the next node as its partner and a representative of the primary site. */
    :: d_step {
      last_index < MAX_INDEX && held_index[node] == last_index && dropped_count[node] == 0 &&
      held_index[NEXT(node)] > 0 && dropped_count[NEXT(node)] == 0 && MAY_RETURN(NEXT(node)) ->
      members = 1 << node | 1 << NEXT(node);
      is_noticed = true;
#ifndef WITHOUT_LISTED_PAIR
      for (other : 0 .. NODE_COUNT - 1) {
        is_noticed = is_noticed && (other == node || held_index[other] == 0 || (members & ~listed[held_index[other]] & ~(1 << other)) == 0)
      }
      /* The partner will pass through these entries. */
      for (other : commit_index .. last_index) {
        is_noticed = is_noticed && HAS(listed[other], node)
      }
#endif
      voter = (is_noticed -> node : NO_VOTER); append_entry(members);
      held_index[node] = last_index; config_index = last_index; forced_index = last_index
    }
    /* The release of a detached replica. */
    :: d_step {
      !HAS(members, node) && commit_index >= config_index ->
      find_copy();
      if :: has_copy -> held_index[node] = 0; dropped_count[node] = 0 :: else fi
    }
    fi;
    d_step { check_properties(); skip }
  }
  od
}
