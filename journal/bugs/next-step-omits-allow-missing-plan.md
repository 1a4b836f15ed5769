# The next step omitted `--allow-missing-plan`

**Found by** a model-run independent test of that flag.

**How it showed.** After an export with the flag, `dr reconcile apply` and `dr conflicts resolve` advised an export without it, which refuses.

**Cause.** The cluster records no export without a plan, and its status does not know that the plan is lost.

**Fix.** Those two commands know it, and print the flag, for disks that are not exported yet. The controllers know that no node has sent them the plan, and from a minute after the promotion the advice of `twinkv status` names the flag.
It says when the flag applies, because the promoted nodes may only be down.

**Test.** `TestExportStepWithoutPlanAllowsMissingPlan` and `TestExportCommandAllowsMissingPlan`.
