// Package statequery collects what storage nodes and controllers know of the control state, without a controller leader.
//
// Every answer of a Round comes from its cluster and generation, and was made after the Round began.
//
// # Without the controllers
//
// Each storage node stores a control copy: the mode state, the admitted disks, the table of stores and the record of
// missing writes. Any process can ask any other what it knows.
//
//   - A node that has paused for 2.8 s serves again after one answer from the controller leader or from a serving node that
//     has not paused, or after those of a majority of each site. Stores that were retired together cannot vouch for each
//     other.
//   - A restarted node that hears no leader needs a verified disk, and a majority of each site that knows of no fence,
//     retirement or leader. It takes their newest topology.
//   - A controller in "dr recover-controllers" takes the newest version of each part. Its group has the next recovery
//     number in its terms, so nodes and controllers reject the earlier group.
package statequery
