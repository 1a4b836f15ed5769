# `dr readmit` continues from a replaced store of whose successor no survivor heard

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** A secondary node is rebuilt while all nodes that later take part in the promotion are down. It misses the promotion, loses its new store, and is named in `dr readmit`.
- **Symptom.** `dr readmit` exited 0, and 50 of 51 sync writes were absent. The report's missing members named only the learner.
- **Cause.** `mayBeReplacedStore` compares with the survivors' topology, which has the replaced store as the last one. `readmitNodes` grants an incomplete offer.
  With a damaged last store this is a regression of [offering earlier stores](readmit-ignores-earlier-quarantine.md), which [its fix](readmit-from-replaced-store.md) left.
- **Fix, for a damaged last store.** The offer has `may_be_replaced` if an unidentified store follows the offered one, and the controller grants none of its logs.
  `TestLateNodeOffersStoreBeforeCorruptStore` expected that grant, and now expects the refusal and a `dr import` without a loss.
- **Cost.** The shard also needs `dr import` if the unidentified store was from after the promotion. A controller with a binary of cluster version 3 ignores the field.
- **Fix, for a deleted last store.** It leaves no directory, so a node now records each store after its first in an empty file of the data directory, before it accepts the admission.
  The offer has `may_be_replaced` if such a file names a later store of the same generation. A mark at the time of the quarantine would also have refused a store that had no successor.
- **Cost.** One directory sync for each new store. The file is absent if only an earlier release ran the deleted store, or if it is deleted too; the earlier store then looks like a rolled-back disk.
- **Elsewhere.** Automatic resumption uses the same offer. `dr import` needs a majority of the voters or a confirmation.
- **Test.** sim: `TestReadmissionRefusesReplacedStoreUnknownToSurvivors`. On real processes, `dr readmit` refused, and `dr import` kept all 51 writes.
- **Earlier releases** leave no trace of the deleted store, so a store from below cluster version 5 needs a confirmation: `TestReadmissionOfStoreWithUnrecordedSuccessorNeedsConfirmation`.
