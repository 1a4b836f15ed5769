package replicamerge

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A salvage replays the steps of transactions across shards like other commands. If an entry with steps lacks an input:
//
//   - Unless the target has applied it, it is skipped (skipped_entries.go). The intents stay, and the protocol ends those attempts.
//   - Otherwise its outputs are unknown, until a later replica supplies them.

var transactionRecords = recordloss.Loss{
	recordloss.MakePrefixRange(recordloss.MakeKey(schema.KindInternal, []byte{byte(schema.NamespaceTransaction)})),
}

// stepEntry describes an entry with steps. Its lists are parallel.
type stepEntry struct {
	steps []transaction.Step
	// intents has nil for a step whose intent is absent, unknown or not needed.
	intents    []*transaction.Intent
	footprints []command.Footprint
	keys       footprintKeys
}

// listStepInputs returns the records that the steps in decoded may read. It needs the records of the intents.
func (m *Merger) listStepInputs(decoded *command.Command) (recordloss.Loss, error) {
	if len(decoded.Steps) == 0 {
		return nil, nil
	}
	described, err := m.describeSteps(decoded)
	return slices.Concat(transactionRecords, recordloss.AllRequests, described.keys.written, described.keys.read), err
}

func (m *Merger) describeSteps(decoded *command.Command) (described stepEntry, err error) {
	if described.steps, err = transaction.DecodeSteps(decoded.Steps, nil); err != nil {
		return stepEntry{}, err
	}
	for index := range described.steps {
		step := &described.steps[index]
		intent, err := m.findIntent(step)
		if errors.Is(err, engine.ErrCorrupt) {
			described.keys.unlocked = append(described.keys.unlocked, recordloss.AllUserKeys...)
			described.keys.isIncomplete = described.keys.isIncomplete || step.Outcome == transaction.OutcomeCommit
		} else if err != nil {
			return stepEntry{}, err
		}
		footprint := step.ComputeFootprint(intent)
		described.intents, described.footprints = append(described.intents, intent), append(described.footprints, footprint)
		described.keys.addFootprint(footprint)
	}
	return described, nil
}

// findIntent returns the argument of step.ComputeFootprint. It fails with engine.ErrCorrupt if that is unknown.
func (m *Merger) findIntent(step *transaction.Step) (*transaction.Intent, error) {
	if step.Kind == transaction.StepPrepare {
		return transaction.NewIntent(step.Attempt, &step.Prepare)
	}
	if intent := m.unappliedIntents[step.Attempt]; intent != nil || !step.NeedsIntent() {
		return intent, nil
	}
	key := m.shard.MakeIntentKey(step.Attempt)
	value, found, err := m.state.Engine.Get(key, nil) // An outdated intent has the same keys.
	if err == nil && !found {
		_, _, err = m.state.Get(key, nil)
	}
	if err != nil || !found {
		return nil, err
	}
	return transaction.DecodeIntent(step.Attempt, value)
}

// resolveRefusedSteps follows an entry with steps that was not applied. isPending says that the target has not applied it either.
func (m *Merger) resolveRefusedSteps(entry *raft.Entry, decoded *command.Command, isPending bool) error {
	described, err := m.describeSteps(decoded)
	if err != nil {
		return err
	}
	for index, step := range described.steps {
		if step.Kind == transaction.StepPrepare {
			m.unappliedIntents[step.Attempt] = described.intents[index]
		}
	}
	if !isPending {
		m.state.lacksTombstones = true
		m.state.markWritten(slices.Concat(described.keys.listPossibleWrites(), transactionRecords, recordloss.AllRequests), false)
		m.shard.AssumeIntent() // Each later command must then look for locks, and fail.
		return nil
	}
	m.addSkippedKeys(described.keys)
	for index, step := range described.steps {
		if step.Kind == transaction.StepPrepare {
			m.skipped.intents = append(m.skipped.intents, described.intents[index])
		}
		if intent := described.intents[index]; intent != nil { // An export may confirm an intent that a promotion has retained.
			isRetained := intent.Attempt.Term.CountPromotions() < entry.Term.CountPromotions()
			m.skipped.changesExportState = m.skipped.changesExportState || isRetained || len(intent.Reapplication) > 0
		}
		for _, requestID := range described.footprints[index].RecordedRequestIDs {
			if step.Rejection != nil {
				m.failRetries(entry, requestID, step.Rejection.Fingerprint)
			} else {
				m.failRetries(entry, requestID, findClientFingerprint(described.intents[index]))
			}
		}
	}
	return nil
}

// findClientFingerprint returns the fingerprint of a retry of the request of intent. An exported transaction has that in its header.
func findClientFingerprint(intent *transaction.Intent) uint64 {
	if len(intent.Reapplication) > 0 {
		if header, err := command.DecodeReapplication(intent.Reapplication); err == nil && len(header.Requests) > 0 {
			return header.Requests[0].Fingerprint
		}
	}
	return intent.Fingerprint
}

// ReadIntents returns the stored intents of the source, and those of the prepares that it has yet to apply.
func (s *Source) ReadIntents() (intents []*transaction.Intent, _ error) {
	prefix := recordloss.MakeKey(schema.KindInternal, []byte{byte(schema.NamespaceTransaction), byte(transaction.RecordIntent)})
	err := s.VisitRecords(recordloss.Loss{recordloss.MakePrefixRange(prefix)}, func(records []recordloss.Record) error {
		for _, record := range records {
			reader := codec.MakeReader(record.Key[len(prefix):])
			intent, err := transaction.DecodeIntent(transaction.ReadAttemptID(&reader), record.Value)
			if err := errors.Join(err, reader.Finish()); err != nil {
				return err
			}
			intents = append(intents, intent)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, entry := range s.Entries {
		var decoded command.Command
		if entry.Kind != raft.EntryNormal || command.DecodeCommand(entry.Data, &decoded) != nil {
			continue
		}
		steps, err := transaction.DecodeSteps(decoded.Steps, nil)
		if err != nil {
			return nil, err
		}
		for index := range steps {
			if step := &steps[index]; step.Kind == transaction.StepPrepare {
				intent, err := transaction.NewIntent(step.Attempt, &step.Prepare)
				if err != nil {
					return nil, err
				}
				intents = append(intents, intent)
			}
		}
	}
	return intents, nil
}
