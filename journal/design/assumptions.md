# Assumptions about Pebble, gRPC and Linux

The simulation replaces the disk, the network and the storage engine, so it cannot find a wrong belief about them. This entry lists each
belief, the source that it was compared with, and what changed. The review is model-labelled. Versions: Pebble 2.1.7, gRPC 1.85.0, Go 1.26.

## Mismatches

| Assumed | Source | Consequence | Fix |
|---|---|---|---|
| Every Pebble call returns after a failure | `compaction.go` retries a failed flush forever, and `version_set.go` calls `Fatalf` for a failed manifest write. Our `Fatalf` must not return | An apply worker or a gRPC handler could block forever. The process then stayed up without serving, so no supervisor restarted it | The process ends 10 s after its machine has stopped |
| Pebble has stopped when our `Close` gives up after 5 s | `DB.Close` waits for running compactions and does not cancel them. Pebble creates and deletes files by path | After an in-process rebuild, the old instance could write into the new store | `kv.ErrStillRunning`: the store is moved aside and the process ends. An `Open` that meets a failure is closed too |
| A deleted shard stays deleted | With `DisableWAL`, a batch is durable only after a flush | A new replica of the shard could restart from the removed one's state. After `dr readmit` that state can hold dropped writes | A replica owns applied state only once its log has recorded a flush |
| A plan of any cluster fits in one gRPC request | `MaxRecvMsgSize` is 4.25 MiB for every method of the server | With up to 1,000,000 shards allowed, a cluster could be created that could not be promoted | `shard_count` ends at 100,000, and a test packs that plan ([promotion plan](promotion-plan.md)) |
| `io_getevents` with `min_nr` 0 never fails | `fs/aio.c` returns `EINTR` if there is no event and a signal is pending | A spurious wakeup during Go's preemption signal would have stopped the node | `EINTR` means "not yet" |
| `io_setup` and `O_DIRECT` are always available | `fs/aio.c` returns `EAGAIN` beyond `fs.aio-max-nr`; open(2) returns `EINVAL` without `O_DIRECT` support | The node did not start | Blocking `O_DSYNC` writes |
| A renamed certificate or key is durable | fsync(2): the directory needs its own sync | A power loss could keep a new key without its certificate | `atomicfile.Write` syncs the directory |

## Confirmed

| Assumption | Source |
|---|---|
| An AIO write with `O_DIRECT` and `O_DSYNC` completes only when it is durable | `fs/iomap/direct-io.c` uses FUA for a pure overwrite where the device allows it, and otherwise syncs before it completes the request |
| A completion before the wait is not missed | `poll.FD.RawRead` resets the poller before it calls the function that submits |
| `DB.Flush` covers every earlier batch | It rotates the newest memtable and waits for that one |
| A batch can be reused after `Commit` | `Batch.Reset` drops a buffer that the pipeline still holds |
| Pebble reports damage in its manifest | False, and already handled: it treats an invalid record as the end. The flushed indexes in our log detect the lost state. The store's own flush count duplicated that check, and was removed |
| Pebble reports damage in a blob file | False, and already handled: `event.go` panics. See `internal/storage/engine/pebble_checks.go` |
| No gRPC handler uses the engine after `Server.Close` | `GracefulStop` waits for all handlers, also when `Stop` has closed their connections |
| The tap handle may do our accounting | It runs on the connection's I/O goroutine and must not block. Ours takes only a mutex |
| `tcpi_retransmits` and `tcpi_probes` describe the current stall, not the connection's history | They are `icsk_retransmits` and `icsk_probes_out`, not `total_retrans`. `internal/net/transport/blackhole_test.go` observes it |

## The write buffer, scans and the log

A second model-labelled review read the write buffer, the parallel steps, the log's buffers, counters, tombstones and the merged scan. It found no wrong assumption
about a library. It found two about sizes: a command's size bounds neither its [copies of replaced values](history-layout.md#one-command-can-replace-10-gib) nor the
values that its conditions read. Those were cached up to 80 MiB for each command, and are now cached up to 1 MiB for each batch.

| Assumption | Source | Result |
|---|---|---|
| A batch of half a memtable or more is flushed without insertion | `largeBatchThreshold` in `open.go` and `db.go` | True |
| The channel of `AsyncFlush` closes only after a successful flush of every earlier batch | It belongs to the last entry of the queue. `compaction.go` removes a prefix of the queue, and closes its channels, only without an error | True. After a failure it never closes, so we also wait for our own failure signal |
| A table that our summary filter rejects still applies its range deletions | `newIters` in `file_cache.go` opens them before it passes the filters to the point iterator | True |
| A table without a summary is never skipped | `sstable/block_property.go` treats a missing property as intersecting | True |
| `SetOptions` applies a changed filter | It rebuilds the point iterator if the old or the new options have one | True. `SetBounds` does not, so a changed filter needs `SetOptions` |
| A public option keeps a scan's blob blocks out of the cache | `IterOptions` has none. Only compactions, blob rewrites and external iterators get a `BufferPool`. `ValueFetcher.Init` is public, but the file cache that it needs is not | False, so the reflection stays. A reader provider of our own would duplicate Pebble's file cache. `TestScanLeavesValuesOutOfBlockCache` fails if a field changes |
| An eventfd whose counter is never read signals every completion | `eventfd_signal` in `fs/eventfd.c` wakes its waiters whatever the counter was | True |
| The AIO event is readable when the eventfd signals | `aio_complete` in `fs/aio.c` stores the ring's tail first | True |
| `preadv2` with `RWF_NOWAIT` returns zero only at the end of a file | readv(2), BUGS: not in Linux 5.9 and 5.10 | False, and already handled: every short read is repeated with `pread` |

Two results depend on a caller. A read session can combine an older state with a newer shard record, which matters only after a snapshot installation; a leader
installs none, and a read whose leadership has ended is discarded. `IngestItems` can become durable before earlier batches; only the store benchmark calls it.

## Known and accepted

- **`io_submit` can sleep**, for example on an inode lock, a timestamp update or a full device queue. It is a raw system call, so it then
  holds a Go processor and delays a garbage collection. Peers see a paused process, which is safe.
- **gRPC sets no `TCP_USER_TIMEOUT` on our connections**, because it does that only for a `*net.TCPConn` and ours are wrapped. Its keepalive
  pings still close a dead connection within 40 s.
- **Pebble marks `DisableWAL` as untested.** The power-loss scenarios are our evidence for it.
- **Without `O_DIRECT`, a failed write can stay readable in the page cache** after the process has restarted. That fallback is for
  memory-backed file systems in development.

## Other environments

`twinkv demo` with its data on each of these:

| Environment | Result |
|---|---|
| ext4, as a user other than root, 2 cores, empty Go caches | Passes |
| tmpfs, overlayfs, and ramfs (no `O_DIRECT`) | Passes |
| `ulimit -n` of 1024 and of 256 | Passes |
| A full disk (64 MiB) | Failed after 2 minutes with only a timeout. It now also prints the error that a node ended with |
| macOS | Does not compile; neither does the Go client. The README requires Linux |

An exhausted `fs.aio-max-nr` was not reproduced, because the limit is shared by the whole machine. A unit test covers the path without AIO.
