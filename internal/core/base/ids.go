// Package base defines the identifiers that every other package shares.
package base

import "fmt"

// ClusterID is chosen at random when a cluster bootstraps. Zero means unknown. It is even if the cluster was created at
// cluster version 6 or later, and odd otherwise.
type ClusterID uint64

// Generation counts forced promotions. A new cluster has generation 1.
type Generation uint32

// ShardID is a shard's index, from 0 to the shard count less one.
type ShardID uint32

// NodeID identifies a storage node or a controller. Zero means none.
type NodeID uint16

// SiteID is a site's index in the cluster file: 0 or 1.
type SiteID uint8

// SiteCount is the number of sites in every cluster.
const SiteCount = 2

// GetOther returns the opposite site.
func (s SiteID) GetOther() SiteID { return 1 - s }

// StoreSerial counts the data directories that a node has been admitted with, from 1.
type StoreSerial uint16

// StoreSerialGap is the number of store serials that a promotion skips, because the old primary site may have used
// them without the secondary hearing of it.
const StoreSerialGap StoreSerial = 8

// StoreID identifies one data directory of one node. A node whose disk is empty, rolled back or
// corrupt gets a new StoreID, so no promise made by its earlier replicas is attributed to it.
type StoreID uint32

// MakeStoreID combines a node and its store serial.
func MakeStoreID(node NodeID, storeSerial StoreSerial) StoreID {
	return StoreID(node)<<16 | StoreID(storeSerial)
}

// GetNode returns the node that owns the store.
func (s StoreID) GetNode() NodeID { return NodeID(s >> 16) }

// GetStoreSerial returns the store serial, which is zero before the first admission.
func (s StoreID) GetStoreSerial() StoreSerial { return StoreSerial(s) }

func (s StoreID) String() string { return fmt.Sprintf("n%d.%d", s.GetNode(), s.GetStoreSerial()) }

// ReplicaID identifies one member of one Raft group. Its serial number increases with every member
// that the group adds, so a store that leaves and rejoins a group has a new ID. Zero means none.
type ReplicaID uint64

// MakeReplicaID combines a store and a serial number.
func MakeReplicaID(store StoreID, serial uint32) ReplicaID {
	return ReplicaID(store)<<32 | ReplicaID(serial)
}

// GetStore returns the store that holds the replica.
func (r ReplicaID) GetStore() StoreID { return StoreID(r >> 32) }

// GetNode returns the node that holds the replica.
func (r ReplicaID) GetNode() NodeID { return r.GetStore().GetNode() }

// GetSerial returns the serial number within the Raft group.
func (r ReplicaID) GetSerial() uint32 { return uint32(r) }

func (r ReplicaID) String() string { return fmt.Sprintf("%s/%d", r.GetStore(), r.GetSerial()) }

// LogIndex is a position in a Raft log.
type LogIndex uint64

// Term is a Raft term. Its upper 32 bits are the recovery number, which only a forced recovery raises.
type Term uint64

// MakeRecoveryTerm returns the first term of a recovery number.
func MakeRecoveryTerm(recoveryNumber uint32) Term { return Term(recoveryNumber) << 32 }

// GetRecoveryNumber returns the upper 32 bits of the term.
func (t Term) GetRecoveryNumber() uint32 { return uint32(t >> 32) }

// CountPromotions returns the number of promotions that precede t.
func (t Term) CountPromotions() uint32 { return t.GetRecoveryNumber() / RecoveriesPerGeneration }

// Version is the version of a key. Zero means that the key is absent.
type Version uint64

// VersionsPerTerm is the number of versions that each election skips. It exceeds the number of uncommitted
// writes that a leader accepts.
const VersionsPerTerm = 1_000_000

// RecoveriesPerGeneration reserves recovery numbers for the forced recoveries within a generation, so a promotion
// never reuses a number that only the old primary saw.
const RecoveriesPerGeneration = 16

// VersionsPerGeneration is the number of versions that each promotion skips.
const VersionsPerGeneration Version = RecoveriesPerGeneration << 40

// ComputeVersion returns the version of the keys that the entry at (term, index) writes.
//
// The index alone is not unique: a forced recovery can revive an entry that a later leader had overwritten
// with an acknowledged one. Each recovery number also skips 2^40 versions, past those of the dropped entries.
// A restore raises the term into the same bits, so a version does not tell its recovery number.
func ComputeVersion(term Term, index LogIndex) Version {
	return Version(term.GetRecoveryNumber())<<40 + Version(uint32(term))*VersionsPerTerm + Version(index)
}

// IsVersionBeyondGeneration reports whether the entry at (term, index) has a version above the VersionsPerGeneration
// versions of its generation, as after the restore of another cluster's backup.
func IsVersionBeyondGeneration(term Term, index LogIndex) bool {
	return uint32(ComputeVersion(term, index)/VersionsPerGeneration) > term.GetRecoveryNumber()/RecoveriesPerGeneration
}

// IncarnationID is chosen at random each time a process opens its data directory.
type IncarnationID uint64

// LogSequence numbers the batches of a write-ahead log, from 1, across restarts.
type LogSequence uint64

// Witness is what one process remembers about the disk of another: during Incarnation, Store had
// made Sequence durable. A store whose own history contradicts a Witness has been rolled back.
type Witness struct {
	Store       StoreID
	Incarnation IncarnationID
	Sequence    LogSequence
}
