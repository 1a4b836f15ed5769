package replicamerge

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A Merger may lack an input of a command that a later replica has applied. The records of that replica usually tell the
// outcome, so that the earlier values stay valid, or the log supplies the new ones.

// commandEvidence evaluates the records that a replica has after the command of a client.
type commandEvidence struct {
	*command.Command
	version base.Version
}

// findPerformedWrites returns what the command in entry has written, with the sums of its additions.
func (m *Merger) findPerformedWrites(entry *raft.Entry, decoded *command.Command) (_ []command.Write, isProven bool, _ error) {
	evidence := commandEvidence{decoded, base.ComputeVersion(entry.Term, entry.Index)}
	keys := listFootprintKeys(decoded.ComputeFootprint())
	var slots recordloss.Loss
	if len(decoded.RequestID) > 0 {
		slots = m.shard.ListRequestSlots(decoded.RequestID)
	}
	ranges := recordloss.Merge(keys.written, keys.read, slots)
	for _, source := range m.linked {
		if m.getIndex(source) < entry.Index || m.hasReversal(entry.Index, m.getIndex(source)) {
			continue
		}
		records, err := m.readRecords(source, ranges.Subtract(source.unusable))
		if err != nil {
			return nil, false, err
		}
		var results []command.Result
		for _, record := range records {
			if schema.Kind(record.Key[0]) == schema.KindRequest {
				result, err := m.shard.DecodeResult(record.Value)
				if err != nil {
					return nil, false, err
				}
				results = append(results, result)
			} else if writes, isProven := evidence.evaluateKey(record); isProven {
				return writes, true, nil
			}
		}
		// An execution records its result in the period of the entry, which source must still have.
		hasAllResults := m.shard.IsPeriodRemembered(source.Record) && len(slots.Intersect(source.unusable)) == 0
		if writes, isProven := evidence.evaluateResults(results, hasAllResults); isProven {
			return writes, true, nil
		}
	}
	return nil, false, nil
}

func (e commandEvidence) evaluateKey(record recordloss.Record) (_ []command.Write, isProven bool) {
	key := record.Key[1:]
	value, err := schema.DecodeValue(nil, record.Value)
	if err != nil || value.Version > e.version {
		return nil, false
	}
	if value.Version == e.version {
		return e.replaceAdditions(nil)
	}
	// The key had this value before the command.
	isViolated := func(c command.Condition) bool { return bytes.Equal(c.Key, key) && c.Version != value.Version }
	return nil, command.FindLastWrite(e.Writes, key) != nil || slices.ContainsFunc(e.Conditions, isViolated)
}

// evaluateResults takes those that are recorded for the request ID.
func (e commandEvidence) evaluateResults(results []command.Result, hasAllResults bool) (_ []command.Write, isProven bool) {
	for _, result := range results {
		if result.Status == command.StatusApplied && result.Version == e.version {
			return e.replaceAdditions(result.Counters.ListValues())
		}
	}
	return nil, hasAllResults && len(results) > 0
}

// replaceAdditions returns the writes of the command, if sums has a value for each of its additions.
func (e commandEvidence) replaceAdditions(sums []int64) (_ []command.Write, isComplete bool) {
	writes := slices.Clone(e.Writes)
	for index := range writes {
		if writes[index].Add == nil {
			continue
		}
		if len(sums) == 0 {
			return nil, false
		}
		writes[index].SetCounter(sums[0])
		sums = sums[1:]
	}
	return writes, true
}

// hasReversal reports whether an entry after the index first, through last, may have brought back a record with
// an older version or removed a request ID. The later state then proves nothing about the entry at first.
func (m *Merger) hasReversal(first, last base.LogIndex) bool {
	return slices.ContainsFunc(m.reversalIndexes, func(index base.LogIndex) bool { return first < index && index <= last })
}

// listReversalIndexes returns the indexes of the removals, jobs, reapplications and salvages among entries.
func listReversalIndexes(entries []raft.Entry) (indexes []base.LogIndex) {
	var decoded command.Command
	for _, entry := range entries {
		isCommand := entry.Kind == raft.EntryNormal && command.DecodeCommand(entry.Data, &decoded) == nil
		if entry.Kind == raft.EntrySalvage || isCommand && (decoded.UndoTo != 0 || decoded.RemovalStep != nil || decoded.Job != nil || decoded.Reapplication != nil) {
			indexes = append(indexes, entry.Index)
		}
	}
	return indexes
}

// performProvenWrites performs the result of findPerformedWrites for decoded. The result of an addition lacks the expiry
// that it has inherited, so it returns the counters for which that is unknown.
func (m *Merger) performProvenWrites(decoded *command.Command, writes []command.Write, version base.Version) (unknown recordloss.Loss, _ error) {
	for index := range writes {
		write := &writes[index]
		written := recordloss.Loss{recordloss.MakeSingleKeyRange(recordloss.MakeKey(schema.KindData, write.Key))}
		expiry := m.shard.ComputeDeadline(write.Expiry, decoded.Stamp)
		if decoded.Writes[index].Add == nil || write.Expiry.IsSet() {
			unknown = unknown.Subtract(written)
		} else if previous, err := m.shard.ReadHeader(write.Key); err == nil {
			expiry = previous.Expiry
		} else if m.mayHaveDeadline(write.Key) {
			unknown, m.mayExpire[string(write.Key)] = recordloss.Merge(unknown, written), true
		}
		if err := m.shard.WriteKey(write, schema.Value{Version: version, Expiry: expiry}); err != nil {
			return nil, err
		}
	}
	return unknown, nil
}

// mayHaveDeadline is false if key, whose record is unknown, is certainly permanent or absent.
func (m *Merger) mayHaveDeadline(key []byte) bool {
	engineKey := recordloss.MakeEngineKey(0, 0, recordloss.MakeKey(schema.KindData, key))
	record, _ := m.state.Engine.GetRecord(engineKey, nil) // An engine without files fails no read.
	outdated, _ := schema.DecodeHeader(engineKey, record)
	return outdated.Expiry.Deadline != 0 || m.mayExpire[string(key)] ||
		slices.ContainsFunc(m.linked, func(source *Source) bool { return source.Expiring.ContainsKey(key) })
}
