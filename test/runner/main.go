// Command runner runs each test of the module in a process of its own, so that all packages share the same queues.
//
// Tests with real timeouts mostly wait. They run at normal priority, in a limited number of processes. The other tests
// are CPU-bound, and fill every core at a lower priority. Each queue starts with the tests that took longest.
// The few tests that need idle cores run afterwards.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
	"time"
)

type options struct {
	packagePatterns []string
	testPattern     string
	isShort         bool
	isVerbose       bool
	repeatCount     uint
	timeout         time.Duration
	savesDurations  bool
}

func parseOptions() (o options) {
	flag.StringVar(&o.testPattern, "run", ".", "run only the top-level tests that match this regular expression")
	flag.BoolVar(&o.isShort, "short", false, "omit the tests that start a cluster")
	flag.BoolVar(&o.isVerbose, "v", false, "print the output of every test")
	flag.UintVar(&o.repeatCount, "count", 1, "number of runs of each test")
	flag.DurationVar(&o.timeout, "timeout", 20*time.Minute, "time limit of each top-level test")
	flag.BoolVar(&o.savesDurations, "save-durations", false, "replace "+durationsPath+", which orders the queues")
	flag.Parse()
	if o.packagePatterns = flag.Args(); len(o.packagePatterns) == 0 {
		o.packagePatterns = []string{"./..."}
	}
	return o
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runTests(ctx, parseOptions(), newReport(os.Stdout))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func runTests(ctx context.Context, o options, results *report) error {
	directory, err := os.MkdirTemp("", "twinkv-tests-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	jobs, err := buildJobs(ctx, o, directory)
	if err != nil {
		return err
	}
	if len(jobs) == 0 {
		return fmt.Errorf("no top-level test of packages=%q matches run=%q", o.packagePatterns, o.testPattern)
	}
	if err := sortLongestFirst(jobs, savedDurations); err != nil {
		return err
	}
	results.expectJobs(jobs)
	realTime, cpuBound, exclusive := makeQueues(jobs, runtime.GOMAXPROCS(0))
	var queues sync.WaitGroup
	queues.Go(func() { realTime.runJobs(ctx, o, results) })
	queues.Go(func() { cpuBound.runJobs(ctx, o, results) })
	queues.Wait()
	exclusive.runJobs(ctx, o, results)
	err = errors.Join(ctx.Err(), results.summarizeFailures())
	if o.savesDurations && ctx.Err() == nil {
		return errors.Join(err, saveDurations(results.finished))
	}
	return err
}
