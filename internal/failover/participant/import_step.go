package participant

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// ShardInstaller stages the image of one ImportedShard.
type ShardInstaller interface {
	// WriteChunk calls done when the chunk is staged or, if isLast is set, when the replica is durable.
	WriteChunk(data []byte, isLast bool, done func(error))
}

func (p *Participant) importChunk(state *failoverpb.NodeState, chunk *failoverpb.ImportChunk, done func(error)) {
	logs, err := lineage.DecodeLogs(chunk.GetLog(), int(state.Membership.GetTopology().GetShardCount()))
	if err == nil && len(logs) != 1 {
		err = fmt.Errorf("the chunk has log count=%d, expected 1", len(logs))
	}
	if err := errors.Join(err, failoverpb.CheckServing(state)); err != nil {
		done(err)
		return
	}
	log := &logs[0]
	if chunk.First {
		term, err := lineage.ComputeImportTerm(log, base.Generation(state.Generation), chunk.MinRecoveryNumber)
		if err := errors.Join(err, checkForcedEpoch(chunk.MinEpoch)); err != nil {
			done(err)
			return
		}
		meta := log.ComputeLatest()
		p.installers[log.Shard] = p.host.BeginImport(lineage.ImportedShard{
			Shard: log.Shard, Log: log, Meta: meta, Term: term, MinSerial: meta.Config.NextSerial + 2*lineage.SerialGap,
			MinEpoch: base.Epoch(chunk.MinEpoch), Learner: base.ReplicaID(chunk.Learner), SecondVoter: base.ReplicaID(chunk.SecondVoter),
			HasOccupiedHost: chunk.HasOccupiedHost,
		})
	}
	installer := p.installers[log.Shard]
	if installer == nil {
		done(fmt.Errorf("shard=%d: no import has been started", log.Shard))
		return
	}
	if chunk.Last {
		delete(p.installers, log.Shard)
	}
	installer.WriteChunk(chunk.Data, chunk.Last, done)
}
