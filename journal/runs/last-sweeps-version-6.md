# The last seeds and scripts of cluster version 6

All ran on one 32-core machine beside other work, at load averages of 90 to 350. The aim of 1,000 new seeds for each random test was missed: that needs about an hour of the whole machine.

## New seeds

The tests were built with `-tags invariants`.

| Commit | First seed | Tests | Seeds of each | Failures |
|---|---|---|---|---|
| About 2363d090 | 9100000 | 18, most of `test/sim/transactions` | 50 | One of `TestRandomRetriesAroundDroppedReverts` and three of `TestRandomResolutionsAroundRetries`. All four are fixed |
| 07482562 | 9200000 | All 17 of `availability`, `disks`, `feed`, `promotion` and `reconcile` | 50 to 150 | None |
| aa10aea5 | 9300000 | All of `transactions`, and `TestRandomRecoveries` | 50 | Two of `TestRandomResolutionsAroundRetries`, which are [open](../bugs/rerun-reports-resolved-conflict.md) |

## Reproduction scripts

The independent tests of version 5 left a script for most bugs. 135 of them ran on c01f109d and again on aa10aea5, the last change of the product. Each time 130 exited with 0:

| Script | Exit code | Reason |
|---|---|---|
| `many_replicas_exceed_memory_budget` | 1 | A known issue |
| `reapplied_transfer_lacks_addition_in_feed` | 1 | The script misjudges the fixed feed. A corrected copy was checked earlier, and did not run here |
| `delayed_http_write_applies_after_rejection` | 2 | Its setup needs a final rejection, which the product no longer gives there |
| `promotion_in_switchover_discards_third_voter_log` | 2 | `dr fence` refuses its setup, and names the writes that would be lost |
| `successful_retry_of_removed_put_is_conflict` | 2 | Its catch-up missed a limit of 30 s under that load. It exited with 0 in one repetition on each commit |

On 415de0cf, `retry_during_long_restore_applies_twice`, `late_apply_lists_retained_transfers_as_conflicts` and `resolve_books_retried_addition_twice_after_salvage` exited with 0.
The scripts that depend on a race ran only those two times. The six scripts on speed, and those of earlier releases, were not repeated.
