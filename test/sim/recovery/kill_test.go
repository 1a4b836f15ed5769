package recovery

import (
	"bytes"
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/test/sim"
)

const (
	// exitKilled is the exit code that a shell reports after SIGKILL.
	exitKilled = 137
	// maxFaultCount bounds the runs of one command line that meet a fault.
	maxFaultCount = 3
	faultRate     = 0.4
)

// maxStepCounts has the commands that meet faults, each with a number of steps that few of its runs exceed.
var maxStepCounts = map[string]int{
	"backup": 192, "restore": 384, "revert": 256, "salvage": 64, "node remove": 16, "node purge": 16, "upgrade finalize": 16,
	"dr fence": 64, "dr promote": 96, "dr reconcile": 96, "dr reconcile apply": 160, "dr reconcile removed": 64,
	"dr resume-writes": 64, "dr rejoin": 128, "dr switchover": 48, "dr import": 160, "dr recover": 128, "dr readmit": 8, "dr accept-loss": 12,
	"dr conflicts resolve": 48,
}

// findCommandName returns the longest key of maxStepCounts with which arguments start.
func findCommandName(arguments []string) string {
	for count := min(len(arguments), 3); count > 0; count-- {
		if name := strings.Join(arguments[:count], " "); maxStepCounts[name] != 0 {
			return name
		}
	}
	panic("maxStepCounts lacks the command of " + strings.Join(arguments, " "))
}

// runWithSignals sends SIGKILL or SIGINT to a command at random steps, and repeats it until a run ends by itself.
func (s *scenario) runWithSignals(arguments ...string) commandResult {
	return s.repeatAfterFaults([]func(){s.killCommand, s.killCommand, s.interruptCommand}, arguments)
}

// runWithFaults is runWithSignals, and may also restart a node during the command.
func (s *scenario) runWithFaults(arguments ...string) commandResult {
	return s.repeatAfterFaults([]func(){s.killCommand, s.killCommand, s.interruptCommand, s.restartNode}, arguments)
}

func (s *scenario) repeatAfterFaults(faults []func(), arguments []string) commandResult {
	name := findCommandName(arguments)
	for count := 0; ; count++ {
		isInjected := false
		if count < maxFaultCount && s.DrawChance(faultRate) {
			injectFault := sim.DrawItem(s.Cluster, faults)
			s.bridge.faultStep = 1 + s.Random.IntN(maxStepCounts[name]>>s.Random.IntN(2))
			s.bridge.injectFault = func() {
				isInjected = true
				injectFault()
			}
		}
		result := s.runCommand(arguments...)
		result.isRepetition = count > 0
		s.RunFor(max(s.restartsEndAt-s.GetTime(), 0))
		if !isInjected || result.exitCode == 0 && !strings.Contains(result.stderr, "until you repeat it") {
			return result
		}
		if result.exitCode == exitKilled {
			s.counts["killed "+name]++
		}
		s.RunFor(s.DrawDuration(0, sim.DrawItem(s.Cluster, []time.Duration{0, 100 * time.Millisecond, 2 * time.Second})))
		arguments = s.prepareRepetition(name, arguments)
	}
}

// prepareRepetition does what the manual asks for after an interruption, and returns the next command line.
func (s *scenario) prepareRepetition(name string, arguments []string) []string {
	if name == "dr recover" { // The log-only replica of a removed member can have copied the data meanwhile.
		current := s.listPrimaryShards()
		s.primaryShards = slices.DeleteFunc(s.primaryShards, func(shard base.ShardID) bool { return !slices.Contains(current, shard) })
	}
	switch {
	case name == "backup":
		if err := os.RemoveAll(arguments[1]); err != nil {
			s.Failf("delete the unfinished backup: %v", err)
		}
	case name == "restore" && !slices.Contains(arguments, overwriteFlag):
		return append(slices.Clip(arguments), overwriteFlag)
	}
	return arguments
}

func (s *scenario) killCommand() {
	s.recordEvent("COMMAND killed")
	s.bridge.killCommand()
}

func (s *scenario) interruptCommand() {
	s.counts["interrupted command"]++
	s.recordEvent("COMMAND interrupted")
	s.bridge.interruptCommand()
}

func (s *scenario) restartNode() {
	if p := sim.DrawItem(s.Cluster, s.GetNodes()); p.IsRunning() {
		s.counts["restart during a command"]++
		p.Kill()
		s.Schedule(s.DrawDuration(0, time.Second), p.Start)
		s.restartsEndAt = s.GetTime() + 3*time.Second
	}
}

// killCommand has the effect of SIGKILL on the running command. Its goroutines must end, so they do run their cleanup. None of
// their calls reaches a node, and runCommand undoes their changes of files.
func (b *bridge) killCommand() {
	b.isKilled, b.filesAtKill = true, b.readFiles()
	b.interruptCommand()
}

// fileTree has the files and directories below the working directory, by their paths.
type fileTree map[string]storedFile

type storedFile struct {
	mode    fs.FileMode
	content []byte
}

func (b *bridge) readFiles() fileTree {
	files := fileTree{}
	err := filepath.Walk(".", func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		file := storedFile{mode: info.Mode()}
		if !info.IsDir() {
			file.content, err = os.ReadFile(path)
		}
		files[path] = file
		return err
	})
	if err != nil {
		b.cluster.Failf("read the working directory: %v", err)
	}
	return files
}

// restoreFiles makes the working directory equal to expected.
func (b *bridge) restoreFiles(expected fileTree) {
	var err error
	actual := b.readFiles()
	for path := range actual {
		if _, isExpected := expected[path]; !isExpected {
			err = cmp.Or(err, os.RemoveAll(path))
		}
	}
	for _, path := range slices.Sorted(maps.Keys(expected)) {
		if file := expected[path]; file.mode.IsDir() {
			err = cmp.Or(err, os.MkdirAll(path, file.mode.Perm()))
		} else if current, exists := actual[path]; !exists || !bytes.Equal(current.content, file.content) {
			err = cmp.Or(err, os.WriteFile(path, file.content, file.mode.Perm()))
		}
	}
	if err != nil {
		b.cluster.Failf("restore the working directory: %v", err)
	}
}
