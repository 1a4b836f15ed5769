package raft

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// ForceConfig appends config as if the leader of term had proposed it, with no majority's consent. It is
// unsafe: entries that committed without this replica are lost. The caller must ensure that the earlier
// configuration can never commit again, and that no other replica is forced with the same term.
//
// commands follow config in the same call of Host.SaveEntries, so a crash keeps all of them or none.
func (g *Group) ForceConfig(term base.Term, config *Config, commands ...[]byte) {
	last := g.log.getLastID()
	if term <= last.Term {
		invariants.Failf("replica=%s: forced term=%d does not exceed lastTerm=%d", g.id, term, last.Term)
	}
	g.becomeFollower(0)
	g.observeTerm(term)
	entry := Entry{Index: last.Index + 1, Term: term, Kind: EntryConfig, Epoch: g.epoch, Data: AppendConfig(nil, config)}
	entries := []Entry{entry}
	for _, data := range commands {
		entry.Index, entry.Kind, entry.Data = entry.Index+1, EntryNormal, data
		entries = append(entries, entry)
	}
	g.mergeEntries(last, entries)
}
