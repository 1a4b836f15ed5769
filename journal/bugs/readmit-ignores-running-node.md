# `dr readmit` chose a shorter log than a running node had

**Found by** a model-labelled reading. A simulation confirmed it.

**How it showed.** Both secondary nodes of an unavailable shard had returned. The one with the last write had not yet read its earlier store, and `dr readmit` of the other was accepted.

**Cause.** The command ranked the offers that had arrived. A new controller leader has none at first either.

**Fix.** It refuses, and names the node, while a running node that missed the promotion has an earlier store and has made no offer.

The first fix covered only an admitted node. An independent model-run test started the second node just before the command, which dropped its writes in both of two runs on real processes,
and in none of three with a delay of 0.3 s or more. The report named that node. Now the controller counts every node that it hears, and the command first probes the nodes itself.

That probe tested only the store's generation. Another such test restarted the node after it had moved its earlier store aside, and delayed its peer connections by 3 s. The node answered,
and both of two runs dropped its writes. Now the command also waits for each node that missed the promotion and answers without being admitted.

**Elsewhere.** The automatic resumption already waits for such a node. The log of a node that is down is what the command gives up, and the report names that node. A process that does not listen yet looks the same.

**Tests.** `TestReadmissionWaitsForOfferOfRunningNode`, `TestReadmissionWaitsForNodeBeforeItsAdmission` and `TestReadmissionWaitsForRestartedLateNode`.

**Cost.** A node that cannot read its earlier store at all, or cannot be admitted, must be stopped first. The probe takes up to 2 s if a node is silent.
