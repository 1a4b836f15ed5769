# The cost of a sweep and of CI

## A seed

A sweep of 200,000 seeds took 70 to 80 core-hours. The guess was a few large buffers and one slow checker. The profile of 90 seeds was flat instead:
22% for recovering the synced disks at each commit, about 7% for the scheduler, and most of the rest in the product's own state machines. Log lines cost nothing measurable.

| Change | Share of the profile before | After |
|---|---|---|
| The checker copies only the files that it opens, and reuses the engine while nothing that it read has changed | 21.9% | 17.0% |
| The simulated directory keeps a list of changes, instead of a copy for each | 3.9% | under 1% |
| A durable write saves no sectors for a crash | 3.7% | 2.6% |
| File names without `fmt` | 3.6% | 1.4% |
| A full merge is planned only if it is due | 1.8% for the plans | The sums remain |
| The event heap holds values | 6.4% | 5.8% |

The later shares are of a total that is 13% smaller. The summed counts and simulated times of 10 seeds of each test were the same before and after; `TestRandomSalvages` prints none.

The machine had a load of 30 to 145 on 32 cores, and one binary's time varied by 30%. So the binaries ran at the same time on one core. These are CPU seconds
for each of 16 seeds, from one run. With less load they were about a third lower.

| TestRandom | Before | After | After, with a profile and `GOGC=800` |
|---|---|---|---|
| Exports | 1.06 | 0.93 | 0.92 |
| Faults | 1.21 | 1.05 | 1.05 |
| FaultsWithGuard | 1.74 | 1.51 | 1.54 |
| FaultsWithThirdVoters | 1.10 | 0.98 | 0.97 |
| OperatorErrors | 0.63 | 0.53 | 0.53 |
| OutagePromotions | 0.28 | 0.25 | 0.24 |
| PromotionWithGuard | 1.92 | 1.51 | 1.50 |
| Promotions | 1.67 | 1.38 | 1.41 |
| Recoveries | 1.72 | 1.59 | 1.56 |
| Salvages | 0.24 | 0.22 | 0.22 |
| Sum | 11.58 | 9.95 | 9.93 |

| Setting | Result with `TestRandomFaults` |
|---|---|
| `GOGC` of 100, 400 and 1000 | 7.3, 6.9 and 6.8 s for 8 seeds. `test/sim` used to ignore the variable and use 400 |
| `GOGC=off` with `GOMEMLIMIT` | 6.9 s with 500 MiB. With 2 GiB and 8 threads it took 13 to 20% more than `GOGC=300` in three short runs, much of that in the kernel |
| Four processes with `GOMAXPROCS=1`, instead of one with four threads | 14% and 11% less. Chosen |
| A build with a profile of the sweep | 0 to 3% less on one core, and 1 to 11% in noisier runs with 8 threads. The build takes 5 minutes of CPU |
| Huge pages for the heap, by `madvise` | 7% less user time, which the kernel used up in these short runs. Not kept |

Not done: opening the engine only when the log lacks an entry, or replaying the log incrementally, could save up to 17%. The recovery code would then no longer run at each commit.

## CI

`.ci/run` took 1,508 s on 32 cores, and most cores were idle for most of that time. The whole run has not been timed since these changes.

| Cause | Change |
|---|---|
| `test/e2e/snapshots` runs its tests one at a time for 412 s, and started last | Two halves start first, and then the other slow packages. Three processes run at a time, as before |
| The top-level tests of `test/sim` run one at a time, for 98 s | Seven processes divide them |
| The Spin searches ran one at a time, for 217 s | They run in parallel |
| Steps without real timeouts waited for each other | They run together, and never beside a test with real timeouts |

`t.Parallel` in the snapshot tests would have started six clusters instead of two. The mutations still run alone, because a test that fails from load would count as a caught mutation.
