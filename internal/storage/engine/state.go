package engine

// layer is the first changeCount changes of a segment.
type layer struct {
	segment     *segment
	changeCount int
	lists       bufferedLists
}

// state is a Reader of the contents at one instant. It keeps its segments and its version from being reused.
type state struct {
	database *database
	// layers are ordered from the newest to the oldest. Either may have no changes, and then no segment.
	layers  [2]layer
	version *version
	// activeID is that of the first layer's segment. emptyRanges have no key.
	activeID    FlushID
	emptyRanges RangeSet
}

// captureState returns the current state, which the caller must release.
func (d *database) captureState(needsDeferredRecords bool) state {
	b := d.buffer
	if needsDeferredRecords {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.storeDeferredRecords()
	} else {
		b.mutex.RLock()
		defer b.mutex.RUnlock()
	}
	s := state{database: d, version: b.version, activeID: b.active.id, emptyRanges: b.emptyRanges}
	for index, buffered := range [...]*segment{b.active, b.sealed} {
		if len(buffered.changes) > 0 {
			s.layers[index] = layer{buffered, len(buffered.changes), buffered.lists}
		}
	}
	return s.cloneState()
}

// cloneState returns a copy that must be released too.
func (s *state) cloneState() state {
	s.countReaders(1)
	s.version.addReader()
	return *s
}

func (s *state) releaseState() {
	s.countReaders(-1)
	s.version.releaseReader()
}

func (s *state) countReaders(difference int32) {
	for _, l := range s.layers {
		if l.segment != nil {
			l.segment.readerCount.Add(difference)
		}
	}
}

func (s *state) findBufferedRecord(key []byte) (record Record, isChanged bool) {
	s.database.buffer.mutex.RLock()
	defer s.database.buffer.mutex.RUnlock()
	for _, l := range s.layers {
		if l.segment != nil && !isChanged {
			record, isChanged = l.segment.findInHead(key, l.changeCount)
		}
	}
	return record, isChanged
}

func (s *state) Get(key, buffer []byte) ([]byte, bool, error) {
	record, isChanged := s.findBufferedRecord(key)
	return hookedReader{database: s.database}.completeValue(s.version, key, buffer, record, isChanged)
}

func (s *state) GetRecord(key, buffer []byte) (Record, error) {
	if record, isChanged := s.findBufferedRecord(key); isChanged {
		return append(buffer[:0], record...), nil
	}
	return hookedReader{database: s.database}.getFlushedRecord(s.version, key, buffer)
}

func (s *state) ScanRecords(start, end []byte, visit func(Cursor) bool) error {
	buffers := takeReadBuffers()
	defer buffers.returnBuffers()
	return s.scanWithBuffers(buffers, KeyRange{start, end}, visit)
}

func (s *state) openIterator(records *iterator, kindIndex int, bounds KeyRange) {
	records.openSources(s.database.buffer, &s.database.options.Kinds[kindIndex], bounds, s.layers[:], s.version.trees[kindIndex].runs)
}

func (s *state) scanWithBuffers(buffers *readBuffers, bounds KeyRange, visit func(Cursor) bool) error {
	records, cursor := &buffers.iterator, &buffers.cursor
	for index := range s.database.options.Kinds {
		part := s.database.options.Kinds[index].getRange().intersectRange(bounds)
		if part.isEmpty() {
			continue
		}
		cursor.openCursor(buffers, s, index, part)
		if base := s.database.base; base != nil {
			if proceed, err := scanWithBase(base, part, cursor, visit); !proceed {
				return err
			}
		}
		for records.isValid() {
			if !records.getRecord().Exists() {
				s.skipTombstones(records, part.End)
				continue
			}
			if records.getRecord().isSeparated() {
				cursor.separatedCount++
			}
			if cursor.target = cursor.target[:0]; !visit(cursor) {
				return nil
			}
			if len(cursor.target) > 0 {
				records.seekKey(cursor.target)
			} else {
				records.advanceKey()
			}
		}
		if records.err != nil {
			return records.err
		}
	}
	return nil
}
