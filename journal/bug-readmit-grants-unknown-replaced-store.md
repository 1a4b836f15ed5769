# `dr readmit` continues from a replaced store of whose successor no survivor heard

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** A secondary node is rebuilt while all nodes that later take part in the promotion are down. It misses the promotion, loses its new store, and is named in `dr readmit`.
- **Symptom.** `dr readmit` exited 0, and 50 of 51 sync writes were absent. The report's missing members named only the learner.
- **Cause.** `mayBeReplacedStore` compares with the survivors' topology, which has the replaced store as the last one. `readmitNodes` grants an incomplete offer.
  With a damaged last store this is a regression of [offering earlier stores](bug-readmit-ignores-earlier-quarantine.md), which [its fix](bug-readmit-from-replaced-store.md) left.
- **Status.** Open, and no fix was attempted. Untested idea: Grant no log of a store that is followed by an unidentified one. That does not cover a deleted store.
- **Test.** `TestKnownIssueReadmissionGrantsReplacedStoreUnknownToSurvivors`.
