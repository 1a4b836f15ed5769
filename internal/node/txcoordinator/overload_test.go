package txcoordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/internal/node/txmessage/txtest"
)

// saturatedPeerModel is a closed loop of transfers, whose other shard handles peerMessageCount messages in each millisecond, in order.
type saturatedPeerModel struct {
	coordinator *Coordinator
	home        *testHome
	peerQueue   []txmessage.Message
}

const (
	peerMessageCount = 2
	// peakRate is in transfers per second, each of which has a prepare and a resolve.
	peakRate = 1000 * peerMessageCount / 2
)

func newSaturatedPeerModel(callCount uint64) *saturatedPeerModel {
	m := &saturatedPeerModel{}
	m.coordinator, m.home = newTestCoordinator()
	m.runFor(10*time.Second, callCount)
	return m
}

func (m *saturatedPeerModel) answerStep(message *txmessage.Message) {
	reply := txmessage.Message{Kind: txmessage.KindResult, Shard: message.Shard, Step: message.Step, Status: transaction.StatusDone}
	if message.Step.Kind == transaction.StepPrepare {
		reply.Status, reply.Vote = transaction.StatusPrepared, transaction.Vote{Version: 1, Epoch: 1}
	}
	m.coordinator.ReceiveReply(txtest.Peer, &reply)
}

// runFor returns the number of commits.
func (m *saturatedPeerModel) runFor(duration time.Duration, callCount uint64) uint64 {
	c, update := m.coordinator, command.Command{Writes: []command.Write{{Key: findKey(0)}, {Key: findKey(otherShard)}}}
	request, startCount := command.Request{Command: command.AppendCommand(nil, &update)}, c.CommitCount
	for end := m.home.Now.Add(duration); m.home.Now < end; m.home.Now = m.home.Now.Add(time.Millisecond) {
		for c.AttemptCount-c.CommitCount < callCount {
			c.StartCall(m.home, &request, &testCall{})
		}
		c.Advance()
		for _, message := range m.home.TakeMessages() {
			if message.Shard == otherShard {
				m.peerQueue = append(m.peerQueue, message)
			} else {
				m.answerStep(&message)
			}
		}
		for count := 0; count < peerMessageCount && len(m.peerQueue) > 0; count, m.peerQueue = count+1, m.peerQueue[1:] {
			m.answerStep(&m.peerQueue[0])
		}
	}
	return c.CommitCount - startCount
}

func TestQueueAtParticipantDoesNotLowerCommitRate(t *testing.T) {
	for _, callCount := range []uint64{peakRate / 50, peakRate / 2, peakRate} {
		m := newSaturatedPeerModel(callCount)
		require.InEpsilon(t, 10*peakRate, m.runFor(10*time.Second, callCount), 0.05, "callCount=%d", callCount)
	}
}

func TestLostStepIsRepeatedBesideQueuedOnes(t *testing.T) {
	m := newSaturatedPeerModel(peakRate / 2)
	lostID := m.peerQueue[len(m.peerQueue)-1].Step.Attempt
	m.peerQueue = m.peerQueue[:len(m.peerQueue)-1]
	m.runFor(4*time.Second, peakRate/2)
	require.Nil(t, m.coordinator.attempts.findAttempt(lostID))
}

func TestQueryDoesNotRepeatQueuedResolve(t *testing.T) {
	m := newSaturatedPeerModel(peakRate / 2)
	m.home.TakeMessages()
	index := slices.IndexFunc(m.peerQueue, func(message txmessage.Message) bool { return message.Step.Kind == transaction.StepResolve })
	query := txmessage.Message{Kind: txmessage.KindQuery, Shard: otherShard, Step: transaction.Step{Attempt: m.peerQueue[index].Step.Attempt}}
	m.coordinator.ReceiveQuery(m.home, txtest.Peer, &query)
	require.Empty(t, m.home.TakeMessages())

	m.home.Now = m.home.Now.Add(minReplyTimeout)
	m.coordinator.ReceiveQuery(m.home, txtest.Peer, &query)
	require.Len(t, m.home.TakeMessages(), 1)
}
