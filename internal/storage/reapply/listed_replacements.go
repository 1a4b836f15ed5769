package reapply

import (
	"encoding/binary"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A put or a delete has replaced the sums of all earlier additions in the old site. Once a client's retry has executed it, no
// resolution may add those to its value. The retry can come at any time, so each key lists the puts and deletes that follow its
// first conflict, and the resolution of an addition looks up their requests.

const (
	// replacementCountSuffix ends the ID of the record whose Payload is the length of that list. Transaction is the position of its
	// last element.
	replacementCountSuffix = "\x18"
	// replacementPrefix starts the key of an element in the WorkListStore.
	replacementPrefix = "r"
)

// listedReplacement is a put or a delete of a transaction in the work list.
type listedReplacement struct {
	position base.Version
	// request has no RequestID outside the home of a multi-tag transaction.
	request command.RequestRecord
}

func (s recordSet) makeReplacementKey(key []byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(replacementPrefix), makeKeyPrefix(s.generation, key)...), index)
}

// indexPlainRequests returns, by their versions, the requests of part that had no addition, and that no export had put back.
// A merged transaction has no deltas, so only those show that a write is no sum.
func (t *Transaction) indexPlainRequests(part *command.Reapplication) map[base.Version]*command.RequestRecord {
	requests := map[base.Version]*command.RequestRecord{}
	for index := range part.Requests {
		if request := &part.Requests[index]; request.Result.Counters == "" && request.PastEpochs.GetFirstGeneration() == t.header.Generation {
			requests[request.Result.Version] = request
		}
	}
	return requests
}

// planReplacements takes a part with a conflict, and the earlier conflict of each of its writes. It does the reads of the
// returned function, which lists the puts and deletes.
func (t *Transaction) planReplacements(part *command.Reapplication, earlier []keyConflict) (func(), error) {
	type element struct {
		key     []byte
		index   uint64
		request *command.RequestRecord
	}
	var elements []element
	plainRequests := t.indexPlainRequests(part)
	for index := range part.Writes {
		write, request := &part.Writes[index], plainRequests[part.Writes[index].Version]
		if t.header.IsCommand {
			request = t.getRequest(part)
		}
		if write.IsCondition || write.Delta != nil || earlier[index].transaction == 0 || request == nil || request.Fingerprint == 0 {
			continue
		}
		last, _, err := t.records.loadKeyRecord(write.Key, replacementCountSuffix)
		if err != nil {
			return nil, err
		} else if last.Transaction < t.header.Version { // A rerun blocks a part again.
			elements = append(elements, element{write.Key, last.Payload, request})
		}
	}
	return func() {
		for _, next := range elements {
			key, count, request := next.key, next.index, next.request
			value := codec.AppendBytes(codec.AppendUint64(codec.AppendUvarint(nil, t.header.Version), request.Fingerprint), request.RequestID)
			t.shard.StoreWorkRecord(t.records.makeReplacementKey(key, count), value)
			t.records.storeKeyRecord(key, replacementCountSuffix, Record{Transaction: t.header.Version, Payload: count + 1, IsPermanent: true})
		}
	}, nil
}

// listEarlierReplacements lists the puts and deletes of a header of the earlier export, whatever its decision. The later export can have
// closed the transaction with a repair that omits them, because its retry was intact. A dry run lists them too, so that the list stays ordered.
func (t *Transaction) listEarlierReplacements() error {
	if !t.isEarlierExport() || t.header.IsResolution() {
		return nil
	}
	conflicts, err := t.loadKeyConflicts(t.header)
	if err != nil {
		return err
	}
	listReplacements, err := t.planReplacements(t.header, conflicts)
	if err == nil {
		listReplacements()
	}
	return err
}

// loadReplacement returns the zero value for an element that a salvage has dropped.
func (t *Transaction) loadReplacement(key []byte, index uint64) (listed listedReplacement, _ error) {
	value, err := t.shard.LoadWorkRecord(t.records.makeReplacementKey(key, index))
	if value == nil {
		return listed, err
	}
	reader := codec.MakeReader(slices.Clone(value))
	listed.position, listed.request.Fingerprint, listed.request.RequestID = base.Version(reader.ReadUvarint()), reader.ReadUint64(), reader.ReadBytes()
	if reader.Finish() != nil {
		return listed, schema.MakeRecordError([]byte{byte(schema.KindInternal)})
	}
	return listed, nil
}

// findRetriedReplacement reports whether a retry has executed a put or a delete of key that follows t, and no resolution of an
// earlier transaction has erased that.
func (t *Transaction) findRetriedReplacement(key []byte) (bool, error) {
	last, _, err := t.records.loadKeyRecord(key, replacementCountSuffix)
	if last.Transaction <= t.header.Version || err != nil {
		return false, err
	}
	replaced, err := t.loadEarlierReplacement(key)
	if err != nil {
		return false, err
	}
	if replaced.entryVersion != 0 {
		if current, err := t.shard.ReadValue(key); replaced.hasVersion(current.Version) || replaced.hasVersion(current.SumOrigin.Version) || err != nil {
			return false, err
		}
	}
	for count := last.Payload; count > 0; count-- {
		listed, err := t.loadReplacement(key, count-1)
		if listed.position != 0 && listed.position <= t.header.Version || err != nil {
			return false, err
		}
		executions, err := t.listAllExecutions(&listed.request, [][]byte{key})
		isIntact := func(execution Execution) bool {
			return t.isRetry(execution) && !execution.IsRewound && execution.EntryVersion > replaced.entryVersion
		}
		if isFound := slices.ContainsFunc(executions, isIntact); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}

// checkOverwrittenAdditions finds, in a resolution, an addition for whose key findRetriedReplacement holds, in either export of t.
func (t *Transaction) checkOverwrittenAdditions(part *command.Reapplication) (conflict, error) {
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if write.Delta == nil {
			return 0, nil
		}
		isOverwritten, err := t.findRetriedReplacement(write.Key)
		if original := t.selectOriginal(write); original != nil && !isOverwritten && err == nil {
			if err = original.loadDivergedRange(); err == nil {
				isOverwritten, err = original.findRetriedReplacement(write.Key)
			}
		}
		return selectStatus(isOverwritten, command.StatusWriteObsolete), err
	})
}
