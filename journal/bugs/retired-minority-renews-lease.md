# Two retired nodes of eight kept serving

- **Found by** a model-run independent test of the serving lease.
- **How it showed.** A partition hid two of three primary nodes during a link outage. After the link's return and `dr recover`, both they and the recovered shard paid out one balance.
- **Cause.** Their last grant named two nodes as a quorum, and the command did not know that.
- **Fix.** The controllers [store each node's quorum size](../design/serving-lease.md#the-stored-quorum-size), and the command refuses before the retirement until `--confirm-powered-off`.
- **Test.** `TestRecoveryRefusesMinorityWithEarlierQuorumSize`.
