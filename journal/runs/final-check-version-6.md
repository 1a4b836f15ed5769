# The final check of cluster version 6

A model that wrote none of the fixes runs the [independent check](../../test/independent/README.md) on 60 nodes and 20,000 shards. The check is model-labelled.

## The question

A rehearsal at that size gave the servers 8 cores of a shared machine with a load average of 250. It failed in two ways:

- 28 calls exceeded the 10 s of P5, and the longest took 11.4 s.
- A `restore --prefix --overwrite` of 75 keys had staged 9,743 of the 20,000 shards when the driver ended it after 5 minutes.

Does the product cause these, or the lack of CPU? The shared machine cannot tell, because other work occupies it.
The smallest setup that can is one machine with 32 cores that runs nothing else.
