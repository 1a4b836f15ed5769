# A both-sites retry succeeds although one part is in one site

After a switchover, a shard whose new primary replicas are down commits in the secondary site alone, and the floor describes only that site. Each prepare of a both-sites
call therefore withheld its vote until the primary site held it. A directed simulation got `both_sites` for an entry that the primary site lacked in four ways:

- A retry with the flag joined an attempt without it.
- The same, with a prepare from sync that committed in async. An earlier fix had raised the floor epoch of that answer, which only made the promotion refuse.
- The retry replayed a stored result, which involves no participant.
- The participant rejected its part. Only votes waited.

| Option | Judgment |
|---|---|
| Every vote waits for the primary site | Not built. Transactions that accept one site would fail in that state, and a replay would still be wrong after a fence |
| A retry with the flag aborts the attempt | Not built. It covers no replay |
| A whole both-sites read of each participant | Not built. The call would count as load during the wait for the floor |
| **After the result, a linearizable read of each participant waits for its primary copy. The home then waits for the floor** | Chosen. It costs one round trip, only outside sync |

This deleted the flag of prepares and polls, and the raised epoch. A withheld vote had also kept its intent, and so stopped the floor for all other requests until its call expired.

## An outdated primary site

A leader that misses the switchover takes its own site for the primary one. It gets no floor until it has the new topology, but two answers passed that guard:

- Its copy check counted for a home that had the floor. The check now names the site.
- A write of one shard remembered the copy in the old primary site, and was acknowledged when the topology and the floor arrived. A response that waits for the floor now fails
  when the primary site changes, as a new snapshot already did.

A deferred scan had the same gap, because the client confirms its page at another leader. The stale floor refuses only new requests, and one that was accepted in sync can wait for an intent until async.
A leader now defers only once it has received a floor in its current state, and otherwise waits for that itself. Naming the site in the page would have changed a released format.
