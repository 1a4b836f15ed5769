package base

// maxDiskRunCount bounds a DiskHistory.
const maxDiskRunCount = 256

// DiskRun is one process's use of a data directory.
type DiskRun struct {
	Incarnation IncarnationID
	// StartSequence is the last batch that the process found in the write-ahead log.
	StartSequence LogSequence
}

// DiskHistory lists the latest runs of a data directory, oldest first.
type DiskHistory []DiskRun

// Begin returns the history with a new run. It must be durable before the process sends a frame.
func (h DiskHistory) Begin(incarnation IncarnationID, lastSequence LogSequence) DiskHistory {
	return append(h[max(0, len(h)+1-maxDiskRunCount):], DiskRun{Incarnation: incarnation, StartSequence: lastSequence})
}

// Contradicts reports whether witness proves that the disk, whose log now ends at lastSequence, has lost a
// durable batch.
func (h DiskHistory) Contradicts(witness Witness, lastSequence LogSequence) bool {
	for index := len(h) - 1; index >= 0; index-- {
		if h[index].Incarnation == witness.Incarnation {
			break
		}
		// If no run matches, the witness is consistent only if it predates every listed run.
		lastSequence = h[index].StartSequence
	}
	return witness.Sequence > lastSequence
}
