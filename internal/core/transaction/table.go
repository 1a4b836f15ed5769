package transaction

import (
	"bytes"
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
	intents     index[Intent]
	decisions   index[Decision]
	voteRecords map[AttemptID]*VoteRecord
	fenceTerms  map[base.ShardID]base.Term

	intentEpochs multiset[base.Epoch]
	// The remaining indexes are empty unless isIndexed is set, which lasts from their first use until the last intent ends. Most
	// leaders never use them.
	isIndexed        bool
	locksByKey       index[KeyLocks]
	intentsByRequest index[Intent]
	// voteVersions has the votes of each wide Decision that FindVoteVersion has searched.
	voteVersions map[AttemptID]map[base.ShardID]base.Version
}

// FindIntent returns nil if attempt has no Intent.
func (t *Table) FindIntent(attempt AttemptID) *Intent {
	return t.intents.findValue(hashAttempt(attempt), func(intent *Intent) bool { return intent.Attempt == attempt })
}

// FindDecision returns nil if attempt has no Decision.
func (t *Table) FindDecision(attempt AttemptID) *Decision {
	return t.decisions.findValue(hashAttempt(attempt), func(decision *Decision) bool { return decision.Attempt == attempt })
}

// FindVoteVersion is command.Parts.FindVersion for a Decision of t. Each of its shards may ask, so it indexes a long list once.
func (t *Table) FindVoteVersion(decision *Decision, shard base.ShardID) base.Version {
	const maxSearchedSize = 256
	if len(decision.Votes) <= maxSearchedSize {
		return decision.Votes.FindVersion(shard)
	}
	versions := t.voteVersions[decision.Attempt]
	if versions == nil {
		for vote := range decision.Votes.IterateParts() {
			setElement(&versions, vote.Shard, vote.Version)
		}
		setElement(&t.voteVersions, decision.Attempt, versions)
	}
	return versions[shard]
}

// FindVoteRecord returns nil if attempt has no VoteRecord.
func (t *Table) FindVoteRecord(attempt AttemptID) *VoteRecord { return t.voteRecords[attempt] }

// FindLocks returns nil if key has no Intent. The result is valid until t changes.
func (t *Table) FindLocks(key []byte) *KeyLocks {
	return t.FindConflicts(&Lock{Key: key, keyHash: hashBytes(key)})
}

// FindConflicts is FindLocks for the key of a result of ListLocks.
func (t *Table) FindConflicts(lock *Lock) *KeyLocks {
	t.buildIndexes()
	return t.locksByKey.findValue(lock.keyHash, func(locks *KeyLocks) bool { return bytes.Equal(locks.key, lock.Key) })
}

// FindRequestHolder returns the Intent that has requestID, or nil.
func (t *Table) FindRequestHolder(requestID []byte) *Intent {
	if len(requestID) == 0 {
		return nil
	}
	t.buildIndexes()
	return t.intentsByRequest.findValue(hashBytes(requestID), func(intent *Intent) bool { return bytes.Equal(intent.RequestID, requestID) })
}

// HasIntentWithFingerprint visits all intents.
func (t *Table) HasIntentWithFingerprint(fingerprint uint64) bool {
	for intent := range t.intents.iterateValues {
		if intent.Fingerprint == fingerprint {
			return true
		}
	}
	return false
}

// IsFenced reports whether a StepFence refuses attempt.
func (t *Table) IsFenced(attempt AttemptID) bool {
	term, hasFence := t.fenceTerms[attempt.Home]
	return hasFence && attempt.Term <= term
}

// CountIntents returns the number of intents.
func (t *Table) CountIntents() int { return t.intents.count }

// CountRetainedRecords returns the number of decisions and vote records.
func (t *Table) CountRetainedRecords() int { return t.decisions.count + len(t.voteRecords) }

// GetOldestIntentEpoch returns the lowest epoch of any Intent, or zero without one.
func (t *Table) GetOldestIntentEpoch() base.Epoch {
	if len(t.intentEpochs) == 0 {
		return 0
	}
	return t.intentEpochs.getMin()
}

// ListIntents returns the intents in the order of their prepares.
func (t *Table) ListIntents() []*Intent {
	return slices.SortedFunc(t.intents.iterateValues, func(a, b *Intent) int { return ComparePositions(a.Position, b.Position) })
}

// ListDecisions returns the decisions in the order of their attempts.
func (t *Table) ListDecisions() []*Decision {
	return slices.SortedFunc(t.decisions.iterateValues, func(a, b *Decision) int { return CompareAttempts(a.Attempt, b.Attempt) })
}

// ListVoteRecords returns the vote records in the order of their attempts.
func (t *Table) ListVoteRecords() []*VoteRecord {
	return slices.SortedFunc(maps.Values(t.voteRecords), func(a, b *VoteRecord) int { return CompareAttempts(a.Attempt, b.Attempt) })
}

// LocksCommand reports whether a key of c has an Intent, so that executing c would give command.StatusKeyLocked.
func (t *Table) LocksCommand(c *command.Command) bool {
	return t.intents.count > 0 && (slices.ContainsFunc(c.Writes, func(write command.Write) bool { return t.FindLocks(write.Key) != nil }) ||
		slices.ContainsFunc(c.Conditions, func(condition command.Condition) bool { return t.FindLocks(condition.Key) != nil }))
}

// Clone returns a Table that shares only the immutable records.
func (t *Table) Clone() *Table {
	clone := &Table{decisions: t.decisions, voteRecords: maps.Clone(t.voteRecords), fenceTerms: maps.Clone(t.fenceTerms)}
	clone.decisions.slots = slices.Clone(t.decisions.slots)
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
		t.setIntent(result.Attempt, nil)
	}
	if result.Decision != nil {
		t.setDecision(result.Attempt, result.Decision)
	}
	if result.VoteRecord != nil {
		t.setVoteRecord(result.Attempt, result.VoteRecord)
	}
	switch {
	case result.Kind == StepForget:
		t.setDecision(result.Attempt, nil)
		t.setVoteRecord(result.Attempt, nil)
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
		return decodeRecord(attempt, value, DecodeIntent, t.setIntent)
	case RecordDecision:
		return decodeRecord(attempt, value, DecodeDecision, t.setDecision)
	case RecordVote:
		return decodeRecord(attempt, value, DecodeVoteRecord, t.setVoteRecord)
	default:
		return codec.ErrMalformed
	}
}

func (t *Table) setIntent(attempt AttemptID, intent *Intent) {
	if replaced := t.FindIntent(attempt); replaced != nil {
		t.removeIntent(replaced)
	}
	if intent != nil {
		t.addIntent(intent)
	}
}

func (t *Table) setDecision(attempt AttemptID, decision *Decision) {
	delete(t.voteVersions, attempt)
	if t.decisions.removeValue(hashAttempt(attempt), t.FindDecision(attempt)); decision != nil {
		t.decisions.addValue(hashAttempt(attempt), decision)
	}
}

func (t *Table) setVoteRecord(attempt AttemptID, record *VoteRecord) {
	if delete(t.voteRecords, attempt); record != nil {
		setElement(&t.voteRecords, attempt, record)
	}
}

// decodeRecord passes the decoded value to set, or nil if it is empty.
func decodeRecord[V any](attempt AttemptID, value []byte, decode func(AttemptID, []byte) (*V, error), set func(AttemptID, *V)) (err error) {
	var record *V
	if len(value) > 0 {
		record, err = decode(attempt, value)
	}
	if err == nil {
		set(attempt, record)
	}
	return err
}

func (t *Table) addIntent(intent *Intent) {
	t.intents.addValue(hashAttempt(intent.Attempt), intent)
	if t.intentEpochs.addValue(intent.Epoch); t.isIndexed {
		t.indexIntent(intent)
	}
}

func (t *Table) buildIndexes() {
	if t.isIndexed {
		return
	}
	if t.isIndexed = true; t.intents.count > 0 {
		for _, intent := range t.ListIntents() {
			t.indexIntent(intent)
		}
	}
}

func (t *Table) indexIntent(intent *Intent) {
	if len(intent.RequestID) > 0 {
		t.intentsByRequest.addValue(intent.requestHash, intent)
	}
	for index := range intent.Locks {
		lock := &intent.Locks[index]
		locks := t.FindConflicts(lock)
		if locks == nil {
			locks = newKeyLocks(lock.Key)
			t.locksByKey.addValue(lock.keyHash, locks)
		}
		locks.addHolder(intent, lock)
	}
}

func (t *Table) removeIntent(intent *Intent) {
	t.intents.removeValue(hashAttempt(intent.Attempt), intent)
	if t.intentEpochs.removeValue(intent.Epoch); t.isIndexed {
		t.unindexIntent(intent)
	}
	t.isIndexed = t.isIndexed && t.intents.count > 0
}

func (t *Table) unindexIntent(intent *Intent) {
	if len(intent.RequestID) > 0 {
		t.intentsByRequest.removeValue(intent.requestHash, intent)
	}
	for index := range intent.Locks {
		lock := &intent.Locks[index]
		if locks := t.FindConflicts(lock); len(locks.Holders) == 1 {
			t.locksByKey.removeValue(lock.keyHash, locks)
		} else {
			locks.removeHolder(intent, lock)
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
