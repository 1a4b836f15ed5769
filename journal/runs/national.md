# The national run

## Question

Do 120 separate 4-core nodes with 40,000 shards hold 500,000 conditional writes/s through a node failure, three link drops, a long cut with another failure, and the loss of the primary site?
One machine cannot answer that: its 32 cores are saturated by about 500,000 plain writes/s on 8 nodes, with no room for a fault, and 120 nodes batch far less.
The smallest cluster that answers it is that one, with 16 client machines of 8 cores.
