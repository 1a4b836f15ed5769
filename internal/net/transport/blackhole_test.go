package transport

import (
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

var blackholeDurations = flag.String("blackholes", "", "outage durations for TestMeasureBlackholeCost, separated by commas")

// parentNamespaceVariable holds the network namespace of the process that started a test's child.
const parentNamespaceVariable = "TWINKV_TEST_PARENT_NAMESPACE"

// enterNetworkNamespace returns true inside a network namespace that only this test uses. Outside, it
// runs the test in such a child process and returns false.
func enterNetworkNamespace(t *testing.T) bool {
	namespace, err := os.Readlink("/proc/self/ns/net")
	require.NoError(t, err)
	if parent := os.Getenv(parentNamespaceVariable); parent != "" && parent != namespace {
		runTool(t, "ip", "link", "set", "lo", "up")
		// A drop at the input hook is silent. One at the output hook would be reported to the sender.
		runTool(t, "nft", "add table inet test; add chain inet test input { type filter hook input priority 0; }")
		return true
	}
	for _, tool := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", "-blackholes="+*blackholeDurations)
	child.Env = append(child.Environ(), parentNamespaceVariable+"="+namespace)
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Skipf("cannot create a network namespace: %v", err)
	}
	require.NoError(t, err, "%s", output)
	t.Logf("%s", output)
	return false
}

func runTool(t *testing.T, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// The first connection never gets another packet through, so only a new one can deliver the frame.
func TestConnectionThatLosesPacketsIsReplaced(t *testing.T) {
	if !enterNetworkNamespace(t) {
		return
	}
	first, second := startPair(t)
	sendUntilReceived(t, first, second, env.LaneControl, "before")
	lane := &first.findPeer(2).channels[env.LaneControl]
	lane.mutex.Lock()
	_, port, _ := strings.Cut(lane.current.socket.LocalAddr().String(), ":")
	lane.mutex.Unlock()
	runTool(t, "nft", fmt.Sprintf("add rule inet test input tcp sport %[1]s drop; add rule inet test input tcp dport %[1]s drop", port))
	sendUntilReceived(t, first, second, env.LaneControl, "after")
	sendUntilReceived(t, second, first, env.LaneControl, "reply")
}

// TestMeasureBlackholeCost logs the time from the end of an outage until a frame sent after it arrives.
func TestMeasureBlackholeCost(t *testing.T) {
	if *blackholeDurations == "" {
		t.Skip("-blackholes is not set")
	}
	if !enterNetworkNamespace(t) {
		return
	}
	startedAt := time.Now()
	var newestSentAt atomic.Int64
	first := startPeer(t, 1)
	second := startPeer(t, 2, func(options *Options) {
		options.Receive = func(_ env.Lane, frame []byte) { newestSentAt.Store(int64(binary.LittleEndian.Uint64(frame))) }
	})
	first.SetPeer(second.node)
	sendUntil := func(isDone func() bool) {
		for ; !isDone(); time.Sleep(2 * time.Millisecond) {
			first.SendFrame(2, env.LaneForeground, binary.LittleEndian.AppendUint64(nil, uint64(time.Since(startedAt))))
		}
	}
	sendFor := func(duration time.Duration) {
		end := time.Now().Add(duration)
		sendUntil(func() bool { return time.Now().After(end) })
	}
	for text := range strings.SplitSeq(*blackholeDurations, ",") {
		outage, err := time.ParseDuration(text)
		require.NoError(t, err)
		var costs []time.Duration
		for i := range 5 {
			sendFor(time.Duration(300+20*i) * time.Millisecond)
			runTool(t, "nft", "add rule inet test input drop")
			sendFor(outage)
			runTool(t, "nft", "flush chain inet test input")
			healedAt := time.Since(startedAt)
			sendUntil(func() bool { return newestSentAt.Load() >= int64(healedAt) })
			costs = append(costs, (time.Since(startedAt) - healedAt).Round(time.Millisecond))
		}
		slices.Sort(costs)
		t.Logf("outage=%s costs=%v", outage, costs)
	}
}
