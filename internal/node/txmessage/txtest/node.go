// Package txtest has the node of the unit tests of the coordinator and the participant.
package txtest

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// Self is the ID of a Node, and Peer leads all other shards.
const Self, Peer base.NodeID = 1, 2

// Node implements txmessage.Network, txcoordinator.Host and txparticipant.Host. It is in sync, and holds no message.
type Node struct {
	Now  env.Instant
	sent []txmessage.Message
}

func (n *Node) GetInstant() env.Instant                  { return n.Now }
func (n *Node) GetNextRound() env.Instant                { return n.Now }
func (n *Node) GetWallTime() time.Time                   { return time.Unix(0, int64(n.Now)) }
func (n *Node) GetStateID() base.StateID                 { return 1 }
func (n *Node) GetShardCount() int                       { return 4 }
func (n *Node) GetClusterVersion() version.Version       { return version.Latest }
func (n *Node) GetMaxWriteStall() time.Duration          { return 10 * time.Second }
func (n *Node) GetLayout(base.ShardID) *topology.Layout  { return &topology.Layout{Peer} }
func (n *Node) IsReachable(base.NodeID) bool             { return true }
func (n *Node) FindLocalLeader(base.ShardID) base.NodeID { return 0 }
func (n *Node) MustHold(base.Epoch) bool                 { return false }

func (n *Node) SendMessage(_ base.NodeID, message *txmessage.Message) { n.DeliverMessage(message) }
func (n *Node) RelayMessage(_, _, _ base.NodeID, message *txmessage.Message) {
	n.DeliverMessage(message)
}
func (n *Node) DeliverMessage(message *txmessage.Message) { n.sent = append(n.sent, *message) }

// TakeMessages returns the messages since its last call.
func (n *Node) TakeMessages() (messages []txmessage.Message) {
	messages, n.sent = n.sent, nil
	return messages
}
