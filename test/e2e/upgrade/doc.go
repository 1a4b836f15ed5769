// Package upgrade tests this release against the data, the servers and the client of cluster version 1.
package upgrade
