# CI checked no stall bound and no power loss

**Found by** a model-run review of the checks.

**Symptom and cause.** Tests that share the machine cannot assert real time. So `TestScenarios` asserted no stall, and the independent check allowed a minute beyond the window. No step passed `-power-loss`.

**Fix.** `.ci/steps/40-real-time` runs alone. `TestScenariosStayWithinMaxWriteStall` requires 10 s without any tolerance, also on flapping and gray links. The independent check allows its usual 0.5 s,
because a call that ends at its deadline needs time to reach the recorder. `.ci/steps/40-power-loss` and the upgrade step pass `-power-loss`. The conversion test then failed in two of four runs:
it expected whole megabytes in a message that also says `9.0 MB` or `1.2 kB`.

**Elsewhere.** The independent checker accepted any amendment by a state that no client received. Such an amendment is right, because the verdict follows the last persisted state.
The checker now requires that it adds exactly the later states. It cannot see whether a disk really has them.

**Cost.** About 2.5 minutes of CI. The stall targets below 10 s and the slow negative controls of the power loss still run only by hand.
