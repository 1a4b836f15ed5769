// Package readiness tells whether the secondary site could take over every shard now.
//
// The answer is positive only with recent reports of a majority of that site's storage nodes and controllers, and with a leader
// that confirms a current replica there for each shard. It feeds the status and an alarm. No promotion relies on it.
package readiness
