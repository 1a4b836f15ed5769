package main

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

const passingSource = `package store
import ("fmt"; "os"; "testing")
func TestRead(t *testing.T) { if _, err := os.Stat("store_test.go"); err != nil { t.Fatal(err) } }
func TestReadTwice(*testing.T) { fmt.Println("output of a passing test") }
func FuzzRead(f *testing.F) { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }
func BenchmarkRead(b *testing.B) { b.Fatal() }
func Example() {
	fmt.Println(1)
	// Output: 1
}`

// runModule tests a module with two packages called store: one has passingSource, and a real-time one has declarations.
func runModule(t *testing.T, testPattern, declarations string) (testNames []string, output string, err error) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.CopyFS(".", fstest.MapFS{
		"go.mod":                     {Data: []byte("module example\ngo 1.26\n")},
		"store/store_test.go":        {Data: []byte(passingSource)},
		"client/store/store_test.go": {Data: []byte("package store\nimport \"testing\"\n" + declarations)},
	}))
	var text strings.Builder
	results := newReport(&text)
	err = runTests(t.Context(), options{packagePatterns: []string{"./..."}, testPattern: testPattern, repeatCount: 1, timeout: time.Minute}, results)
	for _, finished := range results.finished {
		testNames = append(testNames, finished.testName)
	}
	return testNames, text.String(), err
}

func TestEveryTestRunsDespiteFailures(t *testing.T) {
	testNames, output, err := runModule(t, ".", `import "os"
		func TestFatal(t *testing.T) { t.Fatal("cause of the failure") }
		func TestExit(*testing.T) { os.Exit(0) }`)
	require.ElementsMatch(t, []string{"TestRead", "TestReadTwice", "FuzzRead", "Example", "TestFatal", "TestExit"}, testNames)
	require.ErrorContains(t, err, "2 of 6 tests failed")
	require.ErrorContains(t, err, "go test example/client/store -run '^TestExit$'")
	require.Contains(t, output, "cause of the failure")
	require.Contains(t, output, "ok  \texample/store\t4 tests")
	require.Contains(t, output, "FAIL\texample/client/store\t2 tests")
	require.NotContains(t, output, "output of a passing test")
}

func TestBuildErrorFails(t *testing.T) {
	_, _, err := runModule(t, ".", "func TestInvalid(*testing.T) { undefined() }")
	require.ErrorContains(t, err, "go test: exit status 1")
}

func TestEmptySelectionFails(t *testing.T) {
	_, _, err := runModule(t, "TestAbsent", "func TestPresent(*testing.T) {}")
	require.ErrorContains(t, err, `matches run="TestAbsent"`)
}

func TestQueuesStartWithLongestJobs(t *testing.T) {
	realTime, cpuBound := &testPackage{importPath: "example/client"}, &testPackage{importPath: "example/test/sim"}
	jobs := []job{{cpuBound, "TestUnlisted"}, {cpuBound, "TestSlow"}, {realTime, "TestSlow"}, {cpuBound, "TestSlowest"}}
	require.NoError(t, sortLongestFirst(jobs, []byte(`{"sim.TestSlow": 10, "sim.TestSlowest": 20, "sim.TestDeleted": 30}`)))
	exclusiveJob := job{&testPackage{importPath: "example" + exclusivePackage}, "TestDial"}
	realTimeQueue, cpuBoundQueue, exclusiveQueue := makeQueues(append(jobs, exclusiveJob), 2)
	require.Equal(t, []job{exclusiveJob}, exclusiveQueue.jobs)
	require.Equal(t, []job{{realTime, "TestSlow"}}, realTimeQueue.jobs)
	require.Equal(t, []job{{cpuBound, "TestSlowest"}, {cpuBound, "TestSlow"}, {cpuBound, "TestUnlisted"}}, cpuBoundQueue.jobs)
}
