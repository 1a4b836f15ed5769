// Package maintenance schedules the background work of a storage node.
//
// Work proceeds in steps of about a millisecond, whose cost is counted in bytes. Each kind of work has a Pacer, which
// starts a step as soon as either of two rates allows it:
//
//   - The required rate follows from the work's debt and from the rate at which the node logs writes. Nothing lowers it,
//     so no work falls so far behind that it stalls writes.
//   - The optional rate is what the node can spare. It falls within a tick when writes are late. That of a catch-up
//     source stays at the node's spare capacity, which cannot be the cause.
//
// A step that has started would still delay writes on a busy processor, so its worker has a Yielder. All other methods
// run on the thread of an env.Machine.
//
// # Rates
//
// One processor does about 256 MiB/s. Each kind of work has these rates:
//
//   - Flushes, merges, the cleaner and file removal have a required rate that follows their debt. They share an optional
//     rate with the checkpoint: 16 MiB/s on a loaded node, and 64 MiB/s on an idle one.
//   - A checkpoint's archive writes have a required rate of twice the base rate.
//   - The scrub has a required rate of 1 MiB/s, and an optional one of 8 MiB/s.
//   - A catch-up source must send what ends its backlog within 12 s, up to 48 MiB/s, while writes are tolerable. After that
//     time it must send at least two thirds of the base rate, rising to twice the base rate in 10 minutes. Its optional
//     rate is 256 MiB/s when loaded, and 1 GiB/s when idle. Late writes leave it the spare capacity, up to 128 MiB/s. For
//     images, the required rate is its part of a repair.
//   - Membership steps for third voters have a required rate of 420 a second. The optional rate is one for each led shard
//     in 1.6 s, and at most 1,280 a second when loaded. A source sends a joining third voter its entries without pacing.
//   - Backups and exports, also of removed writes, get at least an eighth of a processor, and up to a quarter when loaded.
//   - Large pages of snapshot scans get at least 1/32 of a processor, and those of other reads an eighth. Both get up to an
//     eighth when loaded. These reads and backups have no limit on an idle node.
//
// A node is loaded while its log grows by at least 128 KiB/s, or for the last two kinds by any write. The base rate is that
// growth plus 2 MiB/s. The link budget limits what a node pulls, and its leaders' control messages.
//
// # Debt
//
// The engine reports how far each kind of work is behind, from 0 to 1. That of a flush is twice the fill of the write
// buffer's next segment, less its own progress. That of a merge rises to 1 over at least 24 segments, unless disk space is
// low. The required rate rises exponentially with the debt, from half the base rate to 32 times that. At 1 the steps run
// without pauses. Below 0.25, the growth of the log counts only in proportion to the debt. A checkpoint's flush has a debt
// of at least 0.2. A flush that a new replica or an operator's command waits for has a debt of at least 0.8 and a required
// rate of at least 192 MiB/s. On an idle node its debt is 1.
//
// At its required rate, a checkpoint has visited all replicas when half of its interval has passed. From then on it
// archives at least five bytes for each that the node logs.
//
// While a node sends an archived backlog, its full merges, cleaner and scrub pause below a debt of 0.5, unless disk space
// is low or a file is damaged.
//
// # Late writes
//
// A write is late if it took 1.2 times the node's usual p99, and 1 ms more than that. The usual p99 is the median of the
// last 60 seconds in sync mode. A node that starts in another mode uses its first five. At under 100 writes/s those periods
// are longer.
//
// Every 50 ms the node compares the share of late writes with 1%. Above it, all optional rates fall by up to half, to no
// less than 1/64. Below it they recover, and double in 0.7 s. A node that leads no shard has no late writes. A catch-up
// source's required rate follows the same rule with a limit of 1.6 times the usual p99, up to which writes are tolerable.
//
// # Spare capacity
//
// Writes are also late when the host withholds processor time, or when a peer is slow. A source that sends entries
// therefore reads the kernel's counters every 200 ms. Its idle processors are those of its affinity mask, within what its
// own time leaves of GOMAXPROCS and of the quota of its control group. It reserves 15% of that limit for writes, and at least
// 0.35 processors. The rest is spare, and the source settles at half of it.
//
// While the node reads from its disk, each tick with a slow log lowers that rate by a quarter, and each other tick raises it
// by 5%. The log is slow if a write to it takes over twice as long as before the catch-up, by enough to make a write late.
//
// # Yielding the processor
//
// After each 64 KiB, the engine's jobs, the reads of a catch-up source and the applies of followers call sched_yield until
// no other thread waits for their processor. With a spare processor, that costs one system call. The mean pause is at most
// 4 ms without debt, 2 ms at a debt of 0.5, and zero at 1, so work that falls behind regains its share. An apply task has a
// debt of 1 at 2 MiB, or when anything waits for it. No lock is held during a pause, which thread priorities could not
// ensure.
package maintenance
