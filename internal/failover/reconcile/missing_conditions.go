package reconcile

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// ErrConditionsMissing refuses a transaction with LacksConditions that a client's write may contradict.
var ErrConditionsMissing = errors.New("the export lacks the conditions of the transaction, and clients may have written since the promotion")

func (t *Transaction) mayHaveUncheckedConditions() bool {
	// With ComparedAt, any client write to the shard is a conflict.
	if !t.LacksConditions || t.ComparedAt != 0 || len(t.Writes) == 0 && t.Pieces == nil {
		return false
	}
	if len(t.Requests) != 1 {
		return true
	}
	// Cluster version 2 and removals do not set IsUnconditional, but the fingerprint can prove it.
	unconditional := command.Command{RequestID: t.Requests[0].RequestID}
	for _, write := range t.Writes {
		unconditional.Writes = append(unconditional.Writes, write.Write)
	}
	return command.ComputeFingerprint(command.AppendCommand(nil, &unconditional)) != t.Requests[0].Fingerprint
}

// missingConditions has the versions of the last transactions of a shard whose conditions it cannot check, or zeros.
type missingConditions struct {
	// lastVersion concerns the commands of clients.
	lastVersion base.Version
	// lastEarlierVersion concerns the export of the next promotion, which a shard does not count as a client's command.
	lastEarlierVersion base.Version
}

func (m *missingConditions) addTransaction(t *Transaction, isEarlierExport bool) {
	if t.mayHaveUncheckedConditions() {
		m.lastVersion = t.Version
	}
	if isEarlierExport && (m.lastVersion == t.Version || t.ComparedAt != 0) {
		m.lastEarlierVersion = t.Version
	}
}

func (outlines exportOutlines) checkMissingConditions(areWritesHeld bool) error {
	for _, o := range outlines {
		switch {
		case o == nil:
		case o.conditions.lastVersion > o.progress.Position && (o.progress.HasClientCommand || !areWritesHeld):
			return fmt.Errorf("transaction=%d of shard=%d: %w; nothing is applied", o.conditions.lastVersion, o.shard, ErrConditionsMissing)
		case o.conditions.lastEarlierVersion > o.progress.Position && o.otherProgress.Position != 0:
			return fmt.Errorf("transaction=%d of shard=%d: %w, because the export of the next promotion has been applied; nothing is applied",
				o.conditions.lastEarlierVersion, o.shard, ErrConditionsMissing)
		}
	}
	return nil
}
