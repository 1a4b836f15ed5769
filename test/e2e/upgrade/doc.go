// Package upgrade tests this release against the data, the servers and the clients of each earlier cluster version.
package upgrade
