package txcoordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/internal/node/txmessage/txtest"
)

type testCall struct {
	codes     []command.Code
	isExpired bool
}

func (c *testCall) Acknowledge(command.Result, base.Epoch) { c.Fail(command.CodeOK) }
func (c *testCall) Fail(code command.Code)                 { c.codes = append(c.codes, code) }
func (c *testCall) NeedsPrimaryCopies() bool               { return false }
func (c *testCall) GetPrimarySite() base.SiteID            { return 0 }
func (c *testCall) SetWaiting(bool)                        {}
func (c *testCall) MarkBlocked()                           {}
func (c *testCall) CheckExpiry() bool                      { return c.isExpired }

func findKey(shard base.ShardID) []byte {
	key := []byte{0}
	for topology.ComputeShard(key, new(txtest.Node).GetShardCount()) != shard {
		key[0]++
	}
	return key
}

// A promotion could commit the attempt if an earlier leader of the refusing shard has appended its prepare.
func TestRefusalIsDefiniteOnlyWithoutEarlierAppend(t *testing.T) {
	for earlierCode, expected := range map[command.Code]command.Code{
		command.CodeNotLeader: command.CodeDiskFull, command.CodeLeadershipLost: command.CodeLeadershipLost,
	} {
		c, home := newTestCoordinator()
		call, update := &testCall{}, command.Command{Writes: []command.Write{{Key: findKey(0)}, {Key: findKey(otherShard)}}}
		c.StartCall(home, &command.Request{Command: command.AppendCommand(nil, &update)}, call)
		prepare := home.TakeMessages()[1]
		c.ReceiveReply(txtest.Peer, new(prepare.MakeRefusal(earlierCode, 0)))
		home.Now = c.Advance()
		c.Advance()
		require.Equal(t, []txmessage.Message{prepare}, home.TakeMessages())

		c.ReceiveReply(txtest.Peer, new(prepare.MakeRefusal(command.CodeDiskFull, 0)))
		decide := home.TakeMessages()[0]
		require.Equal(t, transaction.OutcomeAbort, decide.Step.Outcome)
		require.Empty(t, call.codes)
		c.ReceiveReply(txtest.Self, &txmessage.Message{Kind: txmessage.KindResult, Shard: decide.Shard, Step: decide.Step, Status: transaction.StatusDone})
		require.Equal(t, []command.Code{expected}, call.codes)
		require.Zero(t, c.CountAttempts())
	}
}
