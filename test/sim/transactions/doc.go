// Package transactions tests the protocol of transactions across shards with scripted schedules.
package transactions
