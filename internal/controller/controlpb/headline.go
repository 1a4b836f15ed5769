package controlpb

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/controller/nextstep"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

// The values of Status.Severity.
const (
	SeverityOK       = "ok"
	SeverityWarning  = "warning"
	SeverityCritical = "critical"
	SeverityUnknown  = "unknown"
)

// The values of LinkStatus.State.
const (
	LinkUp       = "up"
	LinkDegraded = "degraded"
	LinkOneWay   = "one-way"
	LinkDown     = "down"
	LinkUnknown  = "unknown"
)

// HealthOneWay is the NodeStatus.Health of a node that the controller leader hears, but that does not hear it.
const HealthOneWay = "one-way"

// HealthFenced is the Status.ArbiterHealth of an arbiter that has fenced the generation.
const HealthFenced = "fenced"

// These are the only headlines that claim that no write is unaccounted for, and that the loss of a site would lose none.
const (
	HeadlineSafe          = "Every acknowledged write is in both sites"
	HeadlineSafeAfterLoss = HeadlineSafe + ", except those accepted as lost"
)

// SetHeadline derives the headline, advice, severity and degraded flag from the other fields of status.
func SetHeadline(status *twinkvv1.Status) {
	status.Degraded = len(status.DegradedReasons) > 0
	if status.Stale {
		status.Severity = SeverityUnknown
		status.Headline, status.Advice = assessStaleStatus(status)
	} else {
		status.Severity, status.Headline, status.Advice = assessCurrentStatus(status)
		addMissingWrites(status)
	}
}

// addMissingWrites adds the result of past recoveries to the assessment of the present, so that neither hides the other.
func addMissingWrites(status *twinkvv1.Status) {
	open, isOtherwiseSafe := losses.ListOpen(status), status.Severity != SeverityCritical
	if len(open) == 0 {
		isAccepted := func(missing *twinkvv1.MissingWrites) bool {
			return losses.State(missing.State) == losses.StateAccepted || losses.State(missing.State) == losses.StateResolved
		}
		if isOtherwiseSafe && slices.ContainsFunc(status.MissingWrites, isAccepted) {
			status.Headline = HeadlineSafeAfterLoss
		}
		return
	}
	severity, finding := SeverityUnknown, "It is unknown whether a recovery has dropped acknowledged writes"
	if slices.ContainsFunc(open, func(missing *twinkvv1.MissingWrites) bool { return losses.State(missing.State) != losses.StateUnknown }) {
		severity, finding = SeverityCritical, "Acknowledged writes may be missing"
	}
	if isOtherwiseSafe {
		status.Severity, status.Headline = severity, finding
	} else {
		status.Headline += ". " + finding
	}
}

// FormatCount returns, for example, "1 shard" or "20,000 shards".
func FormatCount[Count uint32 | uint64](count Count, noun string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(int(count), noun, "")
}

func assessStaleStatus(status *twinkvv1.Status) (headline, advice string) {
	if status.Fenced {
		return fmt.Sprintf("Generation %d is fenced", status.Generation),
			nextstep.FormatAdvice(status.ClusterName, nextstep.ListSteps(status)) +
				" Then run `twinkv dr promote`, with the flags that the dry run prints. If the promotion has finished, ask a node of the new primary site."
	}
	if status.SwitchoverRunning {
		return "The mode is unknown: no controller leader answers during a switchover", fmt.Sprintf(
			"Either site may be acknowledging writes. Restore the link and the controllers. If that is impossible, ask a node of each site, and follow "+
				"a status that is not stale. If there is none, stop every process of one site, %s", describeFence(status))
	}
	hasPrimaryNode := func(health string) bool {
		return slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool {
			return node.Site == status.PrimarySite && node.Health == health
		})
	}
	if hasPrimaryNode(HealthUp) || hasPrimaryNode(HealthJoining) {
		return "The mode is unknown: no controller leader answers", fmt.Sprintf(
			"Storage nodes of %[1]s are running and may be acknowledging writes. "+
				"If no leader is elected within a few seconds, restart or reconnect the controllers of %[1]s. "+
				"If most of their disks are lost, start them empty and run `twinkv dr recover-controllers --confirm-controllers-lost %[2]s`. "+
				"If one controller and both primary replicas of a shard are lost, the others wait for them: run it too, or start all three empty.",
			status.PrimarySite, status.ClusterName)
	}
	if !hasPrimaryNode(HealthDown) { // A node watches no peer until it is admitted.
		return fmt.Sprintf("The mode is unknown: %s reaches no controller leader", status.Source), fmt.Sprintf(
			"Ask a node of %s. If none answers, see docs/operating/runbook-primary-loss.md.", status.PrimarySite)
	}
	return fmt.Sprintf("The mode is unknown: %s does not answer %s", status.PrimarySite, status.Source), fmt.Sprintf(
		"If only the link is down, %[1]s may be acknowledging writes that %[2]s lacks. "+
			"If %[1]s is lost and no client can reach it, fence it and promote %[2]s: `twinkv dr fence --confirm-primary-fenced %[3]s --no-evidence`. "+
			"For the evidence that can replace the last flag, see docs/operating/runbook-primary-loss.md.",
		status.PrimarySite, status.SecondarySite, status.ClusterName)
}

// assessCurrentStatus returns the gravest finding. The mode alone proves nothing: sync says where writes went
// when they were acknowledged, and not that those disks still exist.
func assessCurrentStatus(status *twinkvv1.Status) (severity, headline, advice string) {
	advice = chooseAdvice(status)
	recoveryAdvice := nextstep.FormatAdvice(status.ClusterName, nextstep.ListSteps(status))
	switch {
	case status.AsyncBlocked:
		// A shard that changes its leader meanwhile is unavailable too, but needs no recovery of its majority.
		return SeverityCritical, "Writes fail: the switch to async is blocked", advice
	case status.UnavailableShardCount > 0:
		return SeverityCritical,
			fmt.Sprintf("%s of %s unavailable; their data is unconfirmed",
				humanize.Comma(int64(status.UnavailableShardCount)), FormatCount(status.ShardCount, "shard")),
			chooseUnavailableAdvice(status)
	case status.Settings.GetWritesHeld():
		return SeverityCritical, "Writes are held", recoveryAdvice
	case len(status.Promotion.GetUnexportedNodes()) > 0:
		return SeverityCritical, "Disks that may hold dropped writes cannot rejoin", recoveryAdvice
	case status.AwaitingRejoin:
		return SeverityCritical, fmt.Sprintf("All data is in %s only", status.PrimarySite), recoveryAdvice
	}
	advice = strings.TrimSpace(advice + " " + recoveryAdvice)
	switch {
	case status.SingleSiteWriteCount == nil:
		return SeverityCritical, describeUnconfirmedShards(status), advice
	case *status.SingleSiteWriteCount > 0:
		return SeverityCritical, "Up to " + FormatCount(*status.SingleSiteWriteCount, "acknowledged write") + " in one site only", advice
	case status.Mode != base.ModeSync.String():
		return SeverityCritical, "New writes may be acknowledged in one site only", advice
	case status.BlockedShardCount > 0:
		return SeverityCritical, "Writes are stalled on " + FormatCount(status.BlockedShardCount, "shard"), advice
	case slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.Health == HealthUp && hasFullDisk(node) }):
		return SeverityCritical, "Puts are refused: a disk is full", advice
	case status.Degraded:
		return SeverityWarning, HeadlineSafe, advice
	default:
		return SeverityOK, HeadlineSafe, recoveryAdvice
	}
}

func describeUnconfirmedShards(status *twinkvv1.Status) string {
	headline := "No second site is confirmed for " + FormatCount(status.UnconfirmedShardCount, "shard")
	if count := status.GetUnreplicatedWriteCount(); count > 0 {
		return fmt.Sprintf("%s; up to %s never reached %s", headline, FormatCount(count, "acknowledged write"), status.SecondarySite)
	}
	return headline
}

func hasFullDisk(node *twinkvv1.NodeStatus) bool {
	return slices.ContainsFunc(node.Alarms, func(raised *twinkvv1.Alarm) bool { return alarm.Kind(raised.Kind) == alarm.KindDiskFull })
}

const restartAdvice = "Restart or reconnect the nodes that are not up."

// chooseUnavailableAdvice advises a restart only if a storage node has failed. Shards are also unavailable
// while they elect their leaders, as after every promotion, and a new controller leader shows each node as down
// until its first report. Status.WaitingFor names `dr import`, and only for shards without a replica.
func chooseUnavailableAdvice(status *twinkvv1.Status) string {
	hasFailedNode := slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool {
		isMember := node.Role == RoleStorage && node.State != "removed" && (!status.AwaitingRejoin || node.Site == status.PrimarySite)
		isSilent := node.Health == HealthDown && node.LastContactMs >= float64(timing.ColdStartGrace.Milliseconds())
		return isMember && (isSilent || node.Health == HealthDiskStalled || node.Health == HealthNetworkStalled)
	})
	page := "docs/operating/runbook-majority-loss.md"
	if status.AwaitingRejoin && !hasFailedNode { // The promotion found no replica of those shards.
		page = "docs/operating/runbook-primary-loss.md"
	}
	deadNames := listDeadNodeNames(status)
	deadSiteIndex := slices.IndexFunc(deadNames, func(name string) bool { return name == status.PrimarySite || name == status.SecondarySite })
	switch {
	case !hasFailedNode:
		return "Wait for the shards to elect their leaders. If they stay unavailable, see " + page + "."
	case status.SwitchoverRunning && deadSiteIndex >= 0:
		return fmt.Sprintf("Restore the link and the nodes of %[1]s. If that is impossible, stop every process of %[1]s, %[2]s",
			deadNames[deadSiteIndex], describeFence(status))
	case len(deadNames) > 0:
		return fmt.Sprintf("%s If that is impossible, make sure that they stay down and run `twinkv dr recover --dead-nodes %s --confirm-nodes-dead %s`. "+
			"A shard that has lost every replica needs one of their disks or a backup instead. If one of their disks is readable, first see %s.",
			restartAdvice, strings.Join(deadNames, ","), status.ClusterName, page)
	default:
		return restartAdvice + " If the shards stay unavailable and those disks are lost, see " + page + "."
	}
}

// describeFence ends a sentence about a site that is stopped during a switchover.
func describeFence(status *twinkvv1.Status) string {
	return "run `twinkv dr fence --confirm-primary-fenced " + status.ClusterName + " --primary-stopped-at TIME`, and promote the other: " +
		"see docs/operating/runbook-primary-loss.md."
}

// listDeadNodeNames returns the value of --dead-nodes: the storage nodes that are down, with the name of a site for all of its nodes.
func listDeadNodeNames(status *twinkvv1.Status) (names []string) {
	for _, site := range []string{status.PrimarySite, status.SecondarySite} {
		var downNames []string
		count := 0
		for _, node := range status.Nodes {
			if node.Site == site && node.Role == RoleStorage && node.State != "removed" {
				if count++; node.Health == HealthDown {
					downNames = append(downNames, node.Name)
				}
			}
		}
		switch {
		case status.AwaitingRejoin && site == status.SecondarySite:
		case len(downNames) == count:
			names = append(names, site)
		default:
			names = append(names, downNames...)
		}
	}
	return names
}

func chooseAdvice(status *twinkvv1.Status) string {
	switch {
	case status.ArbiterHealth == HealthFenced:
		return fmt.Sprintf("An operator has fenced this generation. Ask a node of %s.", status.SecondarySite)
	case status.AsyncBlocked:
		return fmt.Sprintf("The cluster will not switch to async by itself. Restore the link and the nodes of %[1]s, "+
			"or make sure that nobody promotes %[1]s and run `twinkv dr force-async --confirm-no-promotion %[2]s`.", status.SecondarySite, status.ClusterName)
	case !status.Link.GetUp():
		return fmt.Sprintf("Check the link and the nodes of %s.", status.SecondarySite)
	case slices.ContainsFunc(status.Nodes, hasFullDisk):
		return "Free or enlarge the full disks: see docs/operating/runbook-disk.md."
	case len(ListUnhealthyNodes(status)) > 0:
		return restartAdvice
	case status.Maintenance:
		return "End the maintenance to return to sync."
	default:
		return ""
	}
}
