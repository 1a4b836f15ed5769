# A rejection was `not-applied` although a call without a token could still be applied

**Found by** a model-run independent test. It had been listed as undecidable.

**How it showed.** A load balancer held an HTTP debit without a recovery token. Its retry was `not-applied` in async. After a promotion the first call arrived on a new connection, and was applied.

**Cause.** The promoted site cannot tell that call from a new one. But the primary site knew that its rejection was in one site, and that the caller sends no token, and still called it final.

**Fix.** Such a rejection is `outcome-unknown`. The new flag `call_not_applied` says that only an earlier call can still be applied, so a caller's first call with an ID still has a final answer.
`client/rejection.go` now decides every outcome of a rejection. A shard without a node in the other site cannot be promoted from an older state, so its rejections stay final.

| Rejected option | Reason |
|---|---|
| Refuse such calls for 10 minutes after each recovery | It is sound, but every conditional write of those programs fails just when they must resume |
| Refuse the first arrival of an ID after a recovery, and accept its repetition | Two delayed calls look like that repetition |
| Require the token | It refuses every write of a released program, also in sync |
| `outcome-unknown` between a promotion and the rejoin too | That can last for weeks, and protects only against the loss of every copy |

**The same mistake in reverse.** A multi-tag transaction whose coordinator had aborted an attempt kept `outcome-unknown` in each replay until a rejoin, although no other site could hold that attempt.
That matches a test in which a replayed rejection stayed unknown after a power loss in a promoted site; its run was not repeated. The same rule now makes it final.

**What remains.** A recovery that lacks every replica with the rejection loses it, as it loses the sync writes beside it: `TestKnownIssueLateCallWithoutTokenOutlivesLostSyncRejection`. The first and the third option avoid that, so it is a known issue and no limit.

**Attempt at that case.** A forwarder dated each call with a request ID and without a token one window back, so that the shard refused it for that long after a recovery. On real processes, with a window of 20 s instead of 10 minutes,
every such insert failed as 503 for 20 s after a promotion, while the CLI wrote. They failed for another 20 s after a later restart of the site, because a node stores no time of a recovery, and dates it by its own start.
Ten minutes without those writes after each recovery and such restart are worse than the bug, so it was not kept.
A design that was not built: the controllers store the time of each recovery that needed `--confirm-data-loss`, and only those cause the refusal. It needs a field in the topology, and nodes that compare that time with their clocks.

**Other interfaces.** The first fix applied only to forwarded calls, so a retry through the CLI or the Go client was still called final. Those cannot know how an earlier call was sent either, and now follow the same rule.
A Go program whose calls all come from the Go client gets a final answer by repeating with the error's token, as the ledger example does. The client cannot do that by itself, because that repetition asserts how the earlier calls were sent.
Python and Java [followed](http-clients-vouch-for-tokenless-call.md). The rule also made `request_id_reused` [unknown](reused-request-id-unknown-outside-sync.md).

**Test.** `TestGoRejectionWithoutTokenIsFinalOnlyForItsCall`, `TestRejectionIsNotFinalIfLateCallWithoutTokenCanApply`, `TestGRPCRejectionWithoutTokenIsFinalOnlyForItsCall`, and `TestRejectionWithoutTokenIsFinalUnlessPromotionCanDropIt` on real processes.

**Cost.** A program of any interface with its own request IDs that sends no token and ignores the flag repeats each rejected write until sync returns. The changelog has the upgrade step.
