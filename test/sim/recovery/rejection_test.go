package recovery

import (
	"fmt"
	"maps"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
)

// divergedAttempt is a first attempt that only the secondary site holds, and whose retry the primary site has rejected.
type divergedAttempt struct {
	account *account
	// revision is the result of the attempt, which follows the account's revision baseIndex.
	revision
	baseIndex int
	// mayBeRevived is that of the rejection.
	mayBeRevived bool
}

// rejectDivergedAttempt lets only the learner receive a first attempt from a leader that is then deposed. In async, another
// transaction makes the condition of its retry fail.
func (o *outage) rejectDivergedAttempt() {
	o.runWithoutTraffic(func() {
		a := sim.DrawItem(o.Cluster, o.accounts)
		shard, key := o.computeShard(a), []byte(a.prefix+"item/0")
		makePut := func() *transaction {
			t := a.addTransaction()
			t.Writes = append(t.Writes, command.Write{Key: key, Value: fmt.Append(nil, "value-", len(a.transactions)-1), Expiry: chooseExpiry(key)})
			return t
		}
		t := makePut()
		t.Conditions = []command.Condition{{Key: key, Version: a.getState().versions[string(key)]}}
		request := command.Request{Shard: shard, Command: command.AppendCommand(nil, &t.Command), Timeout: attemptTimeout}
		diverged := &divergedAttempt{account: a, baseIndex: len(a.history) - 1}
		diverged.revision = o.makeRevision(a, a.getState().evaluateTransaction(t), o.GetTime())
		o.sendOnlyToLearner(request)
		o.startTransaction(a, makePut(), false)
		o.waitForCalls()
		retry := &call{transaction: t, request: request}
		retry.handleResponse = func(response *command.Response) {
			o.checkResult(a, retry, response)
			diverged.mayBeRevived = response.MayBeRevived
		}
		o.startCall(a, retry)
		o.waitForCalls()
		o.diverged = diverged
		o.counts["rejection of a diverged attempt"]++
	})
}

// sendOnlyToLearner returns in async, with another leader.
func (o *outage) sendOnlyToLearner(request command.Request) {
	layout := o.GetLayout(request.Shard)
	leader, learner := layout[topology.SlotLeader], layout[topology.SlotLearner]
	healVoters := o.Network.Block(layout[:1], layout[1:topology.SlotLearner])
	o.Network.Filter = func(frame *sim.Frame) bool {
		return frame.Header.Kind != wire.KindShardMessages || (frame.From == leader) == (frame.To == learner)
	}
	submitRequest(leader, request, func(*command.Response) {})
	o.PollUntil("another leader", time.Minute, func() bool {
		next := o.FindLeader(request.Shard)
		return next != nil && next != leader && next.GetGroup(request.Shard).HasCommittedInTerm()
	})
	o.mayLackLease, o.healLink, o.Network.Filter = true, o.Network.CutLink(), nil
	healVoters()
	o.PollUntil("async", time.Minute, func() bool { return o.GetStateID().GetMode() == base.ModeAsync })
}

// isRevived reports whether a promotion has kept the attempt, which may be nil.
func (d *divergedAttempt) isRevived(a *account, actual state) bool {
	return d != nil && d.account == a && maps.Equal(actual.values, d.values)
}

func (a *account) listWrittenKeys() (keys []string) {
	for _, t := range a.transactions {
		for _, write := range t.Writes {
			keys = append(keys, string(write.Key))
		}
	}
	return keys
}
