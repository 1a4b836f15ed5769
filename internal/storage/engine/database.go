package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// stallLogInterval limits the warnings about write stalls, which can follow every flush.
const stallLogInterval = 10 * time.Second

var errClosed = errors.New("storage engine is closed")

// database implements Engine.
type database struct {
	options Options
	// kindIndexes maps the result of getKindSlot to an index of options.Kinds.
	kindIndexes [kindSlotCount]int
	files       fileSet
	buffer      *writeBuffer
	log         logDirectory
	// base is set in an overlay, and takes the place of all files.
	base Base
	maintenanceState

	// lastSpan counts the ranges of extentSpan addresses that have been assigned to files.
	lastSpan  atomic.Uint64
	lastRunID atomic.Uint64
	// editMutex is held from reading the current version until its successor is published.
	editMutex sync.Mutex
	// views has the open *shardView values.
	views sync.Map
	// failure is the first error of background work. Every later commit and step returns it.
	failure  atomic.Pointer[error]
	stallLog rate.Sometimes
}

// Open opens or creates the engine in directory. logDirectory is that of the node's write-ahead log. The caller keeps
// ownership of both.
func Open(directory, logDirectory disk.FS, options Options) (Engine, error) {
	d := newDatabase(options)
	d.files.directory, d.files.logDirectory = directory, logDirectory
	if err := d.loadVersion(); err != nil {
		d.files.closeFiles()
		return nil, err
	}
	return d, nil
}

func newDatabase(options Options) *database {
	options.applyDefaults()
	d := &database{
		options: options, buffer: newWriteBuffer(options.BufferSize), stallLog: rate.Sometimes{Interval: stallLogInterval},
		files: fileSet{logger: options.Logger, open: map[*storedFile]struct{}{}},
	}
	for index := range options.Kinds {
		d.kindIndexes[getKindSlot(options.Kinds[index].getRange().Start)] = index
	}
	return d
}

func (d *database) loadVersion() error {
	stored, needsRewrite, err := d.readManifest()
	if err != nil {
		return err
	}
	d.files.lastNumber.Store(stored.lastNumber)
	d.lastSpan.Store(stored.lastSpan)
	loaded := stored.version
	for _, t := range loaded.trees {
		for _, r := range t.runs {
			r.id = d.makeRunID()
		}
	}
	for t := range loaded.iterateTables {
		if err := t.loadTable(&d.files); err != nil {
			return err
		}
	}
	for index := range loaded.extents {
		if err := loaded.extents[index].loadExtent(&d.files); err != nil {
			return err
		}
	}
	loaded.countReferences(d.options.Kinds)
	loaded.retainFiles()
	d.buffer.publishVersion(loaded, false)
	d.log.loadSegments(loaded.extents)
	d.updatePlans()
	if d.options.ReadOnly {
		return nil
	}
	if needsRewrite {
		err = d.writeManifest(loaded)
	} else {
		// A process that was killed may have left its last manifest readable but not durable.
		err = d.files.directory.SyncDirectory()
	}
	if err != nil {
		return err
	}
	return d.removeUnlistedFiles(loaded)
}

func (d *database) readManifest() (stored manifest, needsRewrite bool, err error) {
	data, err := disk.ReadFile(d.files.directory, ManifestName)
	if errors.Is(err, fs.ErrNotExist) {
		// The manifest is written first, so other files without it always mean corruption.
		names, err := d.listDataFiles()
		if len(names) > 0 {
			err = fmt.Errorf("%w: %s is missing", ErrCorrupt, ManifestName)
		}
		return manifest{version: &version{trees: make([]tree, len(d.options.Kinds))}}, true, err
	}
	if err != nil {
		return manifest{}, false, err
	}
	contents, isCorrected, err := verifyManifest(data)
	if err != nil {
		return manifest{}, false, err
	}
	if isCorrected {
		d.options.Logger.Warn("corrected flipped bits", "file", ManifestName, "bit_count", 1)
	}
	stored, err = decodeManifest(contents, d.options.Kinds)
	return stored, isCorrected, err
}

func (d *database) listDataFiles() ([]string, error) {
	names, err := d.files.directory.ListFiles()
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasSuffix(name, ".keys") && !strings.HasSuffix(name, ".values")
	}), err
}

// removeUnlistedFiles removes what a previous process was writing, or had yet to remove.
func (d *database) removeUnlistedFiles(listed *version) error {
	names, err := d.listDataFiles()
	isListed := map[string]bool{}
	for _, file := range listed.listFiles() {
		isListed[file.name] = true
	}
	for _, name := range names {
		if err == nil && !isListed[name] {
			err = d.files.directory.RemoveFile(name)
		}
	}
	return err
}

func (d *database) writeManifest(listed *version) error {
	// The names of new files must be durable before a manifest that lists them.
	if err := d.files.directory.SyncDirectory(); err != nil {
		return err
	}
	encoded := manifest{listed, d.files.lastNumber.Load(), d.lastSpan.Load()}.encode(d.options.Kinds)
	return disk.ReplaceFile(d.files.directory, ManifestName, encoded)
}

// commitEdit durably applies edit to a copy of the current version, and publishes the result. That must list every file
// that the job has created. includesSealed says that it also has the changes of the write buffer's sealed segment.
func (j *job) commitEdit(includesSealed bool, edit func(next *version)) error {
	if err := j.endStep(Step{}); err != nil {
		return err
	}
	d := j.database
	d.editMutex.Lock()
	defer d.editMutex.Unlock()
	if err := d.getFailure(); err != nil {
		return err
	}
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	next := current.cloneVersion()
	edit(next)
	next.countReferences(d.options.Kinds)
	next.collectGarbage(d.options.Kinds, d.getConditions().getTimestamp())
	if err := d.writeManifest(next); err != nil {
		j.unlistedFiles = nil // It is unknown which manifest a restart will find.
		return d.recordFailure(fmt.Errorf("write %s: %w", ManifestName, err))
	}
	next.retainFiles()
	j.unlistedFiles = slices.DeleteFunc(j.unlistedFiles, func(file *storedFile) bool { return file.versionCount.Load() > 0 })
	d.buffer.publishVersion(next, includesSealed).releaseReader()
	d.updatePlans()
	return nil
}

func (d *database) makeRunID() runID { return runID(d.lastRunID.Add(1)) }

// allocateSpan returns the first of extentSpan new addresses.
func (d *database) allocateSpan(space addressSpace) address {
	return address(space)<<spaceShift | address(d.lastSpan.Add(1))*extentSpan
}

func (d *database) getKindIndex(key []byte) int {
	index := d.kindIndexes[getKindSlot(key)]
	if d.options.Kinds[index].Prefix != key[0] {
		invariants.Failf("no Kind has prefix=%q", key[0])
	}
	return index
}

func (d *database) getKind(key []byte) *Kind { return &d.options.Kinds[d.getKindIndex(key)] }

func (d *database) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (d *database) recordFailure(err error) error {
	d.failure.CompareAndSwap(nil, &err)
	return err
}

func (d *database) Close() error {
	_ = d.recordFailure(errClosed)
	for work := range d.workers {
		d.workers[work].stopJob()
	}
	d.files.closeFiles()
	return nil
}
