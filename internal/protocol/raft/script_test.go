package raft

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

// TestScripts runs the multi-replica scripts in testdata. Each input line is `COMMAND [REPLICAS [ARGUMENT...]]`,
// where REPLICAS is a string of names such as AB. A `run trace` block also prints delivered messages.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		cluster := newTestCluster(t, base.InitialStateID)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			var output strings.Builder
			printLine := func(format string, arguments ...any) { fmt.Fprintf(&output, format+"\n", arguments...) }
			cluster.recordEvent = nil
			if data.HasArg("trace") {
				cluster.recordEvent = printLine
			}
			for line := range strings.Lines(data.Input) {
				fields := strings.Fields(line)
				if len(fields) == 1 {
					map[string]func(){"settle": cluster.runUntilIdle, "deliver": cluster.deliverMessages, "drop": func() { cluster.network = nil }}[fields[0]]()
					continue
				}
				for _, name := range fields[1] {
					if err := runCommand(t, cluster.findByName(string(name)), fields[0], fields[2:], printLine); err != nil {
						printLine("%c %s: %v", name, fields[0], err)
					}
				}
			}
			return output.String()
		})
	})
}

func (c *testCluster) findByName(name string) *testReplica {
	return c.replicas[strings.Index(replicaNames, name)]
}

// makeConfig takes the names of the members. A name in lower case is that of a log-only member.
func makeConfig(voters, learners string, nextSerial uint32) *Config {
	config := &Config{NextSerial: nextSerial}
	for i, name := range replicaNames {
		if strings.ContainsRune(strings.ToUpper(voters+learners), name) {
			config.Members = append(config.Members, Member{
				ID: makeTestID(i), Site: replicaSites[i], Voter: strings.ContainsRune(strings.ToUpper(voters), name),
				LogOnly: !strings.ContainsRune(voters+learners, name),
			})
			config.NextSerial = max(config.NextSerial, makeTestID(i).GetSerial()+1)
		}
	}
	return config
}

func runCommand(t *testing.T, r *testReplica, command string, arguments []string, printLine func(string, ...any)) (err error) {
	group := r.group
	getOther := func() *testReplica { return r.cluster.findByName(arguments[0]) }
	commands := map[string]func(){
		"campaign": group.Campaign, "forget": group.ForgetLeader, "step-down": group.StepDown, "retry": group.Retry,
		"abort-transfer": group.AbortTransfer, "compact": r.compactLog,
		"isolate":  func() { r.isIsolated = true },
		"fail":     func() { r.isIsolated, r.isSuspected = true, true },
		"heal":     func() { r.isIsolated, r.isSuspected = false, false },
		"propose":  func() { _, err = group.Propose([]byte("value"), 0) },
		"bulk":     func() { _, err = group.Propose(make([]byte, maxUnpacedBacklogSize), 0) },
		"marker":   func() { err = group.ProposeMarker(r.stateID) },
		"transfer": func() { err = group.TransferLeadership(getOther().id) },
		"relay":    func() { group.SetRelay(getOther().id) },
		"direct":   func() { group.SetRelay(0) },
		"probe":    func() { group.ProbeMember(getOther().id) },
		"config": func() {
			err = group.ProposeConfig(makeConfig(arguments[0], arguments[1], group.GetConfig().NextSerial))
		},
		"state": func() {
			stateID, parseError := strconv.Atoi(arguments[0])
			require.NoError(t, parseError)
			r.stateID = base.StateID(stateID)
			group.RefreshCommit()
		},
		"status":  func() { printLine("%s", describeGroup(group)) },
		"release": group.ReleaseOutageEntries,
		"data": func() {
			var names string
			for _, member := range group.GetConfig().Members {
				if group.IsMemberLogOnly(member) {
					names += getName(member.ID)
				}
			}
			printLine("%s log-only=%s retain=%d discard=%d", getName(r.id), names, group.GetRetainIndex(), group.GetDiscardIndex())
		},
		"progress": func() {
			for _, member := range group.GetConfig().Members {
				progress, _ := group.GetProgress(member.ID)
				printLine("%s match=%d %s", getName(member.ID), progress.Match, progress.State)
			}
			printLine("majority=%d two-site=%d needs-retry=%t", group.GetMajorityIndex(), group.GetTwoSiteIndex(), group.NeedsRetry())
		},
	}
	switch command {
	case "sync":
		r.syncDisk()
	case "image":
		r.pullImage(getOther())
	case "crash":
		r.restart()
	case "read":
		err = r.requestRead()
	case "catch-up":
		require.True(t, r.needsCatchUp)
		r.catchUp(getOther())
	default:
		require.Contains(t, commands, command)
		r.runInput(commands[command])
	}
	return err
}
