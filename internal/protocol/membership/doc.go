// Package membership decides the next step that moves a shard's Raft group towards its layout.
//
// Learner swap, third voter, repair, drain, rejoin and switchover are all the result of one pure function.
// Each step keeps a majority, and never lowers the number of voters that can answer.
//
// # Third voters
//
// A third voter is added after 5 s with a bare majority, in a third rack if there is one. No layout names it: its host is a
// function of the topology. Its first image has no data, and it applies no command. If it has the longest log, it wins the
// election, sends that log to a replica with data, and hands over. It counts for the two-site rule only in the primary
// site, while no voter with data is current there. The secondary's vote returns before the recovery marker, once it has
// caught up and the link has been up for 5 s. While writes are late, adding third voters takes 5 s more for each 1,000
// shards above 700 that a node leads.
//
// Its log normally connects to the secondary's. It does not if its node's archives have reached max_archive_size, its disk
// was low, the shard's members changed during the outage, or a replica was far behind when it joined: the shards of one
// node share 320 MiB for that, and one gets at most 64 MiB. It keeps the entries that a replica has missed since it joined,
// even beyond the archive's limit. A replica that was already down when it joined needs another replica with data to catch
// up.
//
// Heartbeats carry the topology version, and a layout never moves a leadership to a node with an older one, which could
// move it back.
package membership
