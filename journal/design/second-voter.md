# The second voter of a forced shard

## Problem

A forced or imported shard with one primary replica got its second vote from the secondary site. A link cut then stopped it, and async did not help. With no secondary
replica, it acknowledged writes from one disk.

## Options

| Option | Result |
|---|---|
| Name an empty replica as a voter | Only a leader's message creates it, so it cannot vote in the first election |
| Force a sole voter, and give two learners their votes in one step | A prototype passed the three scenarios. It needs a timeout and a rule in the membership plan, holds or endangers writes meanwhile, and cannot commit in sync |
| The command first creates a log-only replica at the end of the chosen log | Chosen. The forced configuration is complete at once, and a shard with a voter in each site stays in sync |

The host decides about its own health and space. The command asks up to four nodes, and otherwise forces the shard without a second voter.

## Measurement

One run with 8 storage processes and 20,000 shards on one shared machine, after the loss of one node in each site: `dr recover` forced 5,000 shards in 3.4 s. The link
was cut at once. All shards served in async, and 4 s of load at 1,000 requests/s had no error. Sync returned 14 s after the link.

## Limits

- A shard whose only survivors are in the secondary site needs the link until a primary node has copied it. No protocol can avoid that, so the command waits for the copy.
- With only two voters, the loss of either needs another recovery. That is the price of a second disk for each write.
- A node that resumes a shard by itself has no coordinator. Its leader adds a log-only member instead, and refuses writes until that votes, for at most 5 s.

## No free host

`admitVoter` refuses a node that has a replica with data. An intact import makes that replica the second voter instead, but it cannot follow a salvaged image.
Such a shard acknowledged writes from one disk although another primary node ran.

| Option | Result |
|---|---|
| Always import on the node with the replica, and put the voter on the other | Not built. An intact import would have one copy of the data instead of two |
| Create the log-only voter beside the old replica | Not built. A store has one log for each shard, and deleting the replica before the image is durable could lose its readable records |
| Swap the two nodes once the store proves corrupt | Chosen. It equals a rerun with another target, and writes resume at once. Staged chunks are no obstacle, because the new voter discards them. It costs one more recovery number |
| Force the sole voter with `NeedsPartner`, as the salvage of a running shard does | Chosen if both nodes have a replica. Writes are refused until the other node has copied the shard |

`dr recover` needs neither: a replica that an ordinary change has removed can be its partner, and a leader releases an omitted one as soon as both run.
