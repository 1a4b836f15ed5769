package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/table"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// runScrub is the job of WorkScrub. It reads every file once, so that damage is repaired before a second replica has
// some too. It only marks a damaged file. A merge then replaces a table, and the cleaner an extent.
func (j *job) runScrub() error {
	d := j.database
	listed := d.buffer.acquireVersion()
	files := listed.listFiles()
	listed.releaseReader()
	buffer := make([]byte, disk.RoundUpToBlock(d.options.getStepCost()))
	for _, file := range files {
		if err := j.scrubFile(file, buffer); err != nil {
			return err
		}
	}
	d.scrubbedAt.Store(int64(d.getConditions().getTimestamp()))
	return nil
}

// scrubFile retains only this file, because a whole version would keep obsolete files for as long as the scrub takes.
func (j *job) scrubFile(file *storedFile, buffer []byte) error {
	current := j.database.buffer.acquireVersion()
	info, scrubbedTable, isListed := current.findFile(file)
	if isListed {
		file.versionCount.Add(1)
		defer file.releaseVersion()
	}
	current.releaseReader()
	if !isListed {
		return nil
	}
	err := j.verifyFile(file, info, buffer)
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if scrubbedTable == nil {
		return nil
	}
	return j.findDamagedBlocks(scrubbedTable)
}

// findFile also returns the table if file is one.
func (v *version) findFile(file *storedFile) (_ fileInfo, _ *keyTable, isListed bool) {
	for t := range v.iterateTables {
		if t.file == file {
			return t.info, t, true
		}
	}
	for index := range v.extents {
		if e := &v.extents[index]; e.file == file {
			return e.info, nil, true
		}
	}
	return fileInfo{}, nil, false
}

func (j *job) verifyFile(file *storedFile, info fileInfo, buffer []byte) error {
	var checksum uint32
	for offset := int64(0); offset < info.size; offset += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), info.size-offset)]
		_, err := file.handle.ReadAt(data, offset)
		if info.fileType != fileLogSegment {
			checksum = table.UpdateChecksum(checksum, data)
		} else if err == nil {
			err = wal.VerifySectors(data)
		}
		if err != nil {
			return file.classifyError(err)
		}
		if err := j.addCost(len(data)); err != nil {
			return err
		}
	}
	if checksum != info.checksum {
		return file.classifyError(fmt.Errorf("%w: checksum=%#x, expected %#x", table.ErrCorrupt, checksum, info.checksum))
	}
	return nil
}

func (j *job) findDamagedBlocks(t *keyTable) error {
	var block table.Block
	for blockIndex := range t.index.GetBlockCount() {
		err := t.classifyBlockError(t.index.GetBoundary(blockIndex), block.LoadBlock(t.file.handle, &t.index, blockIndex))
		if err == nil || errors.Is(err, ErrCorrupt) {
			err = j.addCost(disk.BlockSize)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *database) ListIntactKeys(searched KeyRange) (keys [][]byte, err error) {
	current, kindIndex := d.captureState(false), d.getKindIndex(searched.Start)
	defer current.releaseState()
	var records iterator
	addKeys := func(bounds KeyRange, layers []layer, runs runList) {
		records.openSources(d.buffer, &d.options.Kinds[kindIndex], bounds, layers, runs)
		for records.seekKey(bounds.Start); records.isValid(); records.advanceKey() {
			keys = append(keys, bytes.Clone(records.getKey()))
		}
		err = cmp.Or(err, records.err)
	}
	addKeys(searched, current.layers[:], nil)
	for _, r := range current.version.trees[kindIndex].runs {
		intact := RangeSet{searched}
		for _, t := range r.tables {
			intact = intact.SubtractRanges(t.getDamagedRanges())
		}
		for _, part := range intact {
			addKeys(part, nil, runList{r})
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), err
}

func (d *database) addDamagedKeys(keys [][]byte) {
	d.planMutex.Lock()
	defer d.planMutex.Unlock()
	d.damagedKeys = append(d.damagedKeys, keys...)
}

func (d *database) StartReadGeneration() bool { return d.files.reads.StartGeneration() }

func (d *database) TakeDamage() (damage Damage) {
	if damage.FileCount = int(d.files.damagedCount.Load()); damage.FileCount == 0 {
		return damage
	}
	damage.Ranges = d.listDamagedRanges()
	d.planMutex.Lock()
	defer d.planMutex.Unlock()
	damage.Keys, d.damagedKeys = d.damagedKeys, nil
	damage.RecoveredRanges, d.recoveredRanges = d.recoveredRanges, nil
	return damage
}

func (d *database) listDamagedRanges() (damaged RangeSet) {
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	for _, t := range current.trees {
		ranges, _ := t.runs.listDamagedRanges()
		damaged = damaged.AddRanges(ranges...)
	}
	return damaged
}

func (d *database) RecheckDamagedRanges() RangeSet {
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	var block table.Block
	for t := range current.iterateTables {
		damaged := t.getDamagedRanges()
		for blockIndex := 0; len(damaged) > 0 && blockIndex < t.index.GetBlockCount(); blockIndex++ {
			keys := t.getBlockRange(blockIndex)
			if !damaged.ContainsKey(keys.Start) || t.verifyBlock(&block, blockIndex) != nil {
				continue
			}
			// In this order, a Damage that lacks keys in Ranges is not older than the one with keys in RecoveredRanges.
			d.planMutex.Lock()
			d.recoveredRanges = d.recoveredRanges.AddRanges(keys)
			d.planMutex.Unlock()
			t.removeDamagedRange(keys)
		}
	}
	return d.listDamagedRanges()
}

// verifyBlock decodes every record of one block, in the memory of block.
func (t *keyTable) verifyBlock(block *table.Block, blockIndex int) error {
	err := block.LoadBlock(t.file.handle, &t.index, blockIndex)
	for hasRecord := err == nil; hasRecord; {
		hasRecord, err = block.AdvanceRecord()
	}
	return err
}
