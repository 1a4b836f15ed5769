# `dr fence` did not list a node that failed its last step

- **Found by** an independent model-run test of the [fix for a hung node](fence-counts-hung-node.md), on real processes.
- **Symptom.** A secondary node died just before the last step. The command listed no missing node, and `dr promote` then refused because of that node.
- **Cause.** The command printed the record that it had sent in that step.
- **Fix.** The output lists the nodes that stored the fence, and all others as missing. The promotion checks the coverage again itself.
- **Elsewhere.** The primary site's nodes are already listed after their step.
- **Test.** sim: `TestFenceListsNodeThatFailsLastStep`.
- **Cost.** None.
