// Package upgrade tests this release against the data of each cluster version, and the servers and the client of
// version 1.
package upgrade
