// Package recoveryplanner decides which store continues a shard that has no majority: after a late node's offer
// (readmission.go), for `dr import` (shard_import.go), and for `dr recover` (forced_recovery.go).
//
// One change places the shard and reserves its recovery number, so two stores never continue it with the same versions.
// An offered log is granted only once no other late store can have a later one, unless an operator readmits its node and confirms the loss.
package recoveryplanner
