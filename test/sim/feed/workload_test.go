package feed

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

const (
	accountCount = 8
	// The first poolCount accounts also have a counter that only gets additions, so none of those has a conflict in an export.
	poolCount = 3
)

// workload sends transactions on few keys. Its bursts overlap snapshot rounds, so parts are written after their commit epoch.
type workload struct {
	*sim.Cluster
	requestCount, maxNoteSize int
	isStopped                 bool
}

func startWorkload(c *sim.Cluster) *workload {
	w := &workload{Cluster: c, maxNoteSize: 300}
	var scheduleBurst func()
	scheduleBurst = func() {
		if !w.isStopped {
			w.startBurst()
			c.Schedule(c.DrawDuration(0, 2*time.Second), scheduleBurst)
		}
	}
	scheduleBurst()
	return w
}

func (w *workload) startBurst() {
	for range 1 + w.Random.IntN(25) {
		w.Schedule(w.DrawDuration(0, 10*time.Millisecond), w.submitTransaction)
	}
	w.Schedule(w.DrawDuration(0, 10*time.Millisecond), func() { w.RequestSnapshot(func(base.Snapshot) {}) })
}

func (w *workload) submitTransaction() {
	var update command.Command
	for _, account := range w.Random.Perm(accountCount)[:1+w.Random.IntN(3)] {
		update.Writes = append(update.Writes, w.drawWrites(account)...)
	}
	if w.DrawChance(0.1) {
		update.Conditions = []command.Condition{{Key: makeKey(w.Random.IntN(accountCount), "hold")}}
	}
	w.submitCommand(update)
}

func makeDeposit(account int) command.Write {
	return command.Write{Key: makeKey(account, "pool"), Add: &command.Addition{Amount: 1, Min: math.MinInt64, Max: math.MaxInt64}}
}

func (w *workload) submitTransfer() {
	accounts := w.Random.Perm(poolCount)
	debit := makeDeposit(accounts[0])
	debit.Add.Amount = -1
	w.submitCommand(command.Command{Writes: []command.Write{debit, makeDeposit(accounts[1])}})
}

func (w *workload) submitCommand(update command.Command) {
	w.requestCount++
	update.RequestID = fmt.Appendf(nil, "request-%d", w.requestCount)
	home, err := command.ValidateTransaction(&update, w.Options.ShardCount)
	if err != nil {
		w.Failf("%v", err)
	}
	request := command.Request{Shard: home, Command: command.AppendCommand(nil, &update), IsMultiTag: update.IsMultiTag()}
	submit := func() {
		if leader := w.FindLeader(home); leader != nil {
			leader.SubmitRequest(request, func(*command.Response) {})
		}
	}
	if submit(); w.DrawChance(0.1) {
		w.Schedule(w.DrawDuration(0, time.Second), submit)
	}
}

func (w *workload) drawWrites(account int) []command.Write {
	addition := command.Write{Key: makeKey(account, "balance"), Add: &command.Addition{Amount: w.Random.Int64N(100) - 45, Min: -200, Max: math.MaxInt64}}
	increment := command.Write{Key: makeKey(account, "count"), Add: &command.Addition{Amount: 1, Max: math.MaxInt64}}
	note := command.Write{Key: makeKey(account, fmt.Sprint("note", w.requestCount%50)), Value: fmt.Appendf(nil, "%*d", w.Random.IntN(w.maxNoteSize), w.requestCount)}
	reset := command.Write{Key: addition.Key, Value: fmt.Append(nil, w.Random.IntN(100))}
	hold := command.Write{Key: makeKey(account, "hold"), Value: note.Value, Expiry: command.Expiry{TTL: 1000 + w.Random.Int64N(2000)}}
	return sim.DrawItem(w.Cluster, [][]command.Write{
		{addition}, {addition}, {addition}, {increment}, {addition, note}, {note, addition, addition}, {reset}, {hold},
		{{Key: addition.Key, Delete: true}}, {reset, addition, increment},
		{{Key: makeKey(account, strings.Repeat("k", 300)), Value: note.Value}, note, {Key: hold.Key, Delete: true}},
	})
}

func makeKey(account int, name string) []byte {
	return fmt.Appendf(nil, "{account%d}/%s", account, name)
}
