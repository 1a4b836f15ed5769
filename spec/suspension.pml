/*
 * The learner swap and the suspension of learners, under the two-site rule.
 *
 * One shard has two secondary members, 0 and 1. Each log entry carries the configuration in force after it. The
 * primary site and either member can be destroyed in any state. If the other member's log shows the lost one as
 * suspended from its commit index on, the verdict is no-data-loss, so that log must hold every committed entry.
 */

#define MAX_INDEX 6

bit voter[MAX_INDEX + 1];
bool is_suspended[MAX_INDEX + 1];   /* Of the member that is not the voter. */
byte last_index, commit_index, config_index;
byte held_index[2], known_commit_index[2];

hidden byte survivor, entry_index, is_excluded, i8_holds;

#ifdef WITHOUT_RESUMPTION_COMMIT
#define MAY_SWAP (!is_suspended[last_index])
#else
#define MAY_SWAP (!is_suspended[last_index] && !is_suspended[commit_index])
#endif

inline append_entry(next_voter, next_is_suspended) {
  voter[last_index + 1] = next_voter;
  is_suspended[last_index + 1] = next_is_suspended;
  last_index++
}

inline check_verdict() {
  for (survivor : 0 .. 1) {
    is_excluded = true;
    for (entry_index : known_commit_index[survivor] .. held_index[survivor]) {
      is_excluded = is_excluded && voter[entry_index] == survivor && is_suspended[entry_index]
    }
    i8_holds = !is_excluded || held_index[survivor] >= commit_index;
    assert(i8_holds)
  }
}

active proctype shard() {
end:
  do
  :: atomic {
    if
    /* A write. */
    :: last_index < MAX_INDEX -> append_entry(voter[last_index], is_suspended[last_index])
    /* A suspension or a resumption waits for the previous configuration to commit. A swap does not. */
    :: last_index < MAX_INDEX && commit_index >= config_index ->
      append_entry(voter[last_index], !is_suspended[last_index]); config_index = last_index
    :: last_index < MAX_INDEX && MAY_SWAP -> append_entry(1 - voter[last_index], false); config_index = last_index
    /* Replication, and the two-site rule with the voter of the latest configuration. */
    :: held_index[0] < last_index -> held_index[0]++
    :: held_index[1] < last_index -> held_index[1]++
    :: commit_index < held_index[voter[last_index]] -> commit_index++
    :: known_commit_index[0] < commit_index && known_commit_index[0] < held_index[0] -> known_commit_index[0]++
    :: known_commit_index[1] < commit_index && known_commit_index[1] < held_index[1] -> known_commit_index[1]++
    fi;
    d_step { check_verdict(); skip }
  }
  od
}
