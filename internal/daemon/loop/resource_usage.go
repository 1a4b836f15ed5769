package loop

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/env"
)

// rusageBlockSize is the unit of unix.Rusage.Inblock.
const rusageBlockSize = 512

// ReadResourceUsage implements env.ResourceMeter.
func (l *Loop) ReadResourceUsage() (env.ResourceUsage, error) {
	var affinity unix.CPUSet
	var own unix.Rusage
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return env.ResourceUsage{}, err
	}
	stat, err := proc.Stat()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &affinity), unix.Getrusage(unix.RUSAGE_SELF, &own)); err != nil {
		return env.ResourceUsage{}, err
	}
	usage := env.ResourceUsage{
		At: l.GetInstant(), OwnTime: time.Duration(own.Utime.Nano() + own.Stime.Nano()), DiskReadSize: own.Inblock * rusageBlockSize,
	}
	for number, times := range stat.CPU {
		if affinity.IsSet(int(number)) {
			usage.IdleTime += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
			usage.MeanStealTime += time.Duration(times.Steal * float64(time.Second) / float64(affinity.Count()))
		}
	}
	usage.ProcessorLimit = min(float64(min(affinity.Count(), runtime.GOMAXPROCS(0))), readProcessorQuota(os.DirFS("/sys/fs/cgroup"), listCgroups(proc)))
	return usage, nil
}

// listCgroups returns nil on a kernel without control groups.
func listCgroups(proc procfs.FS) []procfs.Cgroup {
	self, err := proc.Self()
	if err != nil {
		return nil
	}
	groups, _ := self.Cgroups()
	return groups
}

// readProcessorQuota returns the lowest quota of groups and their ancestors in processors, or infinity. A container may
// mount its own group as the root, so a missing directory is no error.
func readProcessorQuota(root fs.FS, groups []procfs.Cgroup) float64 {
	lowestQuota := math.Inf(1)
	for _, group := range groups {
		mount, names := ".", []string{"cpu.max"}
		if slices.Contains(group.Controllers, "cpu") {
			mount, names = "cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if group.HierarchyID != 0 {
			continue
		}
		for directory, isLast := path.Join("/", group.Path), false; !isLast; directory, isLast = path.Dir(directory), directory == "/" {
			var text []byte
			for _, name := range names {
				content, _ := fs.ReadFile(root, path.Join(mount, directory, name))
				text = append(text, content...)
			}
			// Without a quota, the first field is "max" or -1.
			var quota, period float64
			if _, err := fmt.Sscan(string(text), &quota, &period); err == nil && quota > 0 && period > 0 {
				lowestQuota = min(lowestQuota, quota/period)
			}
		}
	}
	return lowestQuota
}
