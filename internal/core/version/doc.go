// Package version defines the cluster version, which selects the formats of frames, log records and commands.
//
// Each binary runs at a Range of versions, and each process reports its Range to the controller leader. Finalization
// raises the persisted cluster version, and nothing lowers it within a generation. It happens on an operator's request, as
// part of a promotion, or when a cluster starts on data from below the Range.
//
// Guarantees:
//   - A process writes a format only when the cluster version has reached the version that introduced it. Binaries whose
//     ranges contain the cluster version can therefore run together.
//   - Each frame and log batch starts with a version at least as high as that of its contents. A binary stops at a version
//     above its Range, so a process that missed the finalization never decodes a later format.
//   - The data of every release opens, but no request is served at a version below the Range.
//   - The recovery and bulk commands run only at Latest; see CheckFinalized.
//
// To change a format, add a Version constant, make it Latest, write the new format only if the cluster version
// is at least that constant, and keep reading the earlier format.
//
// # Formats
//
// The formats have these versions. Paths are below internal/.
//
//   - The log's manifest and segments (storage/wal) have version 2 on a storage node, whose released segments hold values,
//     and 1 on a controller.
//   - The log records of nodes (storage/raftlog) and controllers (controller/consensus), and the frames between servers
//     (core/wire), follow the cluster version.
//   - So do the kinds of log entries (protocol/raft). Below version 3, a verification or a salvage is encoded as a no-op
//     with data.
//   - The commands in log entries (core/command) and the catch-up messages (node/catchup) have version 1.
//   - The applied state and image chunks (storage/schema, storage/kv) have version 2, and version 1 is still read.
//   - The engine's manifest, tables and value files (storage/engine) have version 1. The archive has list records from
//     cluster version 5 on.
//   - The Pebble database of cluster versions 1 and 2 (storage/legacy) is only read. A node converts it at its first start.
//   - Backups (ops/backup) have versions 3 to 7, and versions 1 and 2 are still restored.
//   - The history files of bench (dev/history) have version 1.
//   - The preface and handshake between servers (net/transport) have version 2. The Go client's preface and stream
//     (net/stream) have version 1.
//
// A storage node's log records include its identity, its lease and a promotion's plan. test/e2e/upgrade lists the fixtures
// of each release with their generator. storage/offline/testdata has a storage node, a controller and a backup of the first
// release.
package version
