# Placement by space and rack, and full disks

## Problem

The balancer moved every node towards its site's mean. It filled a small disk until puts failed. In a site of two racks the mean is unreachable, so an added node got
half of its share or nothing. One full disk refused the puts of all its shards.

## Shares

Each node's share is the result of water-filling: equal levels, capped by the node's quota and by one replica of each shard for a rack.

| Estimate of the replicas that fit | Judgment |
|---|---|
| Its replicas, plus its free space over the mean replica size | Deleted replicas are reclaimed late, so each move lowers the limit again. Empty replicas that are still copying raise it |
| **Its stored bytes and its free space, over the mean size** | Chosen. Neither a copy nor a deletion changes the sum. A node without room for one more replica is limited to its count, in case its replicas are large |

Shares in proportion to the space were rejected: CPU and link load follow the replicas, and most disks are far from full. The quota binds only above half of a disk.

On real processes, one run each: a disk of 160 MiB beside three large ones got 32 of 512 replicas, and no put failed. A node added to racks of four and two nodes got 118 replicas
beside 120, and one added to racks of three and three got 147 beside 150.

## A full disk

An [earlier attempt](../bugs/one-full-disk-refuses-puts.md) let the node decide to fail. It then never received the deletes that would free its disk, and nothing replaced it.

| Option | Judgment |
|---|---|
| Treat a full member as degraded, and stop sending once it has no vote | Puts must still be refused, or accepted without space, for the 6 s until a third voter exists. The floor, the markers and the status would each need the new state |
| The node withdraws while its neighbors have space | When all disks fill at slightly different times, node after node withdraws, with nowhere to repair to |
| **The controller leader gives a standing permission** | Chosen. It knows whether the site can replace the node, and whether a shard is unavailable without it. The node then takes the tested path of a stalled disk |

The permission precedes the fault, so the heartbeat that reports the full disk also reports the failure, and no put is refused. Disks that fill in the same instant all
withdraw, and return with the next directives.

The first version refused puts while a shard still needed the node. The table of fault pairs showed that for a node failure or a link cut within a second of the full disk. The
second reserve only exists for deletes, which a node that will be replaced does not need, so it now accepts puts down to the first.

A site of two nodes still refuses puts. Its node cannot be replaced, and the `TestExhaustedDisk` simulations require that it catches up through deletes.
