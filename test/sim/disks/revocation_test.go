package disks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const revokedName = "stolen"

var recoverControllersRequest = &twinkvv1.RecoverControllersRequest{ClusterName: sim.ClusterName}

func runRevocationTest(t *testing.T, seed uint64, script func(*sim.Cluster)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: seed, NodeCount: 3, ShardCount: 2}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		script(c)
	})
}

func makeRevocation(name string) proto.Message {
	return &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{RevokedNames: []string{name}}}
}

// submitAsRevoked returns a function that waits for the error of request.
func submitAsRevoked(p *sim.Process, request proto.Message) (awaitError func() error) {
	var result error
	isDone := false
	p.Call(func() {
		p.GetNode().GetAgent().SubmitCallerRequest("simulation", revokedName, request, func(_ proto.Message, err error) { result, isDone = err, true })
	})
	return func() error {
		p.Cluster.PollUntil("the response", time.Minute, func() bool { return isDone })
		return result
	}
}

func fetchLeaderSettings(c *sim.Cluster) (settings *twinkvv1.Settings) {
	c.PollUntil("a current status", time.Minute, func() bool {
		response, _ := c.CallLeader(&twinkvv1.GetStatusRequest{})
		current, _ := response.(*twinkvv1.Status)
		settings = current.GetSettings()
		return current != nil && !current.Stale
	})
	return settings
}

func waitForRevocation(c *sim.Cluster, name string, processes []*sim.Process) {
	c.PollUntil("the revocation of "+name, 5*time.Second, func() bool {
		return !slices.ContainsFunc(processes, func(p *sim.Process) bool { return p.IsRunning() && !p.GetRevokedNames().Contains(name) })
	})
}

// copyControllerDisks returns a function that restarts all controllers on the copies.
func copyControllerDisks(c *sim.Cluster) (rollBack func()) {
	var backups []sim.Backup
	for _, p := range c.GetControllers() {
		backups = append(backups, p.CopyDisk())
	}
	return func() {
		for _, p := range c.GetControllers() {
			p.Kill()
		}
		c.RunFor(2 * sim.MaxRetransmissionTime)
		for index, p := range c.GetControllers() {
			p.RestoreDisk(backups[index])
		}
		sim.MakeGroupStart(c.GetControllers())()
		c.RunFor(5 * time.Second)
	}
}

func TestNodeWithRevokedNameIsNotAdded(t *testing.T) {
	runRevocationTest(t, 1, func(c *sim.Cluster) {
		spec := c.AddProcess(topology.RoleStorage, simtest.East).Spec
		c.RunAdmin(makeRevocation(spec.Name))
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&spec)}), "is revoked")
	})
}

func TestControllersRefuseRevokedCaller(t *testing.T) {
	runRevocationTest(t, 1, func(c *sim.Cluster) {
		forwarder := c.GetSiteNodes(simtest.East)[0]
		change := &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}}
		forwarder.SubmitAdmin(makeRevocation(revokedName), func(proto.Message, error) {})
		require.Equal(t, codes.PermissionDenied, status.Code(submitAsRevoked(forwarder, change)()), "it has waited behind the revocation")
		for _, request := range []proto.Message{change, &twinkvv1.GetStatusRequest{}, &twinkvv1.GetHistoryRequest{}} {
			require.Equal(t, codes.PermissionDenied, status.Code(submitAsRevoked(forwarder, request)()), "%T", request)
		}
		require.NotEqualValues(t, 33, fetchLeaderSettings(c).LinkBudgetPercent)

		for _, p := range c.GetControllers() {
			p.WipeDisk()
			p.Start()
		}
		waitForRevocation(c, revokedName, c.GetControllers())
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, submitAsRevoked(forwarder, recoverControllersRequest)(), "is revoked")
	})
}

func TestProcessesOutsideClusterLearnRevocation(t *testing.T) {
	runRevocationTest(t, 1, func(c *sim.Cluster) {
		removed := c.GetSiteNodes(simtest.West)[2]
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: removed.Spec.Name})
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name})
		c.PollUntil("the removal", 5*time.Second, removed.GetNode().IsRemoved)
		c.AddProcess(topology.RoleStorage, simtest.West).Start()
		c.RunAdmin(makeRevocation(revokedName))
		waitForRevocation(c, revokedName, c.Processes)
	})
}

func TestEmptySiteLearnsRevocationBeforeRejoin(t *testing.T) {
	runRevocationTest(t, 1, func(c *sim.Cluster) {
		c.RunAdmin(makeRevocation(revokedName))
		c.RunFor(time.Second)
		c.Promote(c.DestroySite(simtest.East))
		for _, p := range c.GetSite(simtest.East) {
			p.WipeDisk()
		}
		c.RestoreSite(simtest.East)
		waitForRevocation(c, revokedName, c.Processes)
	})
}

func TestPromotedSiteRestoresMissedRevocation(t *testing.T) {
	for _, hasArbiter := range []bool{false, true} {
		t.Run(fmt.Sprint("arbiter=", hasArbiter), func(t *testing.T) {
			runRevocationTest(t, 1, func(c *sim.Cluster) {
				if hasArbiter {
					c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{ArbiterAddress: proto.String(sim.ArbiterAddress)}})
					c.RunFor(3 * time.Second)
					require.ErrorContains(t, c.TryAdmin(makeRevocation(topology.ArbiterName)), "is a member")
				}
				heal := c.Network.CutLink()
				_, err := c.GetSiteNodes(simtest.East)[0].CallAdmin(makeRevocation(revokedName))
				require.NoError(t, err)
				c.RunFor(time.Second)
				evidence := c.DestroySite(simtest.East)
				c.RunFor(2 * sim.MaxRetransmissionTime)
				heal()
				require.Empty(t, c.GetSiteNodes(simtest.West)[0].GetRevokedNames())
				c.Promote(evidence)
				if !hasArbiter {
					c.RestoreSite(simtest.East)
				}
				c.RunFor(5 * time.Second)
				require.Equal(t, []string{revokedName}, fetchLeaderSettings(c).RevokedNames)
				waitForRevocation(c, revokedName, c.Processes)
			})
		})
	}
}

// The promotion has taken back the removal, so the member may hold the last copy of a shard.
func TestRestoredRevocationDisconnectsNoMember(t *testing.T) {
	runRevocationTest(t, 1, func(c *sim.Cluster) {
		member, forwarder := c.GetSiteNodes(simtest.West)[2], c.GetSiteNodes(simtest.East)[0]
		heal := simtest.CutLinkUntilAsync(c)
		for _, request := range []proto.Message{
			&twinkvv1.RemoveNodeRequest{Name: member.Spec.Name, ConfirmDataLoss: sim.ClusterName}, makeRevocation(member.Spec.Name), makeRevocation(revokedName),
		} {
			_, err := forwarder.CallAdmin(request)
			require.NoError(t, err)
		}
		c.RunFor(time.Second)
		evidence := c.DestroySite(simtest.East)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		c.Promote(evidence)
		c.RestoreSite(simtest.East)
		c.RunFor(5 * time.Second)
		for _, p := range c.GetSite(simtest.West) {
			require.Equal(t, topology.NameList(revokedName), p.GetRevokedNames(), "process=%s", p)
		}
	})
}

// Each seed restarts other nodes. A restarted node has only its stored versions.
func TestRolledBackControllersUndoNoChange(t *testing.T) {
	changes := []proto.Message{
		makeRevocation(revokedName),
		&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}},
	}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runRevocationTest(t, seed, func(c *sim.Cluster) {
				rollBack := copyControllerDisks(c)
				c.RunAdmin(changes[seed%2])
				expected := fetchLeaderSettings(c)
				c.RunFor(time.Second)
				restarted := slices.DeleteFunc(slices.Clone(c.GetNodes()), func(*sim.Process) bool { return c.Random.Uint64N(2) >= seed/2 })
				for _, p := range restarted {
					p.Kill()
				}
				rollBack()
				sim.MakeGroupStart(restarted)()
				c.RunFor(5 * time.Second)
				require.True(t, c.RunAdmin(recoverControllersRequest).(*twinkvv1.OperationResponse).Changed)
				require.True(t, proto.Equal(expected, fetchLeaderSettings(c)))
			})
		})
	}
}

// The only node with the revocation is down while the rolled-back controllers reuse the version of those settings.
func TestLateNodeRestoresRevocationOfRolledBackControllers(t *testing.T) {
	runRevocationTest(t, 1, func(c *sim.Cluster) {
		rollBack, witness, others := copyControllerDisks(c), c.GetNodes()[0], c.GetNodes()[1:]
		heal := c.Network.Block(c.GetControllers(), others)
		_, err := witness.CallAdmin(makeRevocation(revokedName))
		require.NoError(t, err)
		c.RunFor(300 * time.Millisecond)
		witness.Kill()
		rollBack()
		heal()
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
		require.Empty(t, fetchLeaderSettings(c).RevokedNames)
		witness.Start()
		c.RunFor(5 * time.Second)
		require.Equal(t, []string{revokedName}, fetchLeaderSettings(c).RevokedNames)
	})
}
