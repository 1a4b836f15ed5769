# The table of stores

This analysis is model-labelled.

## Problem

Readmission must know whether an offered store was its node's last one before the promotion. The leader inferred that from the
text of audit events. The audit log keeps 10,000 events, so an intact store could later count as replaced. The inference also used only
the promotion's plan, although the promoted site's controllers can know of a replacement that the plan's nodes missed.

## Options

| Option | Result |
|---|---|
| Exempt some events from trimming | Not built: the decision would still parse text |
| The leader proposes each change of a table | Not built: every decision that changes a node record could omit it |
| `State.ApplyChange` derives the table from the node records | Chosen. It needs no new log entry, and the entry that finalizes version 5 converts the audit log on every controller |

The controller that starts the promoted generation copies its table. The plan does not hold it, because storage nodes write the plan without a controller.
The loss ledger records exports. Open recovery plans remain in `PromotionState`, which is not trimmed.
An event that was trimmed before finalization cannot be converted. The promotion's plan names the same stores, so each promoted node sends those with its offer of the plan,
and the leader commits them if the table lacks any.

## Typed events

Each audit event has an `action`. `controlpb/released_text.go` derives it for the events of earlier binaries, wherever they enter the state, and `test/lint` forbids
reading message text anywhere else. The two facts that decisions took from the trimmed log are accumulated in `AuditFacts`.

`dr import` does not consult the table. A replaced store leaves each group by a configuration change that a majority of the earlier voters holds, so the best log of
any such majority has it. The served recovery numbers cover forced changes. The table would be less exact: it also calls a store superseded whose successor never voted.

## Unreadable sources

A node retried an I/O error for ever, made no offer, and so blocked every shard. Treating the first error as corruption would release a grant after a transient
fault. The store now counts as unreadable after five failed rounds, which the backoff spreads over about 30 s. Each later round reads it again.

## A replacement without a witness

Store A of a secondary node is quarantined. Every node and controller that later takes part in the promotion is down.

1. In one history the node is admitted with store B under a release that records no admission outside the store. B acknowledges sync writes. The primary site is lost, and B is deleted.
2. In the other the primary site is lost before any store replaces A.

The disks of the promoted site are the same in both. `dr readmit` must refuse A in the first, and accept it in the second, where A is the node's last store.
Always refusing would disable the command for every store that an earlier release quarantined. So it asks for `--confirm-data-loss` if A has never run at cluster version 5. After that, no earlier release can have run B.
