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
//   - Log manifest and segments. Version: 2 for a storage node, whose released segments hold values; 1 for a controller.
//     Defined in: internal/storage/wal.
//   - A storage node's log records. Version: The cluster version. Defined in: internal/storage/raftlog.
//   - A controller's log records. Version: The cluster version. Defined in: internal/controller/consensus/storage.go.
//   - Kinds of log entries. Version: The cluster version. Below 3, a verification or a salvage is encoded as a no-op with
//     data. Defined in: internal/protocol/raft/entry_kind.go.
//   - Commands in log entries. Version: 1. Defined in: internal/core/command.
//   - Applied state and image chunks. Version: 2; reads 1. Defined in: internal/storage/schema, internal/storage/kv.
//   - The engine's manifest, tables and value files. Version: 1. The archive has list records from cluster version 5 on.
//     Defined in: internal/storage/engine.
//   - The Pebble database of cluster versions 1 and 2. Version: Read only; a node converts it at its first start. Defined
//     in: internal/storage/legacy.
//   - Backups. Version: 3 to 7; restores 1 and 2. Defined in: internal/ops/backup.
//   - History files of bench. Version: 1. Defined in: internal/dev/history.
//   - Frames between servers. Version: The cluster version. Defined in: internal/core/wire.
//   - Catch-up messages. Version: 1. Defined in: internal/node/catchup.
//   - Preface and handshake between servers. Version: 2. Defined in: internal/net/transport.
//   - The Go client's preface and stream. Version: 1. Defined in: internal/net/transport, internal/net/stream.
//
// A storage node's log records include its identity, its lease and a promotion's plan. test/e2e/upgrade lists the fixtures
// of each release with their generator. storage/offline/testdata has a storage node, a controller and a backup of the first
// release.
package version
