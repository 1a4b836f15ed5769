package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/table"
)

// cleaning copies the live bodies of groups of adjacent extents into one indexed value file for each group.
//
// It keeps no account of dead values, which an error could falsify. Instead it scans the runs that refer to the
// extents, with all newer ones, and copies what a visible record refers to. It ignores the write buffer: a crash would
// undo its deletions, and by invariant 2 it reaches no other body.
type cleaning struct {
	*job
	version *version
	// skippedKeys are those of the cleanExclusion under which outputs were planned.
	skippedKeys map[*run]RangeSet
	// outputs have the address ranges of the groups. writers is parallel to them.
	outputs extentList
	writers []valueFileWriter
	reader  valueReader
	// bodies are those of the current shard, in key order.
	bodies []liveBody
	// unreadable has the addresses of the live bodies that could not be read.
	unreadable map[address]bool
}

type valueFileWriter struct {
	file      *fileWriter
	locations table.Builder
}

type liveBody struct {
	reference
	// order is the index of the body in cleaning.bodies before they were sorted. offset is that in the output.
	order, offset uint32
	// container is nil unless the body is a part of that one.
	container *liveBody
}

// runCleaning is the job of WorkClean.
func (j *job) runCleaning() error {
	current := j.database.buffer.acquireVersion()
	defer current.releaseReader()
	planner := planner{options: &j.database.options, version: current, conditions: j.database.getConditions()}
	plan := planner.planCleaning()
	c := cleaning{job: j, version: current, outputs: plan.groups, unreadable: map[address]bool{}}
	if len(c.outputs) == 0 {
		return nil
	}
	c.skippedKeys = planner.exclusion.skippedKeys
	copyGroups := c.copyValueFiles
	if plan.hasLogSegments {
		copyGroups = c.copyLogSegments
	}
	if err := copyGroups(); err != nil {
		return err
	}
	if len(c.unreadable) > 0 {
		return c.reportUnreadableBodies()
	}
	for index := range c.outputs {
		if err := c.writers[index].finishExtent(&c.outputs[index]); err != nil {
			return err
		}
	}
	return j.commitEdit(false, func(next *version) {
		for _, output := range c.outputs {
			next.replaceExtents(output)
		}
	})
}

// createWriters starts the file of each output.
func (c *cleaning) createWriters() error {
	for range c.outputs {
		file, err := c.createFile(fileValues)
		if err != nil {
			return err
		}
		c.writers = append(c.writers, valueFileWriter{file, table.MakeBuilder(file)})
	}
	return nil
}

func (c *cleaning) addBody(body reference) {
	c.bodies = append(c.bodies, liveBody{reference: body, order: uint32(len(c.bodies))})
}

// copyValueFiles copies during the scan, because the files have its order.
func (c *cleaning) copyValueFiles() error {
	if err := c.createWriters(); err != nil {
		return err
	}
	return c.scanLiveBodies(func(_ []byte, body reference) { c.addBody(body) }, c.copyBodies)
}

// scanLiveBodies visits the visible records that refer to the cleaned extents, one shard at a time.
func (c *cleaning) scanLiveBodies(visit func(key []byte, body reference), finishShard func(base.ShardID) error) error {
	iterators := c.openIterators()
	for {
		var shards []base.ShardID
		for _, records := range iterators {
			if records.err != nil {
				return records.err
			}
			if records.isValid() {
				shards = append(shards, getShard(records.getKey()))
			}
		}
		if len(shards) == 0 {
			return nil
		}
		shard := slices.Min(shards)
		for _, records := range iterators {
			if err := c.scanShard(records, shard, visit); err != nil {
				return err
			}
		}
		if err := finishShard(shard); err != nil {
			return err
		}
	}
}

func (c *cleaning) scanShard(records *iterator, shard base.ShardID, visit func(key []byte, body reference)) error {
	for ; records.isValid() && getShard(records.getKey()) == shard; records.advanceKey() {
		bodyCount := 0
		for body := range records.getRecord().iterateReferences {
			if bodyCount++; c.outputs.findExtent(body.address) >= 0 {
				visit(records.getKey(), body)
			}
		}
		if err := c.addCost(recordCost * max(bodyCount, 1)); err != nil {
			return err
		}
	}
	return nil
}

// openIterators omits the runs that are older than every run that refers to a cleaned extent. For recent log segments
// that is most of the index.
func (c *cleaning) openIterators() (iterators []*iterator) {
	refersToOutput := func(t *keyTable) bool {
		return slices.ContainsFunc(t.references, func(total referenceTotal) bool { return c.outputs.findExtent(total.start) >= 0 })
	}
	for kindIndex, t := range c.version.trees {
		runs := t.runs
		for len(runs) > 0 && !slices.ContainsFunc(runs[len(runs)-1].tables, refersToOutput) {
			runs = runs[:len(runs)-1]
		}
		if kind := &c.database.options.Kinds[kindIndex]; len(runs) > 0 {
			records := &iterator{}
			records.openSources(nil, kind, kind.getRange(), nil, runs)
			for index, r := range runs {
				records.sources[index].hidden = records.sources[index].hidden.AddRanges(c.skippedKeys[r]...)
			}
			records.seekKey(kind.getRange().Start)
			iterators = append(iterators, records)
		}
	}
	return iterators
}

// copyBodies writes c.bodies, and then their locations. It writes a byte once, however many records refer to it.
func (c *cleaning) copyBodies(shard base.ShardID) error {
	slices.SortFunc(c.bodies, func(a, b liveBody) int {
		return cmp.Or(cmp.Compare(a.address, b.address), cmp.Compare(b.size, a.size), cmp.Compare(a.order, b.order))
	})
	inKeyOrder := make([]*liveBody, len(c.bodies))
	bodies := slices.CompactFunc(c.bodies, func(a, b liveBody) bool { return a.address == b.address })
	var outer *liveBody
	var parts []*liveBody
	for index := range bodies {
		if body := &bodies[index]; outer != nil && body.address+address(body.size) <= outer.address+address(outer.size) {
			body.container, parts = outer, append(parts, body)
		} else {
			outer, inKeyOrder[body.order] = body, body
		}
	}
	for _, body := range slices.Concat(inKeyOrder, parts) {
		if body == nil {
			continue
		}
		if outer := body.container; outer != nil && !c.unreadable[outer.address] {
			body.offset = outer.offset + uint32(body.address-outer.address)
			c.outputs[c.outputs.findExtent(body.address)].valueSize += int64(body.size)
		} else if err := c.copyBody(shard, body); err != nil {
			return err
		}
	}
	var key, offset []byte
	for _, body := range bodies {
		key, offset = appendLocationKey(key[:0], shard, body.address), codec.AppendUvarint(offset[:0], body.offset)
		c.writers[c.outputs.findExtent(body.address)].locations.AddRecord(key, offset)
	}
	c.bodies = c.bodies[:0]
	return nil
}

func (c *cleaning) copyBody(shard base.ShardID, body *liveBody) error {
	c.reader.logPrefetchSize, c.reader.filePrefetchSize, c.reader.file.loadedSize = bulkPrefetchSize, bulkPrefetchSize, 0
	data, err := c.reader.readBody(c.version.extents, shard, body.reference)
	switch {
	case errors.Is(err, ErrCorrupt):
		c.unreadable[body.address] = true
		if index := c.version.extents.findExtent(body.address); index >= 0 {
			c.version.extents[index].file.failedCopyAt.Store(int64(c.database.getConditions().getTimestamp()))
		}
	case err != nil:
		return err
	case len(c.unreadable) == 0:
		index := c.outputs.findExtent(body.address)
		body.offset = uint32(c.writers[index].file.AppendBytes(data))
		c.outputs[index].valueSize += int64(len(data))
	}
	return c.addCost(recordCost + int(body.size) + c.reader.file.loadedSize)
}

// reportUnreadableBodies ends a cleaning without a result. The extents stay until the keys of these bodies have been
// replaced, because the device may read them again, and no other replica may have them.
func (c *cleaning) reportUnreadableBodies() error {
	var keys [][]byte
	var previousKey []byte
	err := c.scanLiveBodies(func(key []byte, body reference) {
		if !c.unreadable[body.address] || bytes.Equal(key, previousKey) { // The bodies of a list have one key.
			return
		}
		previousKey = append(previousKey[:0], key...)
		// The key may have been replaced since. A failure to read the key itself is reported as a damaged range.
		unreadable, _ := FindUnreadableValues(c.database, KeyRange{key, MakeSuccessor(key)})
		keys = append(keys, unreadable...)
	}, func(base.ShardID) error { return nil })
	c.database.addDamagedKeys(keys)
	return cmp.Or(err, fmt.Errorf("%w: %d live values are unreadable", ErrCorrupt, len(c.unreadable)))
}

// finishExtent makes the file durable, and sets the fields of finished that describe it.
func (w *valueFileWriter) finishExtent(finished *extent) error {
	finished.index = new(w.locations.FinishTable())
	encoded := finished.index.AppendTo(nil)
	finished.indexSection = duplicateSection{w.file.appendSection(encoded), w.file.appendSeparately(encoded)}
	err := w.file.finishFile()
	finished.info, finished.file = w.file.info, w.file.file
	return err
}
