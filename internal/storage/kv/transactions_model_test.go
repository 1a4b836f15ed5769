package kv

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// stepMachine compares the votes of a shard with a search of all orders of its intents.
type stepMachine struct {
	fixture *stepFixture
	values  map[string]string
	pending []transaction.StepResult
	// mirror is the table of a leader.
	mirror transaction.Table
}

const maxPendingCount = 4

var stepModelKeys = []string{"a", "b"}

func drawModelWrite(t *rapid.T) command.Write {
	key := rapid.SampledFrom(stepModelKeys).Draw(t, "key")
	if rapid.IntRange(0, 7).Draw(t, "kind") == 0 {
		return makeJobWrite(key, rapid.SampledFrom([]string{"", "3", "text", "9223372036854775805", "-9223372036854775806"}).Draw(t, "value"))
	}
	amounts := []int64{-3, -2, -1, 0, 1, 2, 3, math.MinInt64, math.MaxInt64}
	return makeKeyAddition(key, rapid.SampledFrom(amounts).Draw(t, "amount"),
		rapid.SampledFrom([]int64{math.MinInt64, -4, 0}).Draw(t, "min"), rapid.SampledFrom([]int64{math.MaxInt64, 6, 2}).Draw(t, "max"))
}

// executeModelPart returns nil if an addition or a condition fails. Each condition requires an absent key.
func executeModelPart(values map[string]string, conditions []command.Condition, writes []command.Write) map[string]string {
	if slices.ContainsFunc(conditions, func(condition command.Condition) bool { return values[string(condition.Key)] != "" }) {
		return nil
	}
	values = maps.Clone(values)
	for _, write := range writes {
		key, text := string(write.Key), string(write.Value)
		if write.Add != nil {
			current, isInteger := command.ParseCounter([]byte(values[key]))
			sum, status := write.Add.ComputeSum(current)
			if !isInteger && values[key] != "" || status != command.StatusApplied {
				return nil
			}
			text = strconv.FormatInt(sum, 10)
		}
		values[key] = text
	}
	return values
}

// visitOrders passes the state after each subset and order of parts to visit. It fails t if one of them fails.
func visitOrders(t *rapid.T, values map[string]string, parts []transaction.StepResult, visit func(map[string]string)) {
	visit(values)
	for index, part := range parts {
		next := executeModelPart(values, part.Added.Conditions, part.Added.Writes)
		require.NotNil(t, next, "attempt=%v cannot commit on %v", part.Attempt, values)
		visitOrders(t, next, slices.Delete(slices.Clone(parts), index, index+1), visit)
	}
}

func (m *stepMachine) ApplyEntry(t *rapid.T) {
	var steps []*transaction.Step
	for range rapid.IntRange(1, 5).Draw(t, "stepCount") {
		if len(m.pending) >= maxPendingCount || len(m.pending) > 0 && rapid.IntRange(0, 2).Draw(t, "kind") == 0 {
			makeStep := rapid.SampledFrom([]func(transaction.StepResult) *transaction.Step{makeCommit, makeAbort}).Draw(t, "outcome")
			steps = append(steps, makeStep(rapid.SampledFrom(m.pending).Draw(t, "vote")))
		} else {
			part := &command.Command{Writes: rapid.SliceOfN(rapid.Custom(drawModelWrite), 1, 3).Draw(t, "writes")}
			if rapid.IntRange(0, 5).Draw(t, "kind") == 0 {
				part.Conditions = []command.Condition{{Key: []byte(rapid.SampledFrom(stepModelKeys).Draw(t, "key"))}}
			}
			steps = append(steps, m.fixture.makePrepare(remoteHome, part))
		}
	}
	for index, result := range m.fixture.applySteps(steps...) {
		if m.mirror.ApplyResult(&result); result.Kind == transaction.StepPrepare {
			m.checkVote(t, steps[index], result)
		} else if result.Removed != nil {
			require.Equal(t, steps[index].Outcome == transaction.OutcomeCommit, result.IsWritten)
			m.pending = slices.DeleteFunc(m.pending, func(vote transaction.StepResult) bool { return vote.Attempt == result.Attempt })
		}
		if result.IsWritten {
			m.values = executeModelPart(m.values, nil, result.Removed.Writes)
		}
	}
}

func (m *stepMachine) checkVote(t *rapid.T, step *transaction.Step, result transaction.StepResult) {
	var part command.Command
	require.NoError(t, command.DecodeCommand(step.Prepare.Part, &part))
	switch result.Status {
	case transaction.StatusPrepared:
		m.pending = append(m.pending, result)
		visitOrders(t, m.values, m.pending, func(map[string]string) {})
	case transaction.StatusRejected:
		require.True(t, result.Result.Status == command.StatusConditionFailed || part.Writes[result.Result.FailedCondition].Add != nil)
		visitOrders(t, m.values, m.pending, func(values map[string]string) { require.Nil(t, executeModelPart(values, part.Conditions, part.Writes)) })
	default:
		require.Equal(t, transaction.StatusKeyLocked, result.Status)
		require.True(t, m.mirror.LocksCommand(&part), "a prepare waits for no intent")
	}
}

func (m *stepMachine) StartEpoch(*rapid.T) { m.fixture.epoch++ }

func (m *stepMachine) ReopenStore(*rapid.T) { m.fixture.reopenStore() }

func (m *stepMachine) InstallImage(*rapid.T) { m.fixture.installImage() }

func (m *stepMachine) Check(t *rapid.T) {
	for _, key := range stepModelKeys {
		require.Equal(t, m.values[key], m.fixture.readText(key))
	}
	require.Equal(t, encodeIntents(m.mirror.ListIntents()...), encodeIntents(m.fixture.loadTable().ListIntents()...))
	summary, _ := m.fixture.store.GetTransactionSummary(0)
	require.Len(t, m.pending, summary.IntentCount)
}

func TestVotesMatchAllOrdersOfIntents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &stepMachine{fixture: newStepFixture(t), values: map[string]string{}}
		t.Repeat(rapid.StateMachineActions(m))
		checksums := map[Checksum]bool{}
		for _, store := range []*Store{m.fixture.store, buildStore(t, newTestEngine(), Options{}, 0, m.fixture.log)} {
			image, err := store.OpenImage(0)
			require.NoError(t, err)
			checksums[computeChecksum(t, image)] = true
		}
		require.Len(t, checksums, 1, "the state depends on restarts or images")
	})
}
