// Package detachment decides when a copy of a shard may be deleted.
//
// Membership decides which replicas vote. Only content decides which ones are kept: a replica that has left its group is
// detached. It takes no part in Raft, but keeps its state and its log, and a promotion, a forced recovery and an import
// read it like the replica of a node that has not heard of its removal.
//
// Guarantees:
//   - A detached replica is deleted only if its own site has a copy of the entry that removed it, and so of every entry
//     that committed before (I11). That copy is another member (DecideRemoval) or the image that replaces the replica
//     atomically (IsReplacement).
//   - A forced configuration is such an entry. The copy may then lack what the operator has confirmed to be lost.
//   - The removal of a node needs the same proof (HasCopyInSite).
//   - The package does no I/O. spec/detachment.pml is its model.
//
// # What proves the other copy
//
//   - A member on another node. Proof: The leader reaches it, knows of no damage, and has its acknowledgment of that entry.
//     "node remove" needs the same proof.
//   - A new member on the same node. Proof: Its first image includes that entry, and replaces the state atomically. Until
//     then the member exists only in memory, and promises nothing.
//   - An imported image. Proof: It replaces the state atomically too. A record in the log lets a restart complete the
//     import.
//   - The log that a promotion chooses. Proof: It is the best of that site.
package detachment
