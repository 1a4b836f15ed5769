package command

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// importFormat is the first byte of an encoded Command that has only Imports. Such a Command has no Writes, so
// ValidateRequest refuses it from a client.
const importFormat = 2

// RequestRecord is the first result of a request ID, as a backup holds it.
type RequestRecord struct {
	RequestID []byte
	// Fingerprint is the hash of the encoded Command that had RequestID.
	Fingerprint uint64
	// Result has StatusApplied or StatusConditionFailed.
	Result Result
	// Epoch is that of the entry that produced Result. An import does not carry it.
	Epoch base.Epoch
}

// AppendImport appends the encoding of a Command whose Imports are records.
func AppendImport(buffer []byte, records []RequestRecord) []byte {
	buffer = codec.AppendUvarint(append(buffer, importFormat), len(records))
	for _, record := range records {
		buffer = codec.AppendUint64(codec.AppendBytes(buffer, record.RequestID), record.Fingerprint)
		buffer = codec.AppendUvarint(buffer, record.Result.Version)
		hasFailed := record.Result.Status == StatusConditionFailed
		buffer = codec.AppendBool(buffer, hasFailed)
		if hasFailed {
			buffer = codec.AppendUvarint(buffer, record.Result.FailedCondition)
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
		if reader.ReadBool() {
			failedCondition = reader.ReadUvarint()
			record.Result.Status, record.Result.FailedCondition = StatusConditionFailed, int(failedCondition)
		}
		if size := len(record.RequestID); size == 0 || size > MaxRequestIDSize || failedCondition >= MaxOperationCount {
			reader.Fail()
		}
		records[index] = record
	}
	return records
}
