package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// collectedExport is the result of `dr reconcile`.
type collectedExport struct {
	*reconcile.Summary
	// Writes has each one in the format of DescribeExportedWrite.
	Writes map[string]bool
	// ProvenVersions has the version of the last proven write of each key, and lastVersions that of any last write.
	ProvenVersions, lastVersions map[string]base.Version
	// Files has the lines of each shard.
	Files []bytes.Buffer
}

// CheckExport verifies that reconciliation from the disks of the old primary site lists every lost write,
// and no write that was retained.
func (c *Cluster) CheckExport(site base.SiteID, lost []LostWrite) {
	var sources []offline.Source
	for _, p := range c.GetSiteNodes(site) {
		sources = append(sources, p.MakeSource(p.Storage))
	}
	plan := c.ReadPlan()
	for _, p := range c.GetSiteNodes(site.GetOther()) {
		if p.holdsLatestDroppedData(plan) {
			c.Counts["export with a disk that missed the promotion"]++
			sources = append(sources, p.MakeSource(p.Storage))
		}
	}
	export := c.RepeatExport(plan, sources)
	// The only copy of an entry may be a record that damageState has hit. The summary must then name its shard.
	// Such a shard maps to the export of its intact replicas, whose writes are still required.
	partialShards := map[base.ShardID]*collectedExport{}
	for _, failure := range export.Unreadable {
		partial, isPartial := errors.AsType[*reconcile.PartialShardError](failure)
		namesDamagedDisk := func(p *Process) bool {
			return p.IsDamaged && (isPartial && p.hasHeldShard[partial.Shard] || namesStore(failure, p))
		}
		isCorrupt := isPartial && errors.Is(failure, engine.ErrCorrupt)
		hasCorruptRecords := func(p *Process) bool { return isCorrupt && !p.IsDamaged && p.hasDamagedReplica(partial.Shard) }
		switch nodes := c.GetSiteNodes(site); {
		case isPartial && c.mayLackParts(partial):
			c.Counts["export without the history of transactions"]++
			partialShards[partial.Shard] = &collectedExport{}
		case slices.ContainsFunc(nodes, namesDamagedDisk) && !slices.ContainsFunc(nodes, hasCorruptRecords):
		case isCorrupt:
			partialShards[partial.Shard] = c.CollectExport(plan, c.dropDamagedSources(sources, partial.Shard))
		default:
			c.Failf("no fault explains %q; summary: %+v", failure, export.Summary)
		}
	}
	for _, write := range lost {
		if c.mustContainWrite(export, site, write) {
			c.checkLostWriteExported(write, export, partialShards[write.Operation.Shard])
			c.Counts["exported write"]++
		}
	}
	c.checkRetainedWritesOmitted(export, lost)
	c.Counts["export from a compacted log"] += len(export.MergedShards)
	if len(lost) > 0 && len(export.Unreadable) == 0 {
		c.checkExportWithoutEngine(plan, site, sources, lost)
	}
}

func namesStore(failure error, p *Process) bool {
	return strings.HasPrefix(failure.Error(), fmt.Sprintf("store %s: ", p))
}

// mustContainWrite is false if no disk shows what lost wrote, and export names its shard. It is also false after the rollback
// of every disk of site that had its entry, which leaves no witness.
func (c *Cluster) mustContainWrite(export *collectedExport, site base.SiteID, lost LostWrite) bool {
	wasRolledBack := func(p *Process) bool {
		return p.Store != nil && slices.ContainsFunc(p.Store.LostImages, func(image *DiskImage) bool { return c.holdsLostWrite(image, lost) })
	}
	isHolder := func(p *Process) bool {
		return p.InspectDisk().Identity.Generation == lost.Acknowledgment.Generation && c.holdsLostWrite(p.InspectDisk(), lost)
	}
	if c.isExportRequired(site, lost) {
		return true
	}
	nodes := c.GetSiteNodes(site)
	return !export.namesIncompleteShard(lost.Operation.Shard) && (!slices.ContainsFunc(nodes, wasRolledBack) || slices.ContainsFunc(nodes, isHolder))
}

func (c *Cluster) holdsLostWrite(image *DiskImage, lost LostWrite) bool {
	return slices.ContainsFunc(c.appendedAttempts, func(a *Attempt) bool {
		return a.Operation == lost.Operation && base.ComputeVersion(a.Entry.Term, a.Entry.Index) == lost.Acknowledgment.Result.Version &&
			image.HoldsEntry(lost.Operation.Shard, a.Entry)
	})
}

// namesIncompleteShard reports whether the operator learns that writes of shard may be missing.
func (e *collectedExport) namesIncompleteShard(shard base.ShardID) bool {
	return slices.Contains(e.UncoveredShards, shard) || slices.ContainsFunc(e.Unreadable, func(failure error) bool {
		partial, isPartial := errors.AsType[*reconcile.PartialShardError](failure)
		return isPartial && partial.Shard == shard
	})
}

// isExportRequired is false only if a replica of the shard was on a damaged disk of site, and no intact replica with
// data holds the entry of lost. No disk then shows what it wrote, and the export must name its shard instead.
func (c *Cluster) isExportRequired(site base.SiteID, lost LostWrite) bool {
	shard, nodes := lost.Operation.Shard, c.GetSiteNodes(site)
	if !slices.ContainsFunc(nodes, func(p *Process) bool { return p.IsDamaged && p.hasHeldShard[shard] }) {
		return true
	}
	isRequired := slices.ContainsFunc(nodes, func(p *Process) bool {
		image := p.InspectDisk()
		if p.IsDamaged || image.Identity.Generation != lost.Acknowledgment.Generation {
			return false
		}
		group := image.RecoverGroup(shard)
		return group != nil && !group.IsLogOnly() && c.holdsLostWrite(image, lost)
	})
	c.Counts[fmt.Sprintf("lost write beside a damaged disk: required=%t", isRequired)]++
	return isRequired
}

// checkExportWithoutEngine repeats a complete export with a copy of one store of site whose applied state does not open.
// The summary must name that store, and each shard that then lacks a lost write (I14).
func (c *Cluster) checkExportWithoutEngine(plan *failoverpb.Plan, site base.SiteID, sources []offline.Source, lost []LostWrite) {
	index := len(lost) % len(c.GetSiteNodes(site)) // The sources of site come first.
	victim := c.GetSiteNodes(site)[index]
	if victim.IsDamaged || uint32(victim.InspectDisk().Identity.Generation)+1 != plan.Membership.Generation {
		return
	}
	damaged := victim.Storage.State.Clone()
	damaged.DamageValue([]byte{'m'}) // The record that package kv reads first.
	sources = slices.Clone(sources)
	sources[index] = victim.MakeSource(MakeStorage(damaged))
	export := c.CollectExport(plan, sources)
	if !slices.ContainsFunc(export.Unreadable, func(failure error) bool { return namesStore(failure, victim) }) {
		c.Failf("I14: the export does not name the unreadable store of %s; summary: %+v", victim, export.Summary)
	}
	withoutVictim := c.CollectExport(plan, slices.Delete(sources, index, index+1))
	partialShards := map[base.ShardID]*collectedExport{}
	for _, failure := range export.Unreadable {
		if partial, isPartial := errors.AsType[*reconcile.PartialShardError](failure); isPartial {
			partialShards[partial.Shard] = withoutVictim
		}
	}
	for _, shard := range export.UncoveredShards {
		partialShards[shard] = withoutVictim
	}
	for _, write := range lost {
		if c.mustContainWrite(export, site, write) {
			c.checkLostWriteExported(write, export, partialShards[write.Operation.Shard])
		}
	}
	c.checkRetainedWritesOmitted(export, lost)
	c.Counts[fmt.Sprintf("export without an engine: complete=%t", len(partialShards) == 0)]++
}

func (c *Cluster) checkRetainedWritesOmitted(export *collectedExport, lost []LostWrite) {
	for _, operation := range c.Operations {
		isLost := slices.ContainsFunc(lost, func(write LostWrite) bool { return write.Operation == operation })
		isExact := !slices.Contains(export.MergedShards, operation.Shard) && !slices.Contains(export.UnavailableShards, operation.Shard)
		if !operation.IsWrite() || operation.Response == nil || isLost || !isExact { // An unavailable shard has retained nothing.
			continue
		}
		result := operation.Response.Result
		for _, write := range ListEffectiveWrites(operation.Command, result) {
			if text := DescribeExportedWrite(&write, result.Version); result.Status == command.StatusApplied && export.Writes[text] {
				c.Failf("the export has the retained write %q; summary: %+v", text, export.Summary)
			}
		}
	}
}

// holdsLatestDroppedData reports whether p has missed the promotion of its site, and has an entry that the old primary
// site has only on a log-only replica. No other disk then has the keys that decide what this entry wrote.
func (p *Process) holdsLatestDroppedData(plan *failoverpb.Plan) bool {
	image := p.InspectDisk()
	if uint32(image.Identity.Generation)+1 != plan.Membership.Generation || slices.Contains(plan.Stores, uint32(image.Identity.Store)) {
		return false
	}
	for shard := range base.ShardID(plan.GetShardCount()) {
		var lastWithData, last raft.EntryID
		for _, other := range p.Cluster.GetSiteNodes(p.Spec.Site.GetOther()) {
			group := other.InspectDisk().RecoverGroup(shard)
			if group != nil && last.IsBehind(group.GetLastID()) {
				last = group.GetLastID()
			}
			if group != nil && !group.IsLogOnly() && lastWithData.IsBehind(group.GetLastID()) {
				lastWithData = group.GetLastID()
			}
		}
		if group := image.RecoverGroup(shard); group != nil && lastWithData.IsBehind(last) && lastWithData.IsBehind(group.GetLastID()) {
			return true
		}
	}
	return false
}

// checkLostWriteExported requires only what intact has too, unless that is nil.
func (c *Cluster) checkLostWriteExported(lost LostWrite, export, intact *collectedExport) {
	result, isMerged := lost.Acknowledgment.Result, slices.Contains(export.MergedShards, lost.Operation.Shard)
	writes, versions := ListEffectiveWrites(lost.Operation.Command, result), export.ProvenVersions
	if slices.Contains(export.UnavailableShards, lost.Operation.Shard) { // Its export starts with all keys, and is unproven.
		isMerged, versions = true, export.lastVersions
	}
	for index, write := range writes {
		text := DescribeExportedWrite(&write, result.Version)
		switch {
		case result.Status != command.StatusApplied || export.Writes[text] || intact != nil && !intact.Writes[text]:
		case isMerged && versions[string(write.Key)] > result.Version:
		case isMerged && command.FindLastWrite(writes[index+1:], write.Key) != nil: // That write is required instead.
		case isMerged && c.hasAppendedDelete(lost.Acknowledgment, write.Key): // A key that neither site has needs no line.
		default:
			c.Failf("the export lacks %q; summary: %+v", text, export.Summary)
		}
	}
}

// hasAppendedDelete reports whether an entry of the generation of response deletes key, at its version or later.
func (c *Cluster) hasAppendedDelete(response *command.Response, key []byte) bool {
	deletesKey := func(write command.Write) bool { return write.Delete && bytes.Equal(write.Key, key) }
	return slices.ContainsFunc(c.appendedAttempts, func(a *Attempt) bool {
		return a.generation == response.Generation && base.ComputeVersion(a.Entry.Term, a.Entry.Index) >= response.Result.Version &&
			a.Operation.IsWrite() && slices.ContainsFunc(a.Operation.Command.Writes, deletesKey)
	})
}

func DescribeExportedWrite(write *command.Write, version base.Version) string {
	return fmt.Sprintf("%s=%s delete=%t version=%d", write.Key, bytes.TrimSpace(write.Value), write.Delete, version)
}

func (c *Cluster) CollectExport(plan *failoverpb.Plan, sources []offline.Source) *collectedExport {
	export := &collectedExport{
		Writes: map[string]bool{}, ProvenVersions: map[string]base.Version{}, lastVersions: map[string]base.Version{},
		Files: make([]bytes.Buffer, plan.GetShardCount()),
	}
	writers := map[base.ShardID]*exportfile.Writer{}
	summary, err := reconcile.ExportWrites(plan, sources, c.NewReapplier(plan), func(write *reconcile.Write) error {
		if !write.IsCondition {
			if export.Writes[DescribeExportedWrite(&write.Write, write.Version)] = true; !write.IsUnproven {
				export.ProvenVersions[string(write.Key)] = write.Version
			}
			export.lastVersions[string(write.Key)] = write.Version
		}
		if writers[write.Shard] == nil {
			writers[write.Shard] = exportfile.NewWriter(&export.Files[write.Shard], exportfile.MakeOrigin(plan))
		}
		return writers[write.Shard].WriteDropped(write)
	})
	for _, shard := range slices.Sorted(maps.Keys(writers)) {
		err = cmp.Or(err, writers[shard].Flush())
	}
	if export.Summary = summary; err != nil {
		c.Failf("export the lost writes: %v", err)
	}
	for _, shard := range summary.UnavailableShards { // checkLostWriteExported requires less of them.
		if !FindAffectedShard(plan.GetReport().GetShards(), shard).GetUnavailable() {
			c.Failf("the export names shard=%d as unavailable, unlike the report {%v}", shard, plan.GetReport())
		}
	}
	return export
}

// RepeatExport follows the advice of reconcile.ErrApplyFirst. Each source can cause one gap, and so one repetition.
func (c *Cluster) RepeatExport(plan *failoverpb.Plan, sources []offline.Source) (export *collectedExport) {
	for range len(sources) + 1 {
		export = c.CollectExport(plan, sources)
		if !errors.Is(errors.Join(export.Unreadable...), reconcile.ErrApplyFirst) {
			return export
		}
		for _, failure := range export.Unreadable {
			if partial, _ := errors.AsType[*reconcile.PartialShardError](failure); errors.Is(failure, reconcile.ErrApplyFirst) {
				c.applyShardExport(plan, partial.Shard, export.Files[partial.Shard].Bytes())
			}
		}
		c.Counts["export after an apply"]++
	}
	c.Failf("liveness: no apply completes the export: %+v", export.Summary)
	return nil
}

// applyShardExport does what `dr reconcile apply` does with the removed and the dropped writes of shard.
func (c *Cluster) applyShardExport(plan *failoverpb.Plan, shard base.ShardID, dropped []byte) {
	var removed bytes.Buffer
	var err error
	writer, index := exportfile.NewWriter(&removed, exportfile.MakeOrigin(plan)), exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
	for _, transaction := range c.removalExports[plan.Report.Removal.GetExportPath()] {
		if transaction.Shard == shard {
			err = cmp.Or(err, writer.WriteRemoval(shard, &transaction.Reapplication))
		}
	}
	err = cmp.Or(err, writer.Flush())
	if err = cmp.Or(err, index.AddFile("removed", bytes.NewReader(removed.Bytes())), index.AddFile("dropped", bytes.NewReader(dropped))); err == nil {
		_, err = reconcile.ApplyTransactions(c.NewCoordinator(nil), plan, index.IterateTransactions, reconcile.ApplyOptions{WaitForRetry: c.WaitForLeaders})
	}
	if err != nil {
		c.Failf("apply the export of shard=%d: %v", shard, err)
	}
}

// checkPartialShard fails unless a fault has destroyed a disk that had a replica of the shard, or has damaged a record.
func (c *Cluster) checkPartialShard(partial *reconcile.PartialShardError) {
	if errors.Is(partial, engine.ErrCorrupt) && c.hasDamagedRecord(partial.Shard) {
		return
	}
	if c.mayLackParts(partial) {
		return
	}
	if !slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return p.IsDamaged && p.lastEntries[partial.Shard].Index != 0 }) {
		c.Failf("I11: every disk of the shard is intact, but %v", partial)
	}
}

// mayLackParts reports whether a fault explains that the old site lacks the history of its dropped transactions across tags: it has
// destroyed that history, or the promoted site has continued from no log, or one that is older than history_retention.
func (c *Cluster) mayLackParts(partial *reconcile.PartialShardError) bool {
	if !errors.Is(partial, reconcile.ErrPartsMerged) {
		return false
	}
	shard := partial.Shard
	affected := FindAffectedShard(c.ReadPlan().Report.Shards, shard)
	hasLostLog := slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return p.IsDamaged && p.hasHeldShard[shard] }) ||
		len(affected.GetMissingMembers()) > 0 || affected.GetUnavailable()
	return hasLostLog || c.mayLackHistory(0, shard) || c.mayLackHistory(1, shard)
}

// hasDamagedRecord also finds a record of shard that a flipped bit has made unreadable.
func (c *Cluster) hasDamagedRecord(shard base.ShardID) bool {
	return c.wasShardDamaged(shard) || slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return p.HasUnreadableRecords(shard, "acdnru") })
}

// dropDamagedSources returns the sources without unreadable or discarded records of shard, and fails if that is all.
func (c *Cluster) dropDamagedSources(sources []offline.Source, shard base.ShardID) []offline.Source {
	intact := slices.DeleteFunc(slices.Clone(sources), func(source offline.Source) bool {
		nodes := c.GetNodes()
		p := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p.String() == source.Name })]
		return p.hasDamagedReplica(shard)
	})
	if len(intact) == len(sources) {
		c.Failf("the export names shard=%d as unreadable, but no replica of it is damaged", shard)
	}
	c.Counts["partial export"]++
	return intact
}

// hasDamagedReplica reports whether p has unreadable or discarded records of shard.
func (p *Process) hasDamagedReplica(shard base.ShardID) bool {
	store, err := kv.Open(p.Storage.State.CopyIntactState(), kv.Options{})
	if err != nil {
		p.Cluster.Failf("open the intact copy of %s: %v", p, err)
	}
	state, _ := store.GetShardState(shard)
	return state.Fault == kv.FaultDiscarded || p.HasUnreadableRecords(shard, "acdnru")
}
