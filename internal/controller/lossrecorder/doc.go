// Package lossrecorder is the only writer of the ledger of missing writes (package losses) in the controller leader.
//
// The change that permits a recovery also opens its entry. Every reader sees the committed ledger together with the current
// verdict and the returning disks. No change has a ledger below version.V5, because an earlier binary would drop it.
package lossrecorder
