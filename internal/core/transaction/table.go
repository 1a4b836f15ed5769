package transaction

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// Table indexes the records of one shard. The zero value is empty.
//
// The applied state has one Table. A leader keeps a Clone on its own goroutine, and passes it every later StepResult.
type Table struct {
	intents     map[AttemptID]*Intent
	decisions   map[AttemptID]*Decision
	voteRecords map[AttemptID]*VoteRecord
	fenceTerms  map[base.ShardID]base.Term

	locksByKey       map[string]*KeyLocks
	intentsByRequest map[string]*Intent
	intentEpochs     multiset[base.Epoch]
}

// FindIntent returns nil if attempt has no Intent.
func (t *Table) FindIntent(attempt AttemptID) *Intent { return t.intents[attempt] }

// FindDecision returns nil if attempt has no Decision.
func (t *Table) FindDecision(attempt AttemptID) *Decision { return t.decisions[attempt] }

// FindVoteRecord returns nil if attempt has no VoteRecord.
func (t *Table) FindVoteRecord(attempt AttemptID) *VoteRecord { return t.voteRecords[attempt] }

// FindLocks returns nil if key has no Intent. The result is valid until t changes.
func (t *Table) FindLocks(key []byte) *KeyLocks { return t.locksByKey[string(key)] }

// FindRequestHolder returns the Intent that has requestID, or nil.
func (t *Table) FindRequestHolder(requestID []byte) *Intent {
	return t.intentsByRequest[string(requestID)]
}

// IsFenced reports whether a StepFence refuses attempt.
func (t *Table) IsFenced(attempt AttemptID) bool {
	term, hasFence := t.fenceTerms[attempt.Home]
	return hasFence && attempt.Term <= term
}

// CountIntents returns the number of intents.
func (t *Table) CountIntents() int { return len(t.intents) }

// CountRetainedRecords returns the number of decisions and vote records.
func (t *Table) CountRetainedRecords() int { return len(t.decisions) + len(t.voteRecords) }

// GetOldestIntentEpoch returns the lowest epoch of any Intent, or zero without one.
func (t *Table) GetOldestIntentEpoch() base.Epoch {
	if len(t.intentEpochs) == 0 {
		return 0
	}
	return t.intentEpochs.getMin()
}

// ListIntents returns the intents in the order of their prepares.
func (t *Table) ListIntents() []*Intent {
	return slices.SortedFunc(maps.Values(t.intents), func(a, b *Intent) int { return ComparePositions(a.Position, b.Position) })
}

// ListDecisions returns the decisions in the order of their attempts.
func (t *Table) ListDecisions() []*Decision {
	return slices.SortedFunc(maps.Values(t.decisions), func(a, b *Decision) int { return CompareAttempts(a.Attempt, b.Attempt) })
}

// ListVoteRecords returns the vote records in the order of their attempts.
func (t *Table) ListVoteRecords() []*VoteRecord {
	return slices.SortedFunc(maps.Values(t.voteRecords), func(a, b *VoteRecord) int { return CompareAttempts(a.Attempt, b.Attempt) })
}

// LocksCommand reports whether a key of c has an Intent, so that executing c would give command.StatusKeyLocked.
func (t *Table) LocksCommand(c *command.Command) bool {
	return len(t.locksByKey) > 0 && (slices.ContainsFunc(c.Writes, func(write command.Write) bool { return t.FindLocks(write.Key) != nil }) ||
		slices.ContainsFunc(c.Conditions, func(condition command.Condition) bool { return t.FindLocks(condition.Key) != nil }))
}

// Clone returns a Table that shares only the immutable records.
func (t *Table) Clone() *Table {
	clone := &Table{decisions: maps.Clone(t.decisions), voteRecords: maps.Clone(t.voteRecords), fenceTerms: maps.Clone(t.fenceTerms)}
	for _, intent := range t.ListIntents() {
		clone.addIntent(intent)
	}
	return clone
}

// ApplyResult performs the changes of the step that has produced result.
func (t *Table) ApplyResult(result *StepResult) {
	if result.Added != nil {
		t.addIntent(result.Added)
	}
	if result.Removed != nil {
		t.removeIntent(result.Attempt)
	}
	if result.Decision != nil {
		setElement(&t.decisions, result.Attempt, result.Decision)
	}
	if result.VoteRecord != nil {
		setElement(&t.voteRecords, result.Attempt, result.VoteRecord)
	}
	switch {
	case result.Kind == StepForget:
		delete(t.decisions, result.Attempt)
		delete(t.voteRecords, result.Attempt)
	case result.Kind == StepFence && result.Status == StatusRefused && !t.IsFenced(result.Attempt):
		setElement(&t.fenceTerms, result.Attempt.Home, result.Attempt.Term)
	}
}

// LoadRecord adds a stored record that t lacks. It retains neither argument.
func (t *Table) LoadRecord(key, value []byte) error {
	if len(value) == 0 {
		return codec.ErrMalformed
	}
	keyReader, reader := codec.MakeReader(key), codec.MakeReader(value)
	if RecordKind(keyReader.ReadUint8()) != RecordFence {
		return t.ReplaceRecord(key, value)
	}
	base.ReadEpoch(&reader)
	setElement(&t.fenceTerms, readShard(&keyReader), base.Term(reader.ReadUvarint()))
	return cmp.Or(keyReader.Finish(), reader.Finish())
}

// ReplaceRecord gives the Record with key the stored value, or deletes it if that is empty. An error changes nothing.
func (t *Table) ReplaceRecord(key, value []byte) (err error) {
	reader := codec.MakeReader(key)
	kind, attempt := RecordKind(reader.ReadUint8()), ReadAttemptID(&reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	switch kind {
	case RecordIntent:
		return t.replaceIntent(attempt, value)
	case RecordDecision:
		return replaceElement(&t.decisions, attempt, value, DecodeDecision)
	case RecordVote:
		return replaceElement(&t.voteRecords, attempt, value, DecodeVoteRecord)
	default:
		return codec.ErrMalformed
	}
}

func (t *Table) replaceIntent(attempt AttemptID, value []byte) (err error) {
	var intent *Intent
	if len(value) > 0 {
		if intent, err = DecodeIntent(attempt, value); err != nil {
			return err
		}
	}
	if t.intents[attempt] != nil {
		t.removeIntent(attempt)
	}
	if intent != nil {
		t.addIntent(intent)
	}
	return nil
}

func replaceElement[V any](records *map[AttemptID]V, attempt AttemptID, value []byte, decode func(AttemptID, []byte) (V, error)) error {
	if len(value) == 0 {
		delete(*records, attempt)
		return nil
	}
	record, err := decode(attempt, value)
	if err == nil {
		setElement(records, attempt, record)
	}
	return err
}

func (t *Table) addIntent(intent *Intent) {
	setElement(&t.intents, intent.Attempt, intent)
	if len(intent.RequestID) > 0 {
		setElement(&t.intentsByRequest, string(intent.RequestID), intent)
	}
	t.intentEpochs.addValue(intent.Epoch)
	for index := range intent.Locks {
		lock := &intent.Locks[index]
		locks := t.FindLocks(lock.Key)
		if locks == nil {
			locks = &KeyLocks{}
			setElement(&t.locksByKey, string(lock.Key), locks)
		}
		locks.addHolder(intent, lock)
	}
}

func (t *Table) removeIntent(attempt AttemptID) {
	intent := t.intents[attempt]
	delete(t.intents, attempt)
	delete(t.intentsByRequest, string(intent.RequestID))
	t.intentEpochs.removeValue(intent.Epoch)
	for index := range intent.Locks {
		lock := &intent.Locks[index]
		locks := t.FindLocks(lock.Key)
		if locks.removeHolder(intent, lock); len(locks.Holders) == 0 {
			delete(t.locksByKey, string(lock.Key))
		}
	}
}

// setElement creates the map on first use, so that a shard pays only for the kinds of records that it has.
func setElement[K comparable, V any](elements *map[K]V, key K, value V) {
	if *elements == nil {
		*elements = map[K]V{}
	}
	(*elements)[key] = value
}
