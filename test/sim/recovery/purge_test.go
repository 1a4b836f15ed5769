package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/test/sim"
)

const clusterFilePath = "cluster.toml"

// storeModel is what decides the outcome of `node purge`. The log directory identifies a store.
type storeModel struct {
	// mayBeKept has the stores from before a confirmed loss, and those that were replaced before a promotion.
	mayBeKept map[*disk.Memory]bool
	// isFenced has the stores that were current when a promotion fenced their site.
	isFenced map[*disk.Memory]bool
	// unknownStores has the stores that joined a fenced site without the knowledge of any node that took part in the promotion.
	// A purge must keep them.
	unknownStores []*disk.Memory
	// lossStateID is that of the last confirmed loss.
	lossStateID base.StateID
	// onlyCopies has the acknowledged transactions that `dr recover` took back.
	onlyCopies []storedExecution
	// unacceptedPromotions are those since the last `dr accept-loss`, which also empties onlyCopies.
	unacceptedPromotions []*promotion
}

type storedExecution struct {
	*execution
	stores []*disk.Memory
}

func (m *storeModel) recordOnlyCopies(e *execution, holders []*sim.Process) {
	stored := storedExecution{execution: e}
	for _, p := range holders {
		stored.stores = append(stored.stores, p.Storage.Log)
	}
	m.onlyCopies = append(m.onlyCopies, stored)
}

// recordConfirmedLoss lets a purge keep every existing store.
func (s *scenario) recordConfirmedLoss() {
	s.lossStateID = s.GetStateID()
	s.recordOutdatedStores()
}

// recordOutdatedStores lets a purge keep the stores that are already quarantined, or have seen no state since a confirmed loss.
func (s *scenario) recordOutdatedStores() {
	for _, p := range s.GetNodes() {
		if p.InspectDisk().Identity.StateID <= s.lossStateID {
			s.mayBeKept[p.Storage.Log] = true
		}
		for _, storage := range p.Quarantined {
			s.mayBeKept[storage.Log] = s.mayBeKept[storage.Log] || !s.isFenced[storage.Log] || s.lossStateID != 0
		}
	}
}

// listKnownStores returns, for each running node of site, the stores in its topology.
func (s *scenario) listKnownStores(site base.SiteID) map[*sim.Process][]base.StoreID {
	knownStores := map[*sim.Process][]base.StoreID{}
	for _, p := range s.listRunningNodes(site) {
		if p.GetNode().GetTopology() == nil { // The node has just restarted.
			continue
		}
		for _, node := range p.GetNode().GetTopology().Nodes {
			knownStores[p] = append(knownStores[p], node.GetStore())
		}
	}
	return knownStores
}

// recordUnknownStores takes the result of listKnownStores for the promoted site, from before the fence.
func (s *scenario) recordUnknownStores(p *promotion, knownStores map[*sim.Process][]base.StoreID) {
	delete(knownStores, p.missingNode)
	known := slices.Concat(slices.Collect(maps.Values(knownStores))...)
	for _, fenced := range s.GetSiteNodes(p.fencedSite) {
		store := fenced.InspectDisk().Identity.Store
		if s.isFenced[fenced.Storage.Log] = true; store == 0 { // The disk is empty, and will hold a store of the next generation.
			continue
		}
		if p.fencedStores = append(p.fencedStores, fenced.Storage.Log); !slices.Contains(known, store) {
			s.unknownStores = append(s.unknownStores, fenced.Storage.Log)
			s.Logf("store=%s is unknown to the promoted site", store)
		}
	}
}

func hasQuarantinedStore(p *sim.Process) bool { return len(p.Quarantined) > 0 }

// purgeStores runs `node purge` on each node. It must keep a copy of each acknowledged write, and may keep a store only for a
// documented cause.
func (s *scenario) purgeStores() {
	s.waitForReplicas()
	s.RunFor(10 * time.Second) // A node keeps a store open for that long after its rejoin.
	s.waitForMoves()
	if s.DrawChance(0.3) {
		s.acceptLoss()
	}
	for _, p := range s.GetNodes() {
		if hasQuarantinedStore(p) {
			s.purgeNode(p)
		}
	}
	s.checkAccounts("a purge", s.GetTime(), nil)
}

func (s *scenario) purgeNode(p *sim.Process) {
	const dataDirectory = "data"
	var paths []string
	err := cmp.Or(os.RemoveAll(dataDirectory), s.writeClusterFile(dataDirectory))
	for index, storage := range p.Quarantined {
		paths = append(paths, datadir.MakeQuarantinePath(filepath.Join(dataDirectory, p.String()), sim.StartTime.Add(time.Duration(index)*time.Second)))
		err = cmp.Or(err, copyLog(storage.Log, filepath.Join(paths[index], datadir.LogDirectory)),
			copyLog(storage.State.Tables, filepath.Join(paths[index], datadir.StateDirectory)))
	}
	if err != nil {
		s.Failf("write the data directory of %s: %v", p, err)
	}
	result := s.runWithSignals("node", "purge", p.String(), "--config="+clusterFilePath)
	var kept []sim.Storage
	for index, storage := range p.Quarantined {
		isUnknown := slices.Contains(s.unknownStores, storage.Log)
		if _, err := os.Stat(paths[index]); err != nil {
			if isUnknown {
				s.Failf("a purge has deleted %s, whose store the promoted site did not know: %s", paths[index], result)
			}
			s.deleteStore(storage.Log)
			continue
		}
		if kept = append(kept, storage); isUnknown {
			s.counts["unknown store kept by a purge"]++
		} else if !s.mayBeKept[storage.Log] && !slices.ContainsFunc(s.unacceptedPromotions, (*promotion).mayBeOpen) {
			s.Failf("unpredicted refusal to delete %s: %s", paths[index], result)
		}
		s.counts["store kept by a purge"]++
	}
	if p.Quarantined = kept; (result.exitCode == 0) != (len(kept) == 0) {
		s.Failf("the exit code contradicts the %d kept stores: %s", len(kept), result)
	}
}

func (s *scenario) deleteStore(log *disk.Memory) {
	s.counts["store deleted by a purge"]++
	for _, p := range s.unacceptedPromotions {
		if e := p.findMissingExecution(); e != nil && slices.Contains(p.fencedStores, log) {
			s.Failf("I11: a purge has deleted a store of the fenced site while %s is missing", e)
		}
	}
	for index := range s.onlyCopies {
		e := &s.onlyCopies[index]
		if e.stores = slices.DeleteFunc(e.stores, func(other *disk.Memory) bool { return other == log }); len(e.stores) == 0 {
			s.Failf("I11: a purge has deleted the last copy of %s", e.execution)
		}
	}
}

func (s *scenario) writeClusterFile(dataDirectory string) error {
	text := fmt.Sprintf("name = %q\nsites = [%q, %q]\nprimary_site = %[2]q\nshard_count = %[4]d\n[security]\nallow_plaintext = true\n[storage]\ndata_directory = %q\n",
		sim.ClusterName, sim.SiteNames[0], sim.SiteNames[1], s.Options.ShardCount, dataDirectory)
	for _, p := range s.Processes {
		table := "node"
		if slices.Contains(s.GetControllers(), p) {
			table = "controller"
		}
		text += fmt.Sprintf("[[%s]]\nid = %d\nname = %q\nrack = %[3]q\nsite = %q\nhost = \"127.0.0.%[2]d\"\n", table, p.Spec.ID, p, sim.SiteNames[p.Spec.Site])
	}
	return os.WriteFile(clusterFilePath, []byte(text), 0o600)
}

func copyLog(log *disk.Memory, directory string) error {
	names, err := log.ListFiles()
	err = cmp.Or(err, os.MkdirAll(directory, 0o700))
	for _, name := range names {
		content, readErr := disk.ReadFile(log, name)
		err = cmp.Or(err, readErr, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return err
}
