package raft

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// ForceConfig appends config as if the leader of term had proposed it, with no majority's consent. It is
// unsafe: entries that committed without this replica are lost. The caller must ensure that the earlier
// configuration can never commit again, and that no other replica is forced with the same term.
//
// annotation, unless it is empty, is part of the entry of config, so no replica receives that entry without it.
// commands follow config in the same call of Host.SaveEntries, so a crash keeps all of them or none.
func (g *Group) ForceConfig(term base.Term, config *Config, annotation []byte, commands ...[]byte) {
	last := g.log.getLastID()
	if term <= last.Term {
		invariants.Failf("replica=%s: forced term=%d does not exceed lastTerm=%d", g.id, term, last.Term)
	}
	g.becomeFollower(0)
	g.observeTerm(term)
	g.logOnlyRetain = 0 // It omits the learners, which config may make voters.
	entry := Entry{Index: last.Index + 1, Term: term, Kind: EntryConfig, Epoch: g.epoch, Data: AppendConfig(nil, config)}
	if len(annotation) > 0 {
		entry.Data = codec.AppendBytes(entry.Data, annotation)
	}
	entries := []Entry{entry}
	for _, data := range commands {
		entry.Index, entry.Kind, entry.Data = entry.Index+1, EntryNormal, data
		entries = append(entries, entry)
	}
	g.mergeEntries(last, entries)
}

// DecodeAnnotation returns the annotation of Group.ForceConfig, or nil for any other valid entry.
func (e *Entry) DecodeAnnotation() []byte {
	reader := codec.MakeReader(e.Data)
	if e.Kind != EntryConfig || ReadConfig(&reader) == nil || reader.GetRemaining() == 0 {
		return nil
	}
	return reader.ReadBytes()
}
