# The clock that expires request IDs

Replicas add up the positive differences between the timestamps of a leader's entries, at most 30 s each. A wall clock that alternated between two offsets
30 s apart therefore expired request IDs after 72 s, not 600 s.

| Option | Judgment |
|---|---|
| Count only time above the highest timestamp of the term | Repeated forward steps still expire early. It also changes how existing entries apply, so replicas that upgrade at different applied indexes could diverge |
| A second, monotonic timestamp in each entry | More bytes for every write, and a new log format |
| Monotonic time from the wall clock at startup | `dr reconcile` prints these timestamps, and a wrong clock at startup would stay for the life of the process |
| Monotonic time that follows backward steps at once, and forward steps once per window | Chosen. The apply rule already tolerates one forward step per window, and stays unchanged |

Steps are whole seconds. With fractional ones, a backward step across a second's boundary would make that boundary count twice.
In the simulation, the request ID now replays after 598 s of oscillation.
