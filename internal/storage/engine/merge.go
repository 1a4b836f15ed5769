package engine

import (
	"bytes"
	"slices"
)

// runMerge is the job of WorkMerge and WorkLongMerge.
//
// A merge commits each table of its output by itself, and raises the start of its inputs to the next key. So it needs
// little free space, and a restart loses at most one table of work. Until the last table, the output is an ordinary run
// that shares no key with the rest of the inputs, and the inputs' range deletions still hide the older runs.
func (j *job) runMerge(work Work) error {
	plan := j.database.claimMerge(work)
	if plan == nil {
		return nil
	}
	defer j.database.releaseMerge(work)
	for {
		if isComplete, err := j.mergeNextTable(plan); err != nil || isComplete {
			return err
		}
	}
}

// locateInputs returns the index in runs of the first input, and of the first older run.
func (p *mergePlan) locateInputs(runs runList) (start, end int) {
	start = slices.IndexFunc(runs, func(r *run) bool { return r.id == p.inputIDs[0] })
	return start, start + len(p.inputIDs)
}

func (j *job) mergeNextTable(plan *mergePlan) (isComplete bool, err error) {
	d := j.database
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	kind, runs := &d.options.Kinds[plan.kindIndex], current.trees[plan.kindIndex].runs
	start, end := plan.locateInputs(runs)
	writer, err := j.createTable(kind, current, runs[end:], plan.totals.recordCount, &j.worker.hashes)
	if err != nil {
		return false, err
	}
	nextKey, err := j.copyRecords(writer, current, runs[start:end])
	if err != nil {
		return false, err
	}
	var deletions RangeSet
	if nextKey == nil && end < len(runs) {
		for _, input := range runs[start:end] {
			deletions = deletions.AddRanges(input.getDeletions()...)
		}
	}
	written, err := writer.finishTable(deletions)
	if err != nil {
		return false, err
	}
	return nextKey == nil, j.commitEdit(false, func(next *version) { plan.addTable(&next.trees[plan.kindIndex], written, nextKey) })
}

// copyRecords fills one table. It returns the first key that it has left, or nil.
func (j *job) copyRecords(writer *tableWriter, current *version, inputs runList) (nextKey []byte, err error) {
	d, kind := j.database, writer.kind
	isExpired := func([]byte) bool { return false }
	if kind.MakeExpiryTest != nil {
		isExpired = kind.MakeExpiryTest(&sortedReader{state: state{database: d, version: current}})
	}
	var records iterator
	records.openSources(nil, kind, kind.getRange(), nil, inputs)
	for records.seekKey(kind.getRange().Start); records.isValid(); records.advanceKey() {
		key, record := records.getKey(), records.getRecord()
		if writer.output.getSize() >= d.options.getTableSize() {
			return bytes.Clone(key), nil
		}
		// Above older runs, the record must go on hiding an earlier one of its key, whose body may be gone.
		if len(writer.older) > 0 || !isExpired(key) {
			writer.addRecord(key, record)
		}
		if err := j.addCost(recordCost + len(key) + len(record)); err != nil {
			return nil, err
		}
	}
	return nil, records.err
}

// addTable moves the keys below nextKey from the inputs to the output, or all keys if nextKey is nil.
func (p *mergePlan) addTable(t *tree, written *keyTable, nextKey []byte) {
	start, end := p.locateInputs(t.runs)
	output := &run{id: p.outputID, tier: p.tier}
	var replacement runList
	for _, input := range t.runs[start:end] {
		if nextKey != nil {
			// The last table stays, because it has the run's range deletions.
			firstKept := slices.IndexFunc(input.tables, func(kept *keyTable) bool {
				return kept == input.tables[len(input.tables)-1] || bytes.Compare(nextKey, kept.index.GetEnd()) < 0
			})
			replacement = append(replacement, &run{input.id, input.tier, slices.Clone(input.tables[firstKept:]), selectHigherKey(input.start, nextKey)})
		}
	}
	if start > 0 && t.runs[start-1].id == output.id {
		start--
		output.tables = slices.Clone(t.runs[start].tables)
	}
	if written.recordCount > 0 || len(written.deletions) > 0 {
		output.tables = append(output.tables, written)
	}
	if len(output.tables) > 0 {
		replacement = slices.Insert(replacement, 0, output)
	}
	t.runs = slices.Replace(t.runs, start, end, replacement...)
	if nextKey == nil && p.isFull {
		t.garbageSince = p.plannedAt
	}
}
