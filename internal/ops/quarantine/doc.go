// Package quarantine moves a stopped node's store aside, and deletes such stores, on an operator's request. It does
// either only if the running cluster shows that no acknowledged write depends on the store.
//
// A node keeps a quarantined store open for 10 s after its rejoin, so a purge waits up to 15 s. Without a confirmation, it
// also keeps a store that is older than the audit log was at the upgrade to cluster version 5.
package quarantine
