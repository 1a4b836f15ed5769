# An added node got an unequal share with three racks

- **Found by** a model-run independent test of membership.
- **Symptom.** A fifth node in the racks a, b, c, a, b left 300, 240, 240, 240 and 180 replicas.
- **Cause.** The balancer moved a replica only straight to a node below its share. Every mate of the fullest node was in the rack of the emptiest.
- **Fix.** If no direct move exists, it searches for a shortest chain of moves through other nodes, and plans the whole chain at once.
- **Test.** `TestAddedNodeGetsEqualShareWithAnyRacks`, with random racks.
- **Cost.** One more copy for each intermediate node of such a move.
