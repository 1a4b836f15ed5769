package recovery

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/test/sim"
)

// salvageReport is the output of `salvage`.
type salvageReport struct {
	Token  string
	Shards []struct{ Lost []string }
}

// damageValue makes the value of key unreadable on p, and reports whether p stores it.
func damageValue(p *sim.Process, shard base.ShardID, key string) (isStored bool) {
	prefix := binary.BigEndian.AppendUint32([]byte{'d'}, uint32(shard))
	end := append(slices.Clone(prefix), 0xff)
	// A copy without damage is always readable.
	_ = engine.ScanValues(p.Storage.State.CopyIntactState(), prefix, end, func(stored, _ []byte) (bool, error) {
		if bytes.HasSuffix(stored, []byte(key)) {
			p.Storage.State.DamageValue(stored)
			isStored = true
		}
		return true, nil
	})
	p.Storage.State.StartScrub()
	return isStored
}

// damageReplicas damages some of keys on every replica of shard, and returns those that none can read.
func (s *scenario) damageReplicas(shard base.ShardID, keys []string) (unreadable []string) {
	unreadable = slices.Clone(keys)
	common := keys[:s.Random.IntN(2)]
	for _, p := range s.SelectProcesses(func(p *sim.Process) bool { return p.GetGroup(shard) != nil }) {
		damaged := append(slices.Clone(common), sim.DrawItem(s.Cluster, keys))
		for _, key := range damaged {
			if damageValue(p, shard, key) {
				s.recordEvent("DAMAGE %s on %s", key, p)
				unreadable = slices.DeleteFunc(unreadable, func(key string) bool { return !slices.Contains(damaged, key) })
			}
		}
	}
	return unreadable
}

func (s *scenario) recordPossibleDamage() {
	if p := s.promotion; p != nil && !p.isRejoined {
		p.mayBeDamaged = true
	}
}

func (s *scenario) hasDamagedReplica() bool {
	return slices.ContainsFunc(s.GetNodes(), func(p *sim.Process) bool {
		return p.IsRunning() && p.GetNode().CollectMeasurements().Storage.DamagedReplicaCount > 0
	})
}

// salvageShard leaves a shard without an intact replica, and follows the runbook. It must lose exactly the keys that no
// replica can read, and list them.
func (s *scenario) salvageShard() {
	a := sim.DrawItem(s.Cluster, s.accounts)
	keys := slices.Sorted(maps.Keys(a.getState().values))
	if len(keys) < 3 {
		return
	}
	if s.hasBothSites() {
		s.waitForReplicas()
	}
	s.recordPossibleDamage()
	s.RunFor(time.Second) // The followers apply the last writes.
	s.Random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	startedAt, expected, unreadable := s.GetTime(), a.getState().cloneState(), s.damageReplicas(s.computeShard(a), keys[:3])
	s.PollUntil("the detection of the damage", time.Minute, s.hasDamagedReplica)
	s.PollUntil("the end of the salvage", 2*time.Minute, func() bool {
		s.RunFor(2 * time.Second)
		var report salvageReport
		if s.requireSuccess(s.runCommand("salvage"), &report); report.Token == "" {
			return !s.hasDamagedReplica()
		}
		result := s.runWithSignals("salvage", "--confirm-loss", report.Token)
		if !result.isRepetition || !containsAny(result.stderr, "does not match the current losses") { // An earlier run has salvaged the shard.
			s.requireSuccess(result, nil)
		}
		s.counts["salvage"]++
		s.recordConfirmedLoss()
		for _, shard := range report.Shards {
			for _, record := range shard.Lost {
				index := slices.IndexFunc(unreadable, func(key string) bool { return record == fmt.Sprintf("key %q", key) })
				if index < 0 {
					s.Failf("I11: the salvage discards %s, but only %q are unreadable on every replica", record, unreadable)
				}
				expected.loseKey(unreadable[index])
			}
		}
		return false
	})
	a.history = append(a.history, revision{state: expected, startedAt: startedAt, endedAt: s.GetTime()})
	s.checkAccounts("a salvage", startedAt, nil)
	if s.historyStartedAt, s.changedAt = s.GetTime(), s.GetTime(); s.promotion != nil {
		s.promotion.salvagedShards[s.computeShard(a)] = true
	}
}

// failReadsBriefly makes table reads fail on some or all nodes while clients write. That is no damage, so nothing may be lost.
func (s *scenario) failReadsBriefly() {
	s.recordPossibleDamage()
	stopTraffic, failureRate := s.startTraffic(), sim.DrawItem(s.Cluster, []float64{0.4, 1})
	for _, p := range s.GetNodes() {
		if p.IsRunning() && s.DrawChance(failureRate) {
			s.Schedule(s.DrawDuration(0, time.Second), p.FailTableReads(func() { s.counts["failed read"]++ }))
			if s.DrawChance(0.5) {
				p.Storage.State.StartScrub()
			}
		}
	}
	allowedRebuilds := s.AllowsRebuilds
	s.AllowsRebuilds = false
	s.RunFor(s.DrawDuration(time.Second, 3*time.Second))
	stopTraffic()
	var report salvageReport
	s.requireSuccess(s.runCommand("salvage"), &report)
	for _, shard := range report.Shards {
		if len(shard.Lost) > 0 {
			s.Failf("I11: every record is readable, but a salvage would discard %q", shard.Lost)
		}
	}
	s.waitForCalls()
	s.PollUntil("the end of every damage alarm", 2*time.Minute, func() bool { return !s.hasDamagedReplica() })
	s.AllowsRebuilds = allowedRebuilds
	s.checkAccounts("transient read errors", s.GetTime(), nil)
}
