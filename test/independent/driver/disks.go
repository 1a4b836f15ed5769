package driver

import (
	"math"
	"strconv"
)

// flipsPerFile makes it likely that a bit in use is among those flipped.
const flipsPerFile = 8

func (d *driver) wipeDisk(role string) {
	name := d.chooseProcess("", role).Name
	d.runDev("wipe", name)
	d.sleepUpTo(d.getAsyncAfter())
	d.runDev("start", name)
}

// restoreOldDisk copies a data directory, lets its process run on, and restarts it on the copy.
func (d *driver) restoreOldDisk(role string) {
	name := d.chooseProcess("", role).Name
	d.runDev("kill", name)
	d.runDev("disk", "save", name)
	d.runDev("start", name)
	d.sleepFor(d.getAsyncAfter())
	d.runDev("disk", "restore", name)
	d.runDev("start", name)
}

// flipBitsAndVerify damages the log of one node, and then the applied state of another.
func (d *driver) flipBitsAndVerify() {
	for _, pattern := range []string{"wal/*.wal", "state/*.[sb][sl][to]*"} {
		target := d.chooseProcess("", roleStorage)
		seed := strconv.Itoa(d.drawInteger(math.MaxInt32))
		d.runDev("disk", "flip-bits", target.Name, "--files", "store/"+pattern, "--count", strconv.Itoa(flipsPerFile), "--seed", seed)
		d.damaged[target.Name] = true
		d.runDev("start", target.Name)
		d.waitUntilHealthy()
		d.verifyReplicas()
	}
}
