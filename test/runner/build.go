package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// realTimePattern matches the import paths of the packages whose tests have real timeouts.
var realTimePattern = regexp.MustCompile(`/(client|examples|internal/(cli|daemon|dev|net|ops|server)|test/(e2e|independent))(/|$)`)

type testPackage struct {
	importPath, sourceDirectory, binaryPath string
}

func (p *testPackage) isRealTime() bool { return realTimePattern.MatchString(p.importPath) }

// job is a top-level test, an example, or the seed corpus of a fuzz target.
type job struct {
	*testPackage
	testName string
}

func (j job) String() string { return path.Base(j.importPath) + "." + j.testName }

// buildJobs compiles the test binaries into outputDirectory, and lists their tests.
func buildJobs(ctx context.Context, o options, outputDirectory string) ([]job, error) {
	packages, err := listPackages(ctx, o.packagePatterns)
	if err != nil {
		return nil, err
	}
	if err := compilePackages(ctx, packages, outputDirectory); err != nil {
		return nil, err
	}
	jobs := make([][]job, len(packages))
	var listings errgroup.Group
	listings.SetLimit(runtime.GOMAXPROCS(0))
	for index, current := range packages {
		listings.Go(func() (err error) {
			jobs[index], err = current.listJobs(ctx, o.testPattern)
			return err
		})
	}
	err = listings.Wait()
	return slices.Concat(jobs...), err
}

func listPackages(ctx context.Context, patterns []string) (packages []*testPackage, err error) {
	const format = "-f={{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.Dir}}{{end}}"
	output, err := readOutput(exec.CommandContext(ctx, "go", append([]string{"list", format}, patterns...)...))
	for line := range strings.Lines(output) {
		importPath, directory, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		packages = append(packages, &testPackage{importPath: importPath, sourceDirectory: directory})
	}
	return packages, err
}

// compilePackages sets each binaryPath. One go command refuses packages with equal base names, so those are in different batches.
func compilePackages(ctx context.Context, packages []*testPackage, outputDirectory string) error {
	batches, nameCounts := map[string][]string{}, map[string]int{}
	for _, current := range packages {
		name := path.Base(current.importPath)
		batchDirectory := filepath.Join(outputDirectory, strconv.Itoa(nameCounts[name]))
		nameCounts[name]++
		current.binaryPath = filepath.Join(batchDirectory, name+".test")
		batches[batchDirectory] = append(batches[batchDirectory], current.importPath)
	}
	for batchDirectory, importPaths := range batches {
		// The linker is faster without debug information, which go test omits too unless it has -c.
		arguments := append([]string{"test", "-c", "-ldflags=-s -w", "-o", batchDirectory + "/"}, importPaths...)
		if _, err := readOutput(exec.CommandContext(ctx, "go", arguments...)); err != nil {
			return err
		}
	}
	return nil
}

func (p *testPackage) listJobs(ctx context.Context, testPattern string) (jobs []job, err error) {
	command := exec.CommandContext(ctx, p.binaryPath, "-test.list="+testPattern)
	command.Dir = p.sourceDirectory
	output, err := readOutput(command)
	for name := range strings.FieldsSeq(output) {
		if !strings.HasPrefix(name, "Benchmark") {
			jobs = append(jobs, job{p, name})
		}
	}
	return jobs, err
}

// readOutput returns the stdout of command, and forwards its stderr.
func readOutput(command *exec.Cmd) (string, error) {
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s", command.Args[0], command.Args[1], err, output)
	}
	return string(output), nil
}
