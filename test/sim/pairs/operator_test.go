package pairs

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

var (
	printedCommandPattern = regexp.MustCompile("`twinkv ([^`]+)`")
	stoppedSitePattern    = regexp.MustCompile(`stop every process of (\w+)`)
)

// fetchAdvice asks the running nodes in turn, as `twinkv status` does. A current status takes precedence over a stale one.
func fetchAdvice(c *sim.Cluster) (advice string) {
	for _, p := range c.GetNodes() {
		var status *twinkvv1.Status
		p.SubmitAdmin(&twinkvv1.GetStatusRequest{}, func(response proto.Message, _ error) { status, _ = response.(*twinkvv1.Status) })
		if !c.RunUntil(5*time.Second, func() bool { return status != nil || !p.IsRunning() }) || status == nil {
			continue
		}
		if !status.Stale {
			return status.Headline + ". " + status.Advice
		}
		advice = cmp.Or(advice, status.Headline+". "+status.Advice)
	}
	return advice
}

// commandResult describes a command that has succeeded.
type commandResult struct {
	// name has the words after `twinkv`, without flags.
	name          string
	mayLoseWrites bool
}

// runPrintedCommand runs the first command in advice, with exactly the printed arguments.
func runPrintedCommand(c *sim.Cluster, advice string) (result commandResult, err error) {
	match := printedCommandPattern.FindStringSubmatch(advice)
	if match == nil {
		return result, errors.New("the status prints no command")
	}
	flags := pflag.NewFlagSet("twinkv", pflag.ContinueOnError)
	deadNodes, confirmedName := flags.StringSlice("dead-nodes", nil, ""), flags.String("confirm-nodes-dead", "", "")
	controllersLostName := flags.String("confirm-controllers-lost", "", "")
	fencedName := flags.String("confirm-primary-fenced", "", "")
	flags.String("primary-stopped-at", "", "")
	if err := flags.Parse(strings.Fields(match[1])); err != nil {
		return result, err
	}
	switch result.name = strings.Join(flags.Args(), " "); result.name {
	case "dr recover":
		options := c.MakeRecoverOptions(*deadNodes...)
		options.ClusterName = *confirmedName
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		result.mayLoseWrites = report.GetVerdict() != verdict.NoDataLoss
		return result, err
	case "dr recover-controllers":
		return result, recoverControllers(c, *controllersLostName)
	case "dr fence":
		site := slices.Index(sim.SiteNames[:], stoppedSitePattern.FindStringSubmatch(advice)[1])
		evidence := c.DestroySite(base.SiteID(site))
		evidence.ClusterName = *fencedName
		report, _ := c.Promote(evidence)
		result.mayLoseWrites = report.Verdict != verdict.NoDataLoss
		return result, nil
	default:
		return result, fmt.Errorf("the simulated operator does not know command=%q", result.name)
	}
}

// recoverControllers first starts the lost controllers, whose disks are empty, as the advice says.
func recoverControllers(c *sim.Cluster, clusterName string) error {
	for _, p := range c.GetControllers() {
		simtest.Release(p)
	}
	c.RunFor(time.Second)
	nodes := c.GetSiteNodes(c.GetTopology().PrimarySite)
	_, err := nodes[slices.IndexFunc(nodes, (*sim.Process).IsRunning)].CallAdmin(&twinkvv1.RecoverControllersRequest{ClusterName: clusterName})
	return err
}
