# A promotion adopts removed nodes and replaced disks

The newest topology can be lost with the primary site. A plan can then include a node that the old generation had removed, or a disk that it had
replaced. The node stayed retired, or its peers rejected the disk, and its shards never elected a leader.

A chosen plan cannot change, because some nodes may already execute it. So the plan overrides the old generation: a removal lasts only for the
generation that decided it, and a node drops its witness of a disk epoch that the promoted topology does not know.
`TestPromotionAdoptsRemovedNode` and `TestPromotionAdoptsReplacedDisk` are the regression tests.
