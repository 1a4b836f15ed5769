// Package daemon wires one server process together: its data directory, transport, state machine and
// listeners.
//
// Guarantees:
//   - A store that must be rebuilt is renamed atomically and durably. It is never deleted.
//   - The process returns within a bounded time after its machine stops, even if a storage call hangs.
//   - A new store is opened only after nothing of the earlier one runs any more.
//
// # Memory
//
// Budget 1.25 times cache_size, plus 512 MiB, for a node's process, and 1.4 times above 25,000 writes/s. The garbage
// collector runs once the heap has grown by 128 MiB and a quarter of its live size, unless GOGC is set. The heap may also
// grow to three times its live size, up to 192 MiB below that budget. Under a light load the collector also runs by time:
// at most every 5 s, and for at most 0.2% of the time. Writes that wait during a stall or an overload can add 640 MiB. From
// about 15,000 entries a second, a node moves the resident parts of its heap to huge pages, on Linux 6.1 or later.
// GODEBUG=disablethp=1 prevents that.
package daemon
