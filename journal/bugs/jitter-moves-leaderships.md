# Ordinary jitter made a node slow

**Found by** `TestOrdinaryJitterChangesNoRole`, in 3 of 120 seeds.

**How it showed.** A healthy node declared itself slow for about 9 s, and its leaderships moved twice.

**Cause.** Four heartbeats that are over 60 ms late make the 8 episodes of a verdict. The failed seeds had two to four of them by chance, with a few shorter delays. The limit could not be raised, because
a loss of 5% of the packets gives only about five such episodes in 5 s: an episode needs another peer than the previous one, which discards a third of the evidence. The two distributions overlapped.

**Fix.** `latenessHistory` also counts the intervals of 250 ms with any late exchange, of which that loss has about nine severe ones. A verdict needs six, or twelve of any kind, unless its episodes are
consecutive. A constant delay is therefore found as early as before.

**Test.** `TestScatteredEpisodesAreNoFault`, and the unchanged test above.
That test then passed 200 of 200 seeds. `TestSlowNodeLosesItsRoles` passed 40 of 40; it had failed in 3 of them, for a starved CPU, which the [tick delay](../design/throttled-nodes.md) now finds.
