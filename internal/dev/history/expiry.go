package history

import "time"

// GetTTL returns zero for a permanent key.
func (d *Dataset) GetTTL(key KeyID) time.Duration {
	if key.GetClass() != ClassRecord {
		return 0
	}
	return d.RecordTTL
}

// appendExpiry adds the expiry of a key that is created only once, as a delete with an unknown outcome. That is sent ttl
// after the call of the last acknowledged put, or else of the first put. It is omitted if every operation returned earlier.
func appendExpiry(records []Record, ttl time.Duration) []Record {
	if ttl == 0 {
		return records
	}
	firstCall, lastAcknowledgedCall, lastReturn := unbounded, time.Duration(0), time.Duration(0)
	for index := range records {
		record := &records[index]
		if lastReturn = max(lastReturn, record.Return); record.Kind != KindPut {
			continue
		}
		if firstCall = min(firstCall, record.Call); record.Outcome == OutcomeOK {
			lastAcknowledgedCall = max(lastAcknowledgedCall, record.Call)
		}
	}
	if start := max(firstCall, lastAcknowledgedCall); lastReturn-ttl >= start {
		return append(records, Record{Key: records[0].Key, Kind: KindDelete, Outcome: OutcomeUnknown, Call: start + ttl})
	}
	return records
}
