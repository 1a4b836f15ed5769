package main

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

type result struct {
	job
	duration time.Duration
	output   []byte
	err      error
}

type packageProgress struct {
	testCount, finishedCount int
	totalDuration            time.Duration
	hasFailed                bool
}

// report prints the output of each result at once, and a line for each package after its last test.
type report struct {
	output   io.Writer
	mutex    sync.Mutex
	packages map[*testPackage]packageProgress
	finished []result
}

func newReport(output io.Writer) *report {
	return &report{output: output, packages: map[*testPackage]packageProgress{}}
}

func (r *report) expectJobs(jobs []job) {
	for _, current := range jobs {
		progress := r.packages[current.testPackage]
		progress.testCount++
		r.packages[current.testPackage] = progress
	}
}

func (r *report) addResult(added result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.finished = append(r.finished, added)
	progress := r.packages[added.testPackage]
	progress.finishedCount++
	progress.totalDuration += added.duration
	progress.hasFailed = progress.hasFailed || added.err != nil
	r.packages[added.testPackage] = progress
	fmt.Fprintf(r.output, "%s", added.output)
	if progress.finishedCount < progress.testCount {
		return
	}
	status := "ok  "
	if progress.hasFailed {
		status = "FAIL"
	}
	fmt.Fprintf(r.output, "%s\t%s\t%d tests, %.1f s in total\n", status, added.importPath, progress.testCount, progress.totalDuration.Seconds())
}

// summarizeFailures returns nil if every finished test has passed.
func (r *report) summarizeFailures() error {
	var failures []error
	for _, current := range r.finished {
		if current.err != nil {
			failures = append(failures, fmt.Errorf("go test %s -run '^%s$': %w", current.importPath, current.testName, current.err))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d tests failed:\n%w", len(failures), len(r.finished), errors.Join(failures...))
}
