// Package bank generates transactions across tags, and checks what clients observed of them. It knows nothing of the store, and
// imports no other package of the project. The simulation and the independent check share it.
//
// A Ledger is a few accounts, each with its own tag, and at most MaxTransactionCount transactions. That keeps an exact search for a
// serial order cheap, so a workload uses one Ledger after another. A transaction moves money, and increments a receipt of its own in
// each account that it writes. Any read of an account thus shows which transactions it reflects, and how often each was applied.
//
// A recovery may take transactions back, so it ends a Segment of the history, and a read of all keys starts the next one.
//
//   - Ledger.CheckCalls requires strict serializability of transactions, rejections, gets and scans, and one outcome per request ID.
//   - Segment.CheckCut takes all keys of a snapshot, a backup or a recovery. It requires whole transactions, each at most once, a total
//     of zero, the bounds, every protected transaction, no rejected one, and a serial order that produces these values.
//   - A transaction may also write a counter with a ttl (quota.go), and a call may require a recovery token (token.go).
package bank
