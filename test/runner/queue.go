package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// outputTimeout bounds the wait for a child process that outlives its test, and holds the test's stdout open.
const outputTimeout = time.Minute

// exclusivePackage needs idle cores, because its tests count connections that depend on the timing of threads.
const exclusivePackage = "/internal/net/transport"

// exclusiveTest needs idle cores, because it must start a switchover before the death of a controller is detected.
const exclusiveTest = "TestLaterPromotionToSameGenerationFencesEarlierOne"

type queue struct {
	jobs         []job
	processCount int
	// subtestCount bounds the parallel subtests of each process.
	subtestCount int
	// commandPrefix precedes the path of the test binary.
	commandPrefix []string
}

func makeQueues(jobs []job, coreCount int) (realTime, cpuBound, exclusive queue) {
	realTime = queue{processCount: 2 + coreCount/2, subtestCount: 2 + coreCount/8}
	exclusive = realTime
	cpuBound = queue{processCount: coreCount, subtestCount: min(coreCount, 4)}
	// With more processors, the idle threads of each process would spin and collect garbage on cores that others need.
	cpuBound.commandPrefix = []string{"nice", "env", fmt.Sprint("GOMAXPROCS=", cpuBound.subtestCount)}
	for _, current := range jobs {
		switch {
		case strings.HasSuffix(current.importPath, exclusivePackage), current == job{current.testPackage, exclusiveTest}:
			exclusive.jobs = append(exclusive.jobs, current)
		case current.isRealTime():
			realTime.jobs = append(realTime.jobs, current)
		default:
			cpuBound.jobs = append(cpuBound.jobs, current)
		}
	}
	return realTime, cpuBound, exclusive
}

func (q queue) runJobs(ctx context.Context, o options, results *report) {
	var processes errgroup.Group
	processes.SetLimit(q.processCount)
	for _, current := range q.jobs {
		processes.Go(func() error {
			if finished := q.runJob(ctx, o, current); ctx.Err() == nil {
				results.addResult(finished)
			}
			return nil
		})
	}
	_ = processes.Wait() // results has the failures.
}

func (q queue) runJob(ctx context.Context, o options, current job) result {
	arguments := slices.Concat(q.commandPrefix, []string{
		current.binaryPath, "-test.run=^" + current.testName + "$", "-test.paniconexit0", fmt.Sprint("-test.parallel=", q.subtestCount),
		fmt.Sprint("-test.timeout=", o.timeout), fmt.Sprint("-test.count=", o.repeatCount),
		fmt.Sprint("-test.short=", o.isShort), fmt.Sprint("-test.v=", o.isVerbose),
	})
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.WaitDelay = current.sourceDirectory, outputTimeout
	// Linux may divide the cores among sessions before it applies priorities, and the CPU-bound tests use up this one's share.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: current.isRealTime()}
	startedAt := time.Now()
	output, err := command.CombinedOutput()
	if err == nil && !o.isVerbose {
		output = nil
	}
	return result{job: current, duration: time.Since(startedAt), output: output, err: err}
}
