# A used confirmation readmitted an old primary

**Found by** a model-run independent test of [the cold start](one-node-vouches-for-old-primary.md).

**Symptom.** Behind a cut link, `dr confirm-no-promotion` admitted one of three stopped primary nodes. That node failed too, and the secondary site was promoted.
All three restarted, and both sites paid out one balance.

**Cause.** The confirmation lasted until the site had a majority of some shard, whatever stopped before that.

**Fix.** The rule that made it last so long is undone. A confirmation ends with the first admission.

**The same mistake elsewhere.** The controllers' own confirmation already ends with their restart. A confirmation still covers the first start of the nodes that are down, however late.

**Test.** sim: `TestConfirmationCoversNoLaterStop`.

**Cost.** None.
