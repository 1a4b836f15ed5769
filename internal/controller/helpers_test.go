package controller_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

// These tests run controllers and storage nodes in package sim, which checks I1 to I10 throughout. Every
// time limit is in simulated time.

var (
	seedCount = flag.Uint64("seeds", 1, "number of seeds for each scenario")
	firstSeed = flag.Uint64("first-seed", 1, "first seed")
	printsLog = flag.Bool("log", false, "print the logs of all processes")
)

const east, west = base.SiteID(0), base.SiteID(1)

// runScenario runs scenario on a cluster that has settled in sync.
func runScenario(t *testing.T, options sim.Options, scenario func(*testing.T, *sim.Cluster)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if options.Seed = seed; *printsLog {
				options.Log = os.Stdout
			}
			_, err := sim.Run(options, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunFor(c.DrawDuration(time.Second, 2*time.Second))
				scenario(t, c)
			})
			require.NoError(t, err)
		})
	}
}

func callAdmin(c *sim.Cluster, through *sim.Process, request proto.Message) (response proto.Message, err error) {
	isDone := false
	through.SubmitAdmin(request, func(result proto.Message, failure error) { response, err, isDone = result, failure, true })
	c.WaitUntil("the response", 6*time.Second, func() bool { return isDone })
	return response, err
}

func fetchStatus(t *testing.T, c *sim.Cluster, through *sim.Process) *twinkvv1.Status {
	response, err := callAdmin(c, through, &twinkvv1.GetStatusRequest{})
	require.NoError(t, err)
	return response.(*twinkvv1.Status)
}

// waitForStatus polls through the first node of site.
func waitForStatus(t *testing.T, c *sim.Cluster, site base.SiteID, description string, timeout time.Duration, accept func(*twinkvv1.Status) bool) {
	c.PollUntil(description, timeout, func() bool {
		status := fetchStatus(t, c, c.GetSiteNodes(site)[0])
		return !status.Stale && accept(status)
	})
}

// waitForState returns the time until any process uses id.
func waitForState(c *sim.Cluster, id base.StateID, timeout time.Duration) time.Duration {
	start := c.GetTime()
	c.WaitUntil(fmt.Sprint("state ", id), timeout, func() bool { return c.GetStateID() >= id })
	return c.GetTime() - start
}

func listControllers(c *sim.Cluster, site base.SiteID) []*sim.Process {
	return slices.DeleteFunc(c.GetSite(site), func(p *sim.Process) bool { return p.Spec.Role != topology.RoleController })
}

func findNodeStatus(status *twinkvv1.Status, p *sim.Process) *twinkvv1.NodeStatus {
	return status.Nodes[p.Spec.ID-1]
}

func isHealthy(status *twinkvv1.Status) bool {
	return !status.Degraded && !slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool {
		return node.Site == status.PrimarySite && node.ControllerRole == "learner"
	})
}

func writeEveryShard(c *sim.Cluster) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		c.RunOperations(10*time.Second, c.NewPut(shard, 0))
	}
}
