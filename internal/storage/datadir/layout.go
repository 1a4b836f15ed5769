// Package datadir defines the layout of a server's data directory.
package datadir

// A rebuild renames StoreDirectory, so that it is atomic.
const (
	// StoreDirectory holds the current store.
	StoreDirectory = "store"
	// LogDirectory, inside a store, holds the write-ahead log.
	LogDirectory = "wal"
	// LogManifest exists in LogDirectory as long as the log does.
	LogManifest = "wal.manifest"
	// StateDirectory, inside a storage node's store, holds the applied state.
	StateDirectory = "state"
	// QuarantinePrefix starts the names of earlier stores. They are never deleted automatically.
	QuarantinePrefix = "quarantine-"
	// ArbiterFile holds a checksum and an arbiterpb.State. ArbiterMirrorFile is its copy, and is written after it.
	ArbiterFile       = "arbiter.state"
	ArbiterMirrorFile = "arbiter.mirror"
)
