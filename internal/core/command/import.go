package command

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// importFormat is the first byte of an encoded Command that has only Imports. Such a Command has no Writes, so
// ValidateRequest refuses it from a client.
const importFormat = 2

// The byte that follows the version of an encoded RequestRecord.
const (
	resultApplied = iota
	resultConditionFailed
	resultCounterOutcome
)

// RequestRecord is the first result of a request ID, as a backup holds it.
type RequestRecord struct {
	RequestID []byte
	// Fingerprint is the hash of the encoded Command that had RequestID.
	Fingerprint uint64
	// Result has StatusApplied, StatusConditionFailed or the failure of an Addition.
	Result Result
	// Epoch is that of the entry that produced Result. An import does not carry it.
	Epoch base.Epoch
}

// GetSize returns the bytes of the fields of r that have a variable size.
func (r *RequestRecord) GetSize() int { return len(r.RequestID) + len(r.Result.Counters) }

// AppendImport appends the encoding of a Command whose Imports are records.
func AppendImport(buffer []byte, records []RequestRecord) []byte {
	buffer = codec.AppendUvarint(append(buffer, importFormat), len(records))
	for _, record := range records {
		buffer = codec.AppendUint64(codec.AppendBytes(buffer, record.RequestID), record.Fingerprint)
		buffer = codec.AppendUvarint(buffer, record.Result.Version)
		switch result := &record.Result; {
		case result.HasCounterOutcome():
			buffer = codec.AppendUvarint(append(buffer, resultCounterOutcome), result.FailedCondition)
			buffer = result.AppendCounterOutcome(buffer)
		case result.Status == StatusConditionFailed:
			buffer = codec.AppendUvarint(append(buffer, resultConditionFailed), result.FailedCondition)
		default:
			buffer = append(buffer, resultApplied)
		}
	}
	return buffer
}

func readImports(reader *codec.Reader) []RequestRecord {
	records := make([]RequestRecord, readOperationCount(reader))
	for index := range records {
		record := RequestRecord{RequestID: reader.ReadBytes(), Fingerprint: reader.ReadUint64()}
		record.Result = Result{Status: StatusApplied, Version: base.Version(reader.ReadUvarint())}
		var failedCondition uint64
		resultKind := reader.ReadUint8()
		if resultKind != resultApplied {
			failedCondition = reader.ReadUvarint()
			record.Result.Status, record.Result.FailedCondition = StatusConditionFailed, int(failedCondition)
		}
		if resultKind == resultCounterOutcome {
			record.Result.ReadCounterOutcome(reader)
		}
		if size := len(record.RequestID); size == 0 || size > MaxRequestIDSize || failedCondition >= MaxOperationCount {
			reader.Fail()
		}
		records[index] = record
	}
	return records
}
