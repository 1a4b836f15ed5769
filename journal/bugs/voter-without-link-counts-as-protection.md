# A voter without a path to the other site counted as protection

- **Found by** a model-run independent test of the core.
- **Symptom.** One primary node lost its path to the other site. The status was healthy with no unprotected shard, and the next node failure stopped a third of the shards.
- **Cause.** The leader checked only its own connections. Its failure needs a connection between the other voters.
- **Fix.** Protection also requires a successor that is connected to a quorum without the leader. The heartbeats already list each node's peers in the other site.
  The shard gets no third voter, because that would take the vote of a working replica with data.
- **Elsewhere.** Heartbeats list no peers within a site, so a cut between two followers of one site is still not seen. That needs a leader in the other site, or three voters in one.
- **Test.** `TestVoterWithoutLinkIsNoProtection`. The fixture of package partition now reports its cross-site peers, as real nodes do.
- **Cost.** None.
