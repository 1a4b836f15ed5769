package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/protocol/raft"
)

// heldAppends has, for each leader that waits for the sync of a configuration entry, its appends in order.
type heldAppends map[*replica][]raft.Message

// holdConfigEntry delays an append that has a configuration entry until the leader's own sync, and reports
// whether it did. Later appends wait behind it.
//
// Other entries leave before the sync. But before version.V3, a restarted replica asks only the voters that its disk
// knows. Because of this delay, a peer that received a later configuration from it holds a witness of that batch.
func (r *replica) holdConfigEntry(message *raft.Message) bool {
	if message.Type != raft.MessageAppend || !r.group.HasPendingConfig() || message.From != r.group.GetID() {
		return false
	}
	p, held := r.partition, r.partition.heldAppends
	p.assertSerial()
	if held[r] == nil {
		if !slices.ContainsFunc(message.Entries, func(entry raft.Entry) bool { return entry.Kind == raft.EntryConfig }) {
			return false
		}
		p.log.CallAfterSync(func() {
			for _, message := range held[r] {
				if p.isServing {
					p.sendShardMessage(r.shard, &message, r.getUrgency(&message))
				}
			}
			delete(held, r)
		})
	}
	clone := *message
	clone.Entries = slices.Clone(message.Entries)
	held[r] = append(held[r], clone)
	return true
}
