// Package workload generates load against a cluster, measures it and records its history.
//
// With a rate, the load is open loop: operation n is due at n/rate, whatever happened to earlier
// operations, and its latency counts from that time. Every operation that starts ends up in the Report.
//
// # Fields of the result
//
//   - writes_per_second, reads_per_second: Acknowledged writes and answered gets. A transaction is one write.
//   - write_p50_ms, write_p99_ms, write_p999_ms, read_p50_ms, read_p99_ms: From the scheduled start, failed operations
//     included. operations has them for each part of the workload.
//   - warmup_turnover_count: The records that the warmup deleted, as a multiple of --retained-records. The store is in a
//     steady state from about 3.
//   - max_expiry_delay_ms: With "--interface go", the longest time from a key's expires_at to a get that still found it.
//     Gets read the records of the last two ttls.
//   - write_p99_ms_by_minute: The write p99 for each minute after the warmup.
//   - max_stall_ms, longest_stalls: The longest time from a write's scheduled start to its answer or, if it failed, to the
//     next answer to a write of the same shard.
//   - sync_fraction, both_sites_fraction, writes_by_state_id: The state IDs of the acknowledgments.
//   - error_count, not_applied_count, outcome_unknown_count, errors: Failures by outcome and by code. A failed condition
//     (condition_failed_count) or an absent key is an answer.
//   - written_shard_count, failed_shard_count: Shards that acknowledged a write, and shards where one failed.
//   - max_request_ms, max_refusal_ms: The longest time from sending an operation to its end, and to a not-applied failure.
//   - wrong_answer_count, violations: Keys with an answer that no correct cluster can give, each with the operations that
//     conflict.
//   - missing_write_count, missing_writes, missing_writes_by_state_id: Acknowledged writes that the read-back does not
//     reflect, with key, version and state ID.
//   - timeline: For each second: writes, reads, errors, latency and state IDs of the operations that ended in it.
//   - send_delay_p99_ms, client_cpu_us_per_operation: The generator's own delay, which is part of the latency, and its CPU
//     time.
//
// # Built-in workloads
//
//   - reference: 70% new payment records with sequential IDs, 30% updates of 1,000,000 skewed accounts. The hottest gets 2%
//     of all writes.
//   - reference-bounded: The same, but the payment IDs start again after 3,000,000. For long runs on a small disk.
//   - payment-lifecycle: Records with random IDs and 100 to 4,096 bytes (mean 670): a put-if-absent, and a compare-and-swap
//     3 s later. 5% of the operations read an old record.
//   - payment-retention: payment-lifecycle, plus deletes of the oldest records beyond 1,000,000. In the steady state, a
//     third of the writes are deletes.
//   - payment-expiry: payment-lifecycle with a ttl of 20 s on every write.
//   - unique-records: Only new payment records.
//   - hot-accounts: Only updates of 10,000 skewed accounts.
//   - heavy-deletes: 55% new records, 45% deletes of the oldest.
//   - read-mostly: 90% gets.
//   - put-if-absent: New records, each on the condition that it is absent.
//   - transactions: Three keys atomically: debit, credit, and an outbox record that must be absent.
//   - transfers: Transfers between 700 accounts of different tags.
//   - conditional-debits: Every write adds to one balance with min 0. 63 of 64 are debits, and a few of those are refused.
//   - hot-key: 20% of all writes on one key.
//   - every-shard: One write to every shard, then the run ends.
//   - mixed: Every kind of operation on 2,000 contended accounts. Use it to look for wrong answers.
//
// # Options
//
// With --interface http, --connections is the most connections to all servers together, by default 2,048, and further calls
// wait for one. Otherwise it is rounded up to the same number for each primary storage node, and divided among up to 8
// clients. The warmup counts towards errors, the timeline and the checks. --ttl excludes --preload.
//
// A transfer on the keys "positions" takes its parameters from this table:
//
//	[transfers]
//	account_count = 700
//	hot_share = 0.45            # of the debits, for one account; 0 is uniform
//	record_tag = "payee"        # or "payer"; "own" makes a transfer span three tags
//	settled_account_count = 0   # unless 0, one transaction periodically adds to this many accounts
//	settlement_interval_ms = 2000
//
// The result then has transfers, with opening_total and closing_total, and settlements, with p50_ms, max_ms and
// error_count.
//
// # Keys of a workload file
//
// With payments, a put takes the next ID, a delete the oldest and a get a random one. shards takes one key in each shard in
// turn. records have random IDs: a put takes a new one, a get any existing one, and a compare-and-swap the oldest that a
// put-if-absent created, or a new one if none is old enough. A delete takes the oldest, or acts as a compare-and-swap while
// at most retained_record_count exist. In a workload with such deletes, a compare-and-swap also deletes an excess record
// before it would create one. A transaction needs accounts, and a compare-and-swap accounts or records. An add needs
// balance, which only a get may also use.
package workload
