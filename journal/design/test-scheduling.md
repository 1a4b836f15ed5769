# Scheduling of the tests and of CI

`test/run` took 11 min 47 s on 32 cores, but only 65 core-minutes. The simulations ended after 3.5 minutes. Then the tests of real
servers, which mostly wait, ran three packages at a time. One package alone had 8 minutes of serial tests.

## The simulation

Its profile is flat: the inspection of disks takes 15%, protobuf 12%, the garbage collector 6% and the event heap 5%. These are the CPU
seconds of one run of four random seeds and one script. All variants gave the same digests.

| Variant | CPU seconds | Kept |
|---|---|---|
| `container/heap` | 8.5 | |
| A typed heap | 8.0 | Yes |
| Also a minimum heap of 32 or 96 MiB | 7.9, 7.8 | No: within the noise |
| Also `GOGC=150` instead of 400 | 9.0 | No |
| Also `GODEBUG=madvdontneed=0` | 8.3 | No |

An incremental reader would save most of the disk inspection. It was not built, because the check would no longer use the product's recovery.

## test/run

`go test` schedules packages, and has one priority for all. `t.Parallel` in every test would multiply `-p` by `-parallel`, without a bound
on the number of clusters. So `test/runner` starts a process for each test, from two queues that run at once, the slowest tests first.
The price is that results are not cached, and that the command takes only its own flags.

A test's storage node now has a cache of 32 MiB instead of 256, and its ballast has the same size. The fault scenarios keep the default.

The first run had a load average of over 100 from other work. One test failed through that load: the server cut off the heap profile of
`TestStalledAndCanceledCallsReleaseMemoryAndFiles`. With stacks of four frames, that test takes 6 s instead of 36.

These runs of d6f02f6f alternated on an idle machine with 32 cores. The 11 min 47 s above are from a shared one.

| Real-time processes | First run | Later runs |
|---|---|---|
| 18, which is kept | 218 s, with an empty build cache | 115 s, 120 s |
| 26 | 172 s, with only the dependencies cached | 112 s, 115 s |

The run is now CPU-bound, at 54 core-minutes, so more clusters gain little. In the first run with 26, `TestSimultaneousDialsConverge` counted a
third connection. The cause is not established. Its package now runs after the two queues, without their load.

`TestChainsStayPrefixesWithClockSkew` is the slowest test on an empty build cache, because it patches the package `time` and so recompiles everything.

## Mutations

`marker-rule` needed 58 s of CPU, nearly all for the compiler. `test/mutation/merge` now gives each mutated function a copy, which an
environment variable selects. All 184 mutations fit into that one build, which took 28 s. A copy is a separate function: in a nested block,
`:=` would shadow named results, and a closure's signature fails where a parameter has the name of a package.

## CI

CPU-bound steps run at a low priority beside those that wait. Under the same outside load, the examples, the power loss tests and the runbooks
with small messages passed. The gray link of the real-time step failed, as did two tests of `internal/server` under the race detector. Those steps run alone.
