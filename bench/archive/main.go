// Command archive measures what a link outage costs the storage of one primary node of the reference deployment. It runs
// three phases in simulated time, and prints a line for each: the outage, the catch-up, which starts with a cold page cache
// and checks every entry, and the cleaning in the hours afterwards.
// Run it with -layout none too: the difference in CPU time is the cost of the archive.
//
//	go run ./bench/archive -outage 10m     # needs about 7 GB below TMPDIR
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

var (
	outage    = flag.Duration("outage", 10*time.Minute, "simulated duration of the outage")
	valueSize = flag.Int("value-size", 700, "bytes per value")
	layout    = flag.String("layout", "sequential", "the archive of the shards that the node leads: sequential; log, as after a "+
		"leader change; version4, with a record for each entry of every shard; or none, with no archive for any shard")
	wait = flag.Duration("wait", 0, "simulated time without writes before the catch-up; 30m makes all entries old")
)

func main() {
	flag.Parse()
	if !slices.Contains([]string{"sequential", "log", "version4", "none"}, *layout) {
		log.Fatalf("-layout=%q, expected sequential, log, version4 or none", *layout)
	}
	directory, err := os.MkdirTemp("", "archive")
	if err == nil {
		err = errors.Join(runPhases(directory), os.RemoveAll(directory))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runPhases(directory string) error {
	n, err := openNode(directory)
	if err != nil {
		return err
	}
	for _, phase := range []struct {
		name string
		run  func() error
	}{{"outage", n.runOutage}, {"catch-up", n.runCatchUp}, {"cleaning", n.runCleaning}} {
		var before, after unix.Rusage
		start := time.Now()
		if err := errors.Join(unix.Getrusage(unix.RUSAGE_SELF, &before), phase.run(), unix.Getrusage(unix.RUSAGE_SELF, &after)); err != nil {
			return err
		}
		cpuTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
		const blocksPerMB = 1e6 / 512
		fmt.Printf("%s: %.1f s, CPU %.2f s (%.2f ns per backlog byte), read %.0f MB, wrote %.0f MB, files %d MB\n", phase.name, time.Since(start).Seconds(),
			cpuTime.Seconds(), float64(cpuTime)/float64(n.backlogSize), float64(after.Inblock-before.Inblock)/blocksPerMB, float64(after.Oublock-before.Oublock)/blocksPerMB,
			n.database.GetUsage().FileSize/1e6)
		if err := evictFiles(directory); err != nil {
			return err
		}
	}
	return nil
}

// evictFiles removes the node's files from the page cache.
func evictFiles(directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	for index := 0; index < len(paths) && err == nil; index++ {
		var file *os.File
		if file, err = os.Open(paths[index]); err == nil {
			err = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
	}
	return err
}
