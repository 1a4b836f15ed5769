package recovery

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

const (
	retryInterval  = 50 * time.Millisecond
	attemptTimeout = 3 * time.Second
	// itemCount is the number of keys of an account that transactions put and delete.
	itemCount = 6
)

// call is one request of a client, across its attempts.
type call struct {
	request command.Request
	// transaction is nil for a scan.
	transaction *transaction
	startedAt   time.Duration
	// isOutcomeUnknown is set if an attempt before the current one may have been appended.
	isOutcomeUnknown bool
	handleResponse   func(*command.Response)
}

func (s *scenario) computeShard(a *account) base.ShardID {
	return topology.ComputeShard([]byte(a.prefix), s.Options.ShardCount)
}

// startCall repeats the request until it succeeds. Only its first attempt can require both sites.
func (s *scenario) startCall(a *account, c *call) {
	a.call, c.startedAt, c.request.Shard, c.request.Timeout = c, s.GetTime(), s.computeShard(a), attemptTimeout
	s.sendAttempt(a, c)
}

func (s *scenario) sendAttempt(a *account, c *call) {
	isFinished := false
	finishAttempt := func(response *command.Response) {
		if isFinished || a.call != c {
			return
		}
		isFinished = true
		s.recordEvent("RESPONSE %s {%v} bothSites=%t: %s stateID=%d %+v", a.prefix, c.transaction, c.request.RequireBothSites,
			response.Code, response.StateID, describeResult(response.Result))
		isUnknown := response.Code.IsOutcomeUnknown() && c.transaction != nil
		switch {
		case response.Code == command.CodeOK:
			a.call, s.recoveryToken = nil, max(s.recoveryToken, response.RecoveryToken)
			c.handleResponse(response)
		case c.request.RequireBothSites && !isUnknown: // The model expects that it never takes effect.
			a.call = nil
		default:
			c.isOutcomeUnknown, c.request.RequireBothSites = c.isOutcomeUnknown || isUnknown, false
			s.Schedule(retryInterval, func() { s.sendAttempt(a, c) })
		}
	}
	target := s.FindLeader(c.request.Shard)
	if c.request.Query.Snapshot != nil {
		target = s.GetLayout(c.request.Shard)[topology.SlotSecondaryVoter]
	}
	switch {
	case a.call != c:
	case target == nil || !target.IsRunning():
		finishAttempt(&command.Response{Code: command.CodeNotLeader})
	default:
		submitRequest(target, c.request, finishAttempt)
		s.Schedule(attemptTimeout+time.Second, func() { finishAttempt(&command.Response{Code: command.CodeTimeout}) })
	}
}

func describeResult(r command.Result) string {
	return fmt.Sprintf("{status=%d replayed=%t failedIndex=%d version=%d counters=%v}",
		r.Status, r.Replayed, r.FailedCondition, r.Version, r.Counters.ListValues())
}

func (s *scenario) waitForCalls() {
	s.WaitUntil("the responses to all clients", time.Minute, func() bool {
		return s.Bank.IsIdle() && !slices.ContainsFunc(s.accounts, func(a *account) bool { return a.call != nil })
	})
}

// startTraffic sends random requests until stopTraffic, which leaves the calls in progress running.
func (s *scenario) startTraffic() (stopTraffic func()) {
	isStopped := false
	maxInterval := sim.DrawItem(s.Cluster, []time.Duration{60 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond})
	var sendRequest func()
	sendRequest = func() {
		if isStopped || len(s.accounts) == 0 {
			return
		}
		if a := sim.DrawItem(s.Cluster, s.accounts); a.call == nil {
			s.startRandomCall(a)
		}
		s.Schedule(s.DrawDuration(0, maxInterval), sendRequest)
	}
	sendRequest()
	s.startTransfers()
	return func() {
		isStopped = true
		s.Bank.StopWorkload()
	}
}

func (s *scenario) startRandomCall(a *account) {
	requiresBothSites := s.DrawChance(s.bothSitesRate)
	switch choice := s.Random.IntN(10); {
	case choice == 0 && requiresBothSites:
		s.startSnapshotScan(a)
	case choice < 2 || s.areWritesHeld:
		s.startScan(a, requiresBothSites)
	case choice < 4 && len(a.transactions) > 0:
		s.startTransaction(a, s.drawEarlierTransaction(a), requiresBothSites)
	default:
		s.startTransaction(a, s.drawTransaction(a), requiresBothSites)
	}
}

// drawEarlierTransaction prefers the recent ones, which the last command is most likely to have affected.
func (s *scenario) drawEarlierTransaction(a *account) *transaction {
	count := min(len(a.transactions), sim.DrawItem(s.Cluster, []int{3, 10, math.MaxInt}))
	return sim.DrawItem(s.Cluster, a.transactions[len(a.transactions)-count:])
}

// addTransaction returns a new transaction that writes only its receipt.
func (a *account) addTransaction() *transaction {
	name := fmt.Append(nil, a.prefix, "request/", len(a.transactions))
	receipt := command.Write{Key: name, Add: &command.Addition{Amount: 1, Max: math.MaxInt64}, Expiry: chooseExpiry(name)}
	t := &transaction{Command: command.Command{RequestID: name, Writes: []command.Write{receipt}}, receiptKey: string(name)}
	a.transactions = append(a.transactions, t)
	return t
}

// drawTransaction returns a new transaction. About a quarter of them fail a condition, or would overdraw the balance.
func (s *scenario) drawTransaction(a *account) *transaction {
	t := a.addTransaction()
	if s.DrawChance(0.4) {
		addition := &command.Addition{Amount: s.Random.Int64N(200) - 110, Max: math.MaxInt64}
		t.Writes = append(t.Writes, command.Write{Key: []byte(a.prefix + "balance"), Add: addition})
	}
	if s.DrawChance(0.4) { // Unlike the balance it has no ttl, so a dropped addition can follow new ones.
		addition := &command.Addition{Amount: s.Random.Int64N(200) - 90, Max: math.MaxInt64}
		t.Writes = append(t.Writes, command.Write{Key: []byte(a.prefix + "position"), Add: addition})
	}
	for _, index := range s.Random.Perm(itemCount)[:s.Random.IntN(3)] {
		key := fmt.Appendf(nil, "%sitem/%d", a.prefix, index)
		if s.DrawChance(0.5) {
			version := sim.DrawItem(s.Cluster, []base.Version{0, a.getState().versions[string(key)]})
			t.Conditions = append(t.Conditions, command.Condition{Key: key, Version: version})
			if s.DrawChance(0.3) {
				continue
			}
		}
		if s.DrawChance(0.35) {
			t.Writes = append(t.Writes, command.Write{Key: key, Delete: true})
		} else if s.DrawChance(0.9) {
			t.Writes = append(t.Writes, command.Write{Key: key, Value: fmt.Append(nil, "value-", len(a.transactions)-1)})
		}
	}
	for index := range t.Writes {
		if write := &t.Writes[index]; !write.Delete {
			write.Expiry = chooseExpiry(write.Key)
		}
	}
	if s.DrawChance(s.expiryRate) {
		t.ttl = sim.DrawItem(s.Cluster, shortTTLs)
		t.Writes = append(t.Writes, command.Write{Key: []byte(t.receiptKey + expiringSuffix), Value: t.RequestID, Expiry: command.MakeExpiry(t.ttl, time.Time{})})
	}
	s.Random.Shuffle(len(t.Writes), func(i, j int) { t.Writes[i], t.Writes[j] = t.Writes[j], t.Writes[i] })
	return t
}

func (s *scenario) startTransaction(a *account, t *transaction, requiresBothSites bool) {
	c := &call{transaction: t, request: command.Request{Command: command.AppendCommand(nil, &t.Command), RequireBothSites: requiresBothSites}}
	if a.sendsTokens {
		c.request.Claim = s.makeCondition(t)
	}
	c.handleResponse = func(response *command.Response) { s.checkResult(a, c, response) }
	s.startCall(a, c)
}

func makeScan(a *account) command.Request {
	return command.Request{Query: command.Query{Kind: command.QueryScan, Key: []byte(a.prefix), Limit: command.MaxPageItemCount}}
}

func (s *scenario) startScan(a *account, requiresBothSites bool) {
	c := &call{request: makeScan(a)}
	c.request.RequireBothSites = requiresBothSites
	c.handleResponse = func(response *command.Response) {
		s.checkExpiringKeys("a scan", makeState(response.Page.Items), a.getState())
		s.checkScan(a, c, response, cut{len(a.history) - 1, len(a.history) - 1})
	}
	s.startCall(a, c)
}

// startSnapshotScan reads the newest snapshot, and requires both sites.
func (s *scenario) startSnapshotScan(a *account) {
	coordinator := s.FindLeader(command.CoordinatorShard)
	if coordinator == nil {
		return
	}
	snapshot, c := coordinator.GetNode().GetSnapshotCatalog().GetNewest(), &call{request: makeScan(a)}
	if snapshot.IsZero() || convertTime(snapshot.GetTime()) <= s.changedAt { // A command is not atomic.
		return
	}
	c.request.Query.Snapshot, c.request.RequireBothSites = &snapshot, true
	c.handleResponse = func(response *command.Response) {
		takenAt := convertTime(snapshot.GetTime())
		s.checkScan(a, c, response, a.findBounds(takenAt, takenAt+maxRoundDuration))
	}
	s.startCall(a, c)
}

// readAccounts returns the keys of each account. No call may be in progress.
func (s *scenario) readAccounts() map[*account]state {
	states := map[*account]state{}
	for _, a := range s.accounts {
		s.startCall(a, &call{request: makeScan(a), handleResponse: func(r *command.Response) { states[a] = makeState(r.Page.Items) }})
	}
	s.waitForCalls()
	s.compareReplicas(true, func(*sim.Process, base.ShardID) {})
	return states
}

// retryTransactions repeats a few earlier requests of each account.
func (s *scenario) retryTransactions() {
	if !s.areWritesHeld && !s.isRewinding {
		s.Bank.RetryRecentTransactions()
	}
	for range 1 + s.Random.IntN(4) {
		for _, a := range s.accounts {
			if len(a.transactions) > 0 && !s.areWritesHeld {
				s.startTransaction(a, s.drawEarlierTransaction(a), false)
			}
		}
		s.waitForCalls()
	}
}
