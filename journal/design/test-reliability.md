# Reliability of the tests with real processes

Two tests failed on a fresh machine that pass on one with a warm build cache. Runs on 2 to 10 shared cores then found more.

| Symptom | Cause | Change |
|---|---|---|
| `node remove` reports that no controller leader answered | The leader forgot refusals. A survey lasts exactly 12 resend intervals, so a resent request can cross its refusal and start another survey, behind which the next command times out. In simulation, that request also removed the node after its refusal | The leader remembers every answer |
| The same, after an election or behind another operator | One timeout of 5 s covered the wait for a leader and a survey of 3 s | It counts only time without a leader, up to 20 s in total |
| Every cluster starts four minutes late, and starved | `go tool` reused little of what `go test` had compiled, and each test process built the server at once | One builds, under a lock. CI runs these packages a few at a time, after the simulations |
| The archive test has errors, or its archive is not full | An open loop of 27 MB/s for 3 s | A closed loop, until the archive is full |
| `repair-primary` hangs | It polled for a status that lasts about a second | It also accepts the repair's result |
| The old binary opens an upgraded controller's directory | The test killed the new process after its first handshake, before it had opened the directory | It waits for `/healthz` |
| A fence is refused with another cause | The status shows async before a node has activated it | The test waits for the node |
| The independent checker finds a rejected write applied | A caller abandoned an attempt, and its repetition was rejected in async. A promotion 2 s later dropped that rejection, while a node could still be forwarding the first attempt | This check now uses the same lifetime of a write as the check of unseen effects |

The first guess for `node remove` was an election. Killing storage nodes causes none; a scripted simulation showed the resent request.
A new leader does not know its predecessor's refusals, so a request that is delayed in the network across an election can still run.
