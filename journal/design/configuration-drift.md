# Cluster files that differ from the cluster

**Problem.** A site's ID was its index in each process's own file. With `sites` reversed, a secondary controller took itself for one of the other
site, and founded no group after a promotion. With new addresses, secondary nodes still dialed the primary, so status was healthy, but `dr fence`
dialed the recorded addresses. Both faults were in paths that only a promotion uses.

## Order of the sites

| Option | Result |
|---|---|
| Sort the names | Changes the IDs of existing clusters, which are in every Raft configuration |
| Refuse to start | Safe, but costs an outage for a file that means the same, possibly during a disaster |
| Correct the site ID inside the machines | About 20 uses in the node, the agent, the controller and the transport, and each later use must remember it |
| Stop the machine, invert the IDs in the daemon, and open the store again | Chosen: one place. It costs a second log replay at each start until the file is corrected |

A controller checks only a durable state. During a bootstrap with mixed files it can replace its group by one with the other order, and stopping before
that is on disk would alternate between the two orders forever.

## Addresses

Only a process's own file decides where it listens, so the controller records what an admitted process reports. That alone cannot restart a cluster
whose addresses all changed, because no controller reaches another. Preferring the file fails in the opposite case, where one node moves and the
running processes have an old file. The transport therefore tries both, in turn: two parallel dials can both succeed, and each side may then keep
another connection. The preface names the target's ID, so a process that now has another's old address refuses the connection.

Cross-site addresses are adopted only together with a listening address. Otherwise a running process would revert `node add`.

## Which differences raise an alarm

Comparing continuously would raise an alarm on every process after each `node add`, until all were restarted, because a process reads its file once.
Only the differences that existed at the start, and still do, are reported.

## Readiness for a promotion

Health as the primary sees it says nothing about the connections within the secondary site. The probe goes from the controllers to the nodes, not the
other way, because that also connects a controller that moved after the primary was lost. It is two frames of 42 bytes for each pair, twice a second.
