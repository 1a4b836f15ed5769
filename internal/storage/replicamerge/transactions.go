package replicamerge

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A salvage replays the steps of transactions across shards like other commands. If an entry with steps lacks an input:
//
//   - Unless the target has applied it, it is skipped, and so is each later entry that depends on it. The keys and the intents
//     stay, and the protocol ends those attempts. A lost replica may have acknowledged the entry, so the Loss lists its keys
//     as unwritten.
//   - Otherwise its outputs are unknown, until a later replica supplies them.

var transactionRecords = recordloss.Loss{
	recordloss.MakePrefixRange(recordloss.MakeKey(schema.KindInternal, []byte{byte(schema.NamespaceTransaction)})),
}

// stepReplay is the state of a Merger for entries with steps.
type stepReplay struct {
	// keysByAttempt has the keys of the prepares that were not applied.
	keysByAttempt map[transaction.AttemptID]partKeys
	// skippedKeys are those of the skipped entries.
	skippedKeys recordloss.Loss
}

func listPartKeys(part []byte) (keys partKeys) {
	keys.addPart(command.JobReapplication, part) // Both are encoded commands.
	return keys
}

// listStepInputs returns the records that the steps in decoded may read. It needs the records of the intents.
func (m *Merger) listStepInputs(decoded *command.Command) (recordloss.Loss, error) {
	if len(decoded.Steps) == 0 {
		return nil, nil
	}
	keys, err := m.listStepKeys(decoded)
	return slices.Concat(transactionRecords, recordloss.AllRequests, keys.written, keys.read), err
}

// listStepKeys returns the keys of the parts that decoded prepares or commits.
func (m *Merger) listStepKeys(decoded *command.Command) (keys partKeys, _ error) {
	steps, err := transaction.DecodeSteps(decoded.Steps, nil)
	for index := 0; err == nil && index < len(steps); index++ {
		var next partKeys
		if step := &steps[index]; step.Kind == transaction.StepPrepare {
			next = listPartKeys(step.Prepare.Part)
		} else if step.Outcome == transaction.OutcomeCommit {
			next, err = m.listIntentKeys(step.Attempt)
		}
		keys.written, keys.read = append(keys.written, next.written...), append(keys.read, next.read...)
		keys.isIncomplete = keys.isIncomplete || next.isIncomplete
	}
	return keys, err
}

func (m *Merger) listIntentKeys(attempt transaction.AttemptID) (partKeys, error) {
	if keys, isKnown := m.steps.keysByAttempt[attempt]; isKnown {
		return keys, nil
	}
	key := m.shard.MakeIntentKey(attempt)
	value, found, err := m.state.Engine.Get(key, nil) // An outdated intent has the same keys.
	if err != nil {
		return partKeys{}, err
	}
	if !found {
		_, _, err := m.state.Get(key, nil)
		return partKeys{isIncomplete: errors.Is(err, engine.ErrCorrupt)}, nil
	}
	intent, err := transaction.DecodeIntent(attempt, value)
	if err != nil {
		return partKeys{}, err
	}
	return listPartKeys(intent.Part), nil
}

// skipDependentCommand skips decoded if it may depend on a skipped entry.
func (m *Merger) skipDependentCommand(decoded *command.Command) (isSkipped bool, _ error) {
	if len(m.steps.skippedKeys) == 0 {
		return false, nil
	}
	if len(decoded.Steps) > 0 {
		return true, m.resolveRefusedSteps(decoded, true)
	}
	written, _ := listAccesses(decoded)
	keys := partKeys{written: written, read: listConditionKeys(decoded)}
	if decoded.Reapplication != nil || len(recordloss.Merge(keys.written, keys.read).Intersect(m.steps.skippedKeys)) == 0 {
		return false, nil
	}
	m.skipKeys(keys)
	return true, nil
}

func (m *Merger) skipKeys(keys partKeys) {
	m.steps.skippedKeys = recordloss.Merge(m.steps.skippedKeys, keys.written, keys.read)
	m.omissions = append(m.omissions, markUnwritten(recordloss.Merge(keys.written))...)
}

// resolveRefusedSteps follows an entry with steps that was not applied. isPending says that the target has not applied it either.
func (m *Merger) resolveRefusedSteps(decoded *command.Command, isPending bool) error {
	keys, err := m.listStepKeys(decoded)
	if err != nil {
		return err
	}
	if keys.isIncomplete {
		keys.written = recordloss.AllUserKeys
	}
	steps, err := transaction.DecodeSteps(decoded.Steps, nil)
	for _, step := range steps {
		if step.Kind == transaction.StepPrepare {
			m.steps.keysByAttempt[step.Attempt] = listPartKeys(step.Prepare.Part)
		}
	}
	if isPending {
		m.skipKeys(keys)
		return err
	}
	m.state.lacksTombstones = true
	m.state.markWritten(slices.Concat(keys.written, transactionRecords, recordloss.AllRequests), false)
	m.shard.AssumeIntent() // Each later command must then look for locks, and fail.
	return err
}
