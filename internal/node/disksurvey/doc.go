// Package disksurvey answers the controllers' question whether the shards can do without the disks of some nodes. They ask it
// before they admit an empty directory, and before a node is removed or retired.
//
// A shard is independent only if its leader has a majority that has answered since the survey began and knows of it. A node
// is needed while it may hold the last copy of a committed entry in its site (I11).
package disksurvey
