// Package upgrade tests this release against the data, the servers and the clients of each earlier cluster version.
//
// Each testdata/NAME-vN.zip was written by the release with cluster version N:
//
//   - created, promoted: the data directories of a new cluster, and of one whose former primary site has not rejoined.
//   - files: a backup and an export of the keys.
//   - failed-back: the data directories after a promotion and a failback, with a backup chain and both kinds of export.
//   - interrupted-apply, interrupted-revert: the data directories after that command was killed between two log entries of
//     one shard. One replica lacks all of the command's entries.
//   - open-recovery: the data directories and the exports after `dr reconcile apply` has listed a conflict, and was killed
//     between two transfers.
//   - held-removal: the data directories after `dr promote --consistent` was killed during the export of a large shard.
//
// The tests that run earlier binaries need -released-binaries. To write a fixture again, delete it and run:
//
//	test/e2e/upgrade/build-releases DIRECTORY
//	go test ./test/e2e/upgrade -run TestGenerate -write-fixtures -released-binaries DIRECTORY
package upgrade
