package recovery

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

// cancellation describes a credit and a later write of its key, after which that key has its first value again.
type cancellation struct {
	// isCreditRetained lets the credit reach the secondary site. The promoted site then gets the retry of the other write.
	isCreditRetained bool
	// isDelete replaces the debit with a delete, and leaves the key absent before the credit.
	isDelete bool
}

var cancellationsByScript = map[string]cancellation{
	"revert-of-dropped-credit":  {},
	"revert-of-retained-credit": {isCreditRetained: true},
	"revert-of-deleted-credit":  {isDelete: true},
}

func init() {
	for name, c := range cancellationsByScript {
		scripts[name] = func(s *scenario) { s.retryBeforeRevertOfUnchangedKey(c) }
	}
	scripts["revert-of-unchanged-key-in-sync"] = (*scenario).revertUnchangedKeyInSync
}

func TestRetryBeforeReturnOfRevertOfUnchangedKeyCountsOnce(t *testing.T) {
	for name := range cancellationsByScript {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, 1, runChild(t, 1, "-script="+name).Counts["retry after the revert"])
		})
	}
}

func TestRevertInSyncKeepsVersionOfUnchangedKey(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=revert-of-unchanged-key-in-sync").Counts["kept version"])
}

// canceledCounter is a key outside the model, in the shard of account.
type canceledCounter struct {
	*scenario
	account *account
	key     string
}

func (s *scenario) newCanceledCounter() canceledCounter {
	a := s.accounts[len(s.accounts)-1]
	return canceledCounter{s, a, a.prefix + "canceled"}
}

func (c canceledCounter) makeAddition(amount int64) command.Command {
	addition := &command.Addition{Amount: amount, Min: math.MinInt64, Max: math.MaxInt64}
	return command.Command{RequestID: fmt.Append(nil, "addition", amount), Writes: []command.Write{{Key: []byte(c.key), Add: addition}}}
}

func (c canceledCounter) sendCommand(update command.Command) (result command.Result) {
	handleResponse := func(response *command.Response) { result = response.Result }
	c.startCall(c.account, &call{request: command.Request{Command: command.AppendCommand(nil, &update)}, handleResponse: handleResponse})
	c.waitForCalls()
	return result
}

// readItem returns the zero value if the key is absent.
func (c canceledCounter) readItem() (item command.Item) {
	c.startCall(c.account, &call{request: command.Request{Query: command.Query{Kind: command.QueryGet, Key: []byte(c.key)}}, handleResponse: func(response *command.Response) {
		if len(response.Page.Items) > 0 {
			item = response.Page.Items[0]
		}
	}})
	c.waitForCalls()
	return item
}

// makeRevertArguments returns the command that reverts the key to the current time.
func (c canceledCounter) makeRevertArguments() []string {
	c.RunFor(5 * time.Second)
	arguments := []string{"revert", "--confirm", sim.ClusterName, "--all-keys", "--as-of=" + formatTime(c.GetTime())}
	c.RunFor(5 * time.Second)
	return arguments
}

// retryBeforeRevertOfUnchangedKey drops the revert of both writes. The promoted site executes the retry of one before the apply.
func (s *scenario) retryBeforeRevertOfUnchangedKey(options cancellation) {
	requireCommand := func(arguments ...string) { s.requireSuccess(s.runCommand(arguments...), nil) }
	counter, firstValue := s.newCanceledCounter(), ""
	credit, debit := counter.makeAddition(100), counter.makeAddition(-100)
	if options.isDelete {
		debit.Writes = []command.Write{{Key: []byte(counter.key), Delete: true}}
	} else {
		firstValue = "0"
		requireCommand("put", counter.key, firstValue)
	}
	revert, retried, other := counter.makeRevertArguments(), credit, debit
	if options.isCreditRetained {
		retried, other = debit, credit
		counter.sendCommand(credit)
		s.RunFor(3 * time.Second)
	}
	o := &outage{scenario: s, primarySite: s.getPrimarySite()}
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(30 * time.Second)
	counter.sendCommand(credit)
	counter.sendCommand(debit)
	var report struct{ Replaced, Deleted struct{ Count int } }
	if s.requireSuccess(s.runCommand(revert...), &report); report.Replaced.Count+report.Deleted.Count != 0 {
		s.Failf("report=%+v, expected no changed key", report)
	}
	s.DestroySite(o.primarySite)
	s.RunFor(6 * time.Second)
	requireCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence")
	requireCommand("dr", "promote", "--operator=simulation")
	counter.sendCommand(retried)
	s.exportAndApply(o.primarySite)
	var list struct{ Conflicts []struct{ ID string } }
	s.requireSuccess(s.runCommand("dr", "conflicts", "list"), &list)
	resolve := []string{"dr", "conflicts", "resolve", "--apply", "--reason=simulation", "--operator=simulation"}
	for _, listed := range list.Conflicts {
		resolve = append(resolve, listed.ID)
	}
	if len(list.Conflicts) > 0 {
		requireCommand(resolve...)
	}
	if value, status := string(counter.readItem().Value), counter.sendCommand(retried).Status; value != firstValue || status != command.StatusPartlyReverted {
		s.Failf("the key has value=%q and the retry status=%d, expected value=%q and partly_reverted", value, status, firstValue)
	}
	if result := counter.sendCommand(other); result.Status != command.StatusApplied || result.Replayed {
		s.Failf("the retry of the removed write has result=%s, expected an execution", describeResult(result))
	}
	s.counts["retry after the revert"]++
	requireCommand("delete", counter.key)
}

func (s *scenario) revertUnchangedKeyInSync() {
	counter := s.newCanceledCounter()
	s.requireSuccess(s.runCommand("put", counter.key, "0"), nil)
	revert := counter.makeRevertArguments()
	counter.sendCommand(counter.makeAddition(100))
	expected := counter.sendCommand(counter.makeAddition(-100)).Version
	if s.requireSuccess(s.runCommand(revert...), nil); counter.readItem().Version == expected {
		s.counts["kept version"]++
	}
	s.requireSuccess(s.runCommand("delete", counter.key), nil)
}
