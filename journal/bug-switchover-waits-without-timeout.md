# `dr switchover` waits at "0 shards remain" without a timeout

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr switchover` runs while the routes across the link of all secondary controllers drop large packets.
- **Symptom.** The command was still waiting after 70 s, with every node `up`, in 2 of 2 runs. Without the fault, or with it on one controller, it ended within 3 s.
- **Cause.** `makeSwitchoverCondition` finds no blocker in that status, so its timeout never starts. Inferred: the old site's nodes do not receive the new topology, for which `decideSwitchover` waits.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueSwitchoverWaitsWithoutTimeout`.
