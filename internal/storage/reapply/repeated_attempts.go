package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// The promoted site commits a retained attempt that the old site may have aborted and repeated. The export then has the later attempt
// of that request, with the same writes. Unless another write of their keys lies between the two, the old site continued from the
// values that the promoted site has.

// retainedRequestSuffix ends the ID of the record of a request that a retained intent has written. Its key is the fingerprint,
// Transaction is the version of the writes, and Payload is set once an export of any attempt has confirmed them.
const retainedRequestSuffix = "\x1f"

// storeRetainedRequest stores nothing after a promotion below version.V6, whose replicas may run an earlier release.
func (s recordSet) storeRetainedRequest(shard Shard, fingerprint uint64, version base.Version) {
	if fingerprint != 0 && shard.DescribeCoverage(s.generation).HasPin {
		s.storeKeyRecord(codec.AppendUint64(nil, fingerprint), retainedRequestSuffix, Record{Transaction: version, IsPermanent: true})
	}
}

// loadRetainedRequest returns the zero value unless a retained intent has written the request of the part.
func (t *Transaction) loadRetainedRequest() (key []byte, record Record, err error) {
	key = codec.AppendUint64(nil, t.getRequest(t.header).Fingerprint)
	record, _, err = t.records.loadKeyRecord(key, retainedRequestSuffix)
	return key, record, err
}

// confirmRetainedWrites is recordSet.confirmWrites, once for all attempts of the request. version is that of the retained writes.
func (t *Transaction) confirmRetainedWrites(version base.Version) error {
	key, record, err := t.loadRetainedRequest()
	if record.Transaction == version && record.Payload != 0 || err != nil {
		return err
	}
	if err := t.records.confirmWrites(t.header, version); err != nil {
		return err
	}
	if record.Transaction == version {
		t.records.storeKeyRecord(key, retainedRequestSuffix, Record{Transaction: version, Payload: 1, IsPermanent: true})
	}
	return nil
}

// confirmRepeatedAttempt takes a part that is present. A write between the attempts is a conflict until their confirmation, so that
// must not precede its decision, as in a dry run or after it was postponed.
func (t *Transaction) confirmRepeatedAttempt() error {
	_, record, err := t.loadRetainedRequest()
	followsPreviewedWrite := slices.ContainsFunc(t.header.Writes, func(write command.ExportedWrite) bool {
		return write.PreviewedVersion != 0 && !write.IsCondition && write.Delta == nil
	})
	if record.Transaction == 0 || record.Payload != 0 || followsPreviewedWrite || err != nil {
		return err
	}
	if dependency, err := t.checkEarlierConflicts(t.header); dependency.isSet() || err != nil {
		return err
	}
	return t.confirmRetainedWrites(record.Transaction)
}
