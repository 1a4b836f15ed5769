package partition

import (
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// A third voter whose log may not connect to the secondary's must copy the data, or a forced recovery cannot use its entries.
// A restart forgets which entries the other members hold, so the log has a bit for each shard with such a gap. The bit is
// durable before the gap is. The first image of each new log-only replica sets or clears it.

// logGapChunkLength is the number of shards that share one record.
const logGapChunkLength = 256

// locateLogGapBit returns the key of the replica's record, and its index in that epoch.Bitmap.
func (r *replica) locateLogGapBit() (key string, index int) {
	return "log-gaps/" + strconv.Itoa(int(r.shard/logGapChunkLength)), int(r.shard % logGapChunkLength)
}

// saveLogGap says whether some member may lack an entry that precedes the log of the log-only replica.
func (r *replica) saveLogGap(hasGap bool) {
	if hasGap {
		r.group.MarkOutageEntriesMissing()
	}
	key, index := r.locateLogGapBit()
	bits := epoch.Bitmap(r.partition.log.GetLatestRecord(key))
	if bits.Contains(index) == r.group.IsMissingOutageEntries() {
		return
	}
	bits = slices.Clone(bits)
	if hasGap {
		bits.Add(index)
	} else {
		bits.Remove(index)
	}
	r.partition.log.SaveRecord(key, bits, nil)
}

// recoverLogGap follows a restart. isAheadOfLog is set if the applied state can have an image whose bit the crash discarded.
func (r *replica) recoverLogGap(isAheadOfLog bool) {
	if !r.group.IsLogOnly() {
		return
	}
	if key, index := r.locateLogGapBit(); isAheadOfLog || epoch.Bitmap(r.partition.log.LoadRecord(key)).Contains(index) {
		r.saveLogGap(true)
	}
}
