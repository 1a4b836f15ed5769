package enginetest

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
)

type flippedBit struct {
	fileName string
	bitIndex int64
}

// FlipStoredBit inverts a random bit of a value file, or of a table of one of kinds, and reports whether there was one.
// Unlike DamageValue and DamageRange, it leaves the detection to the engine.
func (d *Disk) FlipStoredBit(random *rand.Rand, kinds string) bool {
	// Opening a copy removes the files that are still being written, whose names a restart may reuse.
	listed := d.CloneSynced()
	if _, err := listed.OpenEngine(); err != nil {
		return false
	}
	names, err := listed.Tables.ListFiles()
	assertNoError(err)
	tableKinds, err := engine.ReadTableKinds(listed.Tables, d.Options)
	assertNoError(err)
	for _, index := range random.Perm(len(names)) {
		if slices.ContainsFunc(d.flippedBits, func(f flippedBit) bool { return f.fileName == names[index] }) {
			continue // Damage to both copies of a file's index costs the whole store.
		}
		kind, isTable := tableKinds[names[index]]
		if strings.HasSuffix(names[index], ".values") || isTable && strings.IndexByte(kinds, kind) >= 0 {
			data, err := disk.ReadFile(listed.Tables, names[index])
			assertNoError(err)
			flipped := flippedBit{names[index], random.Int64N(8 * int64(len(data)))}
			d.Tables.FlipBit(flipped.fileName, flipped.bitIndex)
			d.flippedBits = append(d.flippedBits, flipped)
			return true
		}
	}
	return false
}

// HasFlippedBit reports whether a file of FlipStoredBit still exists.
func (d *Disk) HasFlippedBit() bool {
	names, err := d.Tables.ListFiles()
	assertNoError(err)
	d.flippedBits = slices.DeleteFunc(slices.Clone(d.flippedBits), func(f flippedBit) bool { return !slices.Contains(names, f.fileName) })
	return len(d.flippedBits) > 0
}

// restoreFlippedBits undoes FlipStoredBit until its result is called.
func (d *Disk) restoreFlippedBits() (flipAgain func()) {
	flipAgain = func() {
		for _, flipped := range d.flippedBits {
			d.Tables.FlipBit(flipped.fileName, flipped.bitIndex)
		}
	}
	if len(d.flippedBits) > 0 && d.HasFlippedBit() {
		flipAgain()
	}
	return flipAgain
}
