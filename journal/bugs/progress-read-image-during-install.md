# A node's progress read an image before its installation had ended

Seed 182 of `TestRandomFaultsWithLostControllers` failed on 9ccdedde, with `-tags invariants`: the witnesses gave complete epoch 3, and the examination of every replica gave 2.
The node had seen no transaction across shards. One of its replicas was installing an image that had some, and the store had already switched to it.
Only the examination read that summary, so `HasTransactions` changed in the middle of it. The witnesses were right, because the replica's own log had no prepare.

A replica now records its own summary when an installation begins, and the image's only after the end, which changes the replica version. The assertion is unchanged.
There is no directed test: the window lasts for one flush, and a build without the assertion had no wrong result.
