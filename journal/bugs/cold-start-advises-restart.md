# The status advised a restart to a site that waited for a confirmation

**Found by** a model-run independent test on real processes.

**How it showed.** The primary site restarted behind a cut link, and admitted no storage node. The `Advice` line of `twinkv status` said to restart or reconnect nodes, and pointed to the runbook for a
lost majority. Only a `Degraded` line named `dr confirm-no-promotion`, the one command that helps if the secondary site is lost.

**Cause.** The advice was derived from the counts of unavailable shards and failed nodes, without the controller leader's refusal to admit nodes.

**Fix.** During that refusal, the advice is to restore the link, or else to confirm that no promotion took place. The dashboard shows the same text.

**Elsewhere.** The advice is unchanged where that command is no remedy: after a fence, also one at the arbiter, and during a switchover.

**Test.** `TestAdviceAtColdStartNamesConfirmation`.

**Cost.** None.
