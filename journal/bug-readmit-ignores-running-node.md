# `dr readmit` chose a shorter log than a running node had

**Found by** a model-labelled reading. A simulation confirmed it.

**How it showed.** Both secondary nodes of an unavailable shard had returned. The one with the last write had not yet read its earlier store, and `dr readmit` of the other was accepted.

**Cause.** The command ranked the offers that had arrived. A new controller leader has none at first either.

**Fix.** It refuses, and names the node, while a running node that missed the promotion has a quarantined store and has made no offer.

**Elsewhere.** The automatic resumption already waits for such a node. The log of a node that is down is what the command gives up, and the report names that node.

**Test.** `TestReadmissionWaitsForOfferOfRunningNode`.

**Cost.** A node that cannot read its earlier store at all must be stopped first.
