package command

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
)

// The request IDs of the records that describe a restore or a revert to `dr reconcile apply`.
const (
	restoreEndID      = rewindRequestIDPrefix + "end"
	revertEndID       = rewindRequestIDPrefix + "revert-end-"
	supersededRangeID = rewindRequestIDPrefix + "superseded"
)

// resolvedEndPrefix replaces rewindRequestIDPrefix, which has the same size, in the end of a restore or a revert that a
// resolution has executed. Its writes then count as a client's, and a later export still shows that the shard has them.
const resolvedEndPrefix = "twinkv-forced-"

// MakeResolvedEnd returns the record that a resolution stores for r, which has IsRestoreEnd or IsRevertEnd.
func (r *RequestRecord) MakeResolvedEnd() RequestRecord {
	resolved := *r
	if resolved.RequestID = append([]byte(resolvedEndPrefix), r.RequestID[len(rewindRequestIDPrefix):]...); r.IsRestoreEnd() {
		resolved.RequestID = fmt.Appendf(resolved.RequestID, "-%016x", r.Fingerprint)
	}
	return resolved
}

// IsResolvedEnd reports whether MakeResolvedEnd made r.
func (r *RequestRecord) IsResolvedEnd() bool {
	return bytes.HasPrefix(r.RequestID, []byte(resolvedEndPrefix))
}

// GetOriginalEnd is the inverse of MakeResolvedEnd. It returns any other record unchanged.
func (r *RequestRecord) GetOriginalEnd() RequestRecord {
	original := *r
	if r.IsResolvedEnd() {
		original.RequestID = MakeRewindRequestID(string(r.RequestID[len(resolvedEndPrefix):]))
		if bytes.HasPrefix(original.RequestID, []byte(restoreEndID)) {
			original.RequestID = []byte(restoreEndID)
		}
	}
	return original
}

// MakeRewindJobRequestID returns the request ID of the writes of a JobRewind.
func MakeRewindJobRequestID(id JobID) []byte { return MakeRewindRequestID(fmt.Sprintf("%016x", id)) }

// ParseRewindJobRequestID is the inverse of MakeRewindJobRequestID. It returns zero for any other result of MakeRewindRequestID.
func ParseRewindJobRequestID(requestID []byte) JobID {
	id, _ := strconv.ParseUint(string(requestID[len(rewindRequestIDPrefix):]), 16, 64)
	if !bytes.Equal(MakeRewindJobRequestID(JobID(id)), requestID) {
		return 0
	}
	return JobID(id)
}

// MakeRewindEnd returns the record that stands for the finished rewind, whose entry has version, in an export. The first
// Rewind in such an entry of a restore starts at epoch zero. The Fingerprint for a revert is its End. The first of its Counters
// is exactRevertMark if DecodeRevertEnd omits nothing, and SetRewindShardCount adds a second.
func MakeRewindEnd(rewind *Rewind, version base.Version) RequestRecord {
	record := RequestRecord{RequestID: []byte(restoreEndID), Result: Result{Status: StatusApplied, Version: version}}
	if rewind.First != 0 {
		record.RequestID, record.Fingerprint = makeRevertEndID(rewind), uint64(rewind.End)
		if !rewind.IsInexact && !rewind.hasKeyList() && rewind.EndVersion == 0 && len(record.RequestID) < MaxRequestIDSize {
			record.Result.Counters = MakeCounters(exactRevertMark)
		}
	}
	return record
}

// SetRewindJob adds the ID and the JobCommand.Descriptor of its JobRewind to a result of MakeRewindEnd. id is the Fingerprint for a restore.
func (r *RequestRecord) SetRewindJob(id JobID, descriptor string) {
	if r.IsRestoreEnd() {
		r.Fingerprint = uint64(id)
	}
	if decoded, err := DecodeRewindDescriptor([]byte(descriptor)); err == nil && decoded.ShardCount > 0 {
		r.SetRewindShardCount(decoded.ShardCount)
	}
}

// GetRestoreID returns the id of SetRewindJob for a restore, and otherwise zero.
func (r *RequestRecord) GetRestoreID() JobID {
	if !r.IsRestoreEnd() {
		return 0
	}
	return JobID(r.Fingerprint)
}

// MakeResolvedRestoreID returns the ID under which a shard remembers that a resolution has installed the dropped restore
// with id. It differs from id, because the shard may still have the uncommitted job.
func MakeResolvedRestoreID(id JobID) JobID { return ^id }

// MakeReappliedRevertID is MakeResolvedRestoreID for a revert with the End and the Prefix of a result of DecodeRevertEnd.
func MakeReappliedRevertID(end base.Epoch, prefix []byte) JobID {
	return JobID(ExtendJobChecksum(uint64(end), prefix))
}

const exactRevertMark = 1

// getEndCounter returns zero if r, which has IsEndMarker, lacks the element of its Counters at index.
func (r *RequestRecord) getEndCounter(index int) int64 {
	return append(r.Result.Counters.ListValues(), 0, 0)[index]
}

// SetRewindShardCount gives r, which has IsEndMarker, the RewindDescriptor.ShardCount of its command. It needs version.V6.
func (r *RequestRecord) SetRewindShardCount(shardCount int) {
	r.Result.Counters = MakeCounters(r.getEndCounter(0), int64(shardCount))
}

// GetRewindShardCount returns the argument of SetRewindShardCount, or zero.
func (r *RequestRecord) GetRewindShardCount() int {
	return int(min(max(r.getEndCounter(1), 0), math.MaxInt32))
}

// IsEndMarker reports whether MakeRewindEnd or MakeResolvedEnd made r.
func (r *RequestRecord) IsEndMarker() bool {
	original := r.GetOriginalEnd()
	return original.IsRestoreEnd() || original.IsRevertEnd()
}

// IsExactRevertEnd reports whether DecodeRevertEnd returns the whole Rewind of r, except for IsFinished.
func (r *RequestRecord) IsExactRevertEnd() bool {
	return r.IsRevertEnd() && r.getEndCounter(0) == exactRevertMark
}

// RevertedVersions has the exported transactions that a revert in the same export covers. End is zero if those are unknown.
type RevertedVersions struct {
	// First is zero if the revert may also cover retained writes. End is exclusive, and NoRevertedVersion if it covers only those.
	First, End base.Version
}

// NoRevertedVersion is a RevertedVersions.End.
const NoRevertedVersion base.Version = 1

// epochDigitCount is the length of an epoch in the result of makeRevertEndID.
const epochDigitCount = 16

// makeRevertEndID has rewind.First, and as much of rewind.Prefix as fits MaxRequestIDSize.
func makeRevertEndID(rewind *Rewind) []byte {
	id := fmt.Appendf(nil, "%s%0*x%s", revertEndID, epochDigitCount, uint64(rewind.First), rewind.Prefix)
	return id[:min(len(id), MaxRequestIDSize)]
}

// DecodeRevertEnd returns the unfinished form of the Rewind of a record with IsRevertEnd. Its Prefix may be truncated.
func (r *RequestRecord) DecodeRevertEnd() Rewind {
	fields := r.RequestID[len(revertEndID):]
	first, _ := strconv.ParseUint(string(fields[:epochDigitCount]), 16, 64) // Zero covers every epoch.
	return Rewind{Prefix: fields[epochDigitCount:], First: base.Epoch(first), End: base.Epoch(r.Fingerprint)}
}

// HasRewindRequest reports whether r has a write or the end of a restore or a revert.
func (r *Reapplication) HasRewindRequest() bool {
	return slices.ContainsFunc(r.Requests, func(request RequestRecord) bool { return IsRewindRequestID(request.RequestID) })
}

// HasRewindWrite is HasRewindRequest without the ends.
func (r *Reapplication) HasRewindWrite() bool {
	return slices.ContainsFunc(r.Requests, func(request RequestRecord) bool {
		return IsRewindRequestID(request.RequestID) && !request.IsRevertEnd() && !request.IsRestoreEnd()
	})
}

// IsRestoreEnd reports whether MakeRewindEnd made r for a restore.
func (r *RequestRecord) IsRestoreEnd() bool { return string(r.RequestID) == restoreEndID }

// IsRevertEnd reports whether MakeRewindEnd made r for a revert, unless a record of the same version has IsRestoreEnd.
func (r *RequestRecord) IsRevertEnd() bool {
	return len(r.RequestID) >= len(revertEndID)+epochDigitCount && bytes.HasPrefix(r.RequestID, []byte(revertEndID))
}

// MakeSupersededRange returns the stored form of the SupersededRange with these fields.
func MakeSupersededRange(generation base.Generation, prefix []byte, end base.Epoch, last base.Version) RequestRecord {
	return RequestRecord{
		RequestID: []byte(supersededRangeID), Fingerprint: uint64(generation), Scope: Scope{{Prefix: prefix}},
		Result: Result{Status: StatusApplied, Version: last, Counters: MakeCounters(int64(end))},
	}
}

// IsRevertedRange reports whether r, a result of MakeSupersededRange, is that of SupersedeGeneration.
func (r *RequestRecord) IsRevertedRange() bool { return r.Result.Version == math.MaxInt64 }

// SupersedesWrite reports whether r, a result of MakeSupersededRange, covers write. epoch is ReapplicationRules.Epoch.
func (r *RequestRecord) SupersedesWrite(write *ExportedWrite, epoch base.Epoch) bool {
	isEarlier := write.Version <= r.Result.Version
	if end := r.Result.Counters.ListValues(); epoch != 0 && len(end) == 1 {
		isEarlier = isEarlier || epoch < base.Epoch(end[0])
	}
	return isEarlier && !write.IsCondition && bytes.HasPrefix(write.Key, r.Scope[0].Prefix)
}
