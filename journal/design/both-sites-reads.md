# Reads that require both sites

## Problem

The ledger example created money. With the payer's secondary nodes cut off, a debit timed out and then committed in the primary site once the
cluster went async. The retry read the debit record, took it for durable, and posted the credit to a shard that still replicated. A promotion kept
the credit and dropped the debit. Only writes could require both sites, so no application could avoid this with reads.

## Options

| Option | Judgment |
|---|---|
| Send the read through the log, as a write that requires both sites | Correct, but a disk sync and a cross-site round trip for every read. Not built |
| Read the state at the two-site index | Needs replaced values, and is not linearizable. Not built |
| Wait until the read index is in both sites | Wrong: a query runs after all entries of its apply task, so it can observe later entries. `TestBothSitesReadCoversEntriesBeyondReadIndex` is written against this variant |
| Run the query, then hold its page until the applied index that it observed is in both sites | Chosen. In sync mode nothing waits, and writes and ordinary reads gain one comparison |

A held page counts towards the node's memory limit. The read must finish in the term that accepted it. Otherwise the observed entry could belong to
an earlier term than a conflicting entry of the secondary learner, whose log a promotion would then prefer.

Failed conditions and replayed results needed no change: they wait for their own entry, which follows everything that they expose.

## The Go API

A variadic option on `Get` would change its type, and break interfaces that applications declare for it. `ScanAll` and `SubmitGet` would each need one too.
`Client.WithBothSites` returns a view instead, so the ledger cannot forget the option on one call.

## Testing the example

A fault schedule exposes the defect only if the promotion finds some shards current and others not. So each random schedule ends with a cut of one pair
of secondary nodes. The invariant is the sum of balances, inbox records, and outbox records that have no credit.

With ordinary reads, the scripted schedule creates 250 cents, and two of three random schedules create 1,483 and 965 cents. With reads that require both sites,
six schedules with two promotions each keep the total.
