# A portable client whose router runs in the simulation

## Portability

The client did not compile for macOS or Windows. It reached Linux system calls through the peer transport, and through certificate issuing, which syncs files.
Dialing moved to `net/dial`, issuing to `ops/ca`, and the client file to `net/clientfile`. On Linux the client keeps its raw socket calls.

`LoadOptions` also accepts a cluster file. Importing the whole cluster parser for that was the alternative. The client reads only the endpoints and the security
table instead, and a test compares the two readers. The commands still validate the whole file.

Servers built their embedded client through a global variable that returned `any`. A constructor in an internal package would need the `Client` type there, and
the public documentation would then show an alias without methods. So `client.NewEmbedded` is exported, with a parameter that only this module can construct.

## The router

The simulation had its own retry loop, so the code that decides between `not-applied` and `outcome-unknown` never ran under simulated faults.

A single-threaded machine, like a node, would need a hand-off from every caller's goroutine. That was not built. The router keeps its mutexes and atomics, and gets
time, timers, randomness and connections from an `Environment`. Two iterations over maps are now sorted. A request crosses the interface by value, so it stays on the stack.

`BenchmarkPipelinedWrites`, one core of a busy machine, five alternating runs, in ns per write:

| | | | | | | Allocations |
|---|---|---|---|---|---|---|
| Before | 1,485 | 1,565 | 1,387 | 1,344 | 1,353 | 4 |
| After | 1,339 | 1,464 | 1,273 | 1,310 | 1,302 | 4 |

Every second simulated client uses the router. The others keep the old loop, because it overlaps attempts and trusts old generations, which the router never does.
The simulation omits the stream's encoding and the gRPC call that fetches the shard map, and each of its routers runs one call at a time.
