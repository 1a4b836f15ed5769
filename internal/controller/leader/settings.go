package leader

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

const alarmLongLease alarm.Kind = "long-lease"

func (l *Leader) updateSettings(update *twinkvv1.Settings) (*controlpb.Change, string, error) {
	next := proto.CloneOf(l.state.Stored.Settings)
	proto.Merge(next, update)
	var err error
	if next.RevokedNames, err = addRevokedNames(&l.state.Settings, update.GetRevokedNames(), l.state.Topology); err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	if err := checkFeedUpdate(update, l.state.Topology); err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	if update.GetDropAsyncHistory() {
		if err := version.CheckFeature("drop_async_history", l.state.Topology.ClusterVersion, version.V6); err != nil {
			return nil, "", status.Error(codes.InvalidArgument, err.Error())
		}
	}
	if err := checkArbiterName(&l.state.Settings, controlpb.DecodeSettings(next), l.state.Topology); err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	next.FeedRetainedEpochs, next.FeedVersion6Epoch = l.state.Stored.Settings.FeedRetainedEpochs, l.state.Stored.Settings.FeedVersion6Epoch
	if err := controlpb.ValidateSettings(next); err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	changes := controlpb.DescribeSettingsChange(l.state.Stored.Settings, next)
	if len(changes) == 0 {
		return nil, "the settings already have these values", nil
	}
	modeState := l.state.Mode
	if next.AsyncAfterMs != l.state.Stored.Settings.AsyncAfterMs {
		modeState.LimitLeases(l.state.Settings.AsyncAfter)
	}
	return &controlpb.Change{Settings: next, Mode: metadata.EncodeMode(&modeState)}, "changed " + strings.Join(changes,
		", "), nil
}

func checkFeedUpdate(update *twinkvv1.Settings, current *topology.Topology) error {
	if update.GetFeedRetentionMs() == 0 {
		return nil
	}
	return version.CheckFeature("the change feed", current.ClusterVersion, version.V5)
}

// checkArbiterName accepts a revoked name only if the arbiter has it already, as an earlier release has allowed.
func checkArbiterName(previous *topology.Settings, next topology.Settings, current *topology.Topology) error {
	if name := next.GetArbiterName(); name != previous.GetArbiterName() && next.RevokedNames.Contains(name) {
		return fmt.Errorf("arbiter_name=%q is revoked; give the arbiter a certificate with another name, and pass that as --arbiter-name", name)
	}
	if next.ArbiterName == previous.ArbiterName {
		return nil
	}
	return version.CheckFeature("arbiter_name", current.ClusterVersion, version.V6)
}

// These bound the settings, which each node stores. X.509 has the same limit for a common name, in characters.
const (
	maxRevokedNameCount  = 1000
	maxRevokedNameLength = 64
)

// addRevokedNames returns those of settings, followed by those of added that they lack.
func addRevokedNames(settings *topology.Settings, added []string, current *topology.Topology) ([]string, error) {
	revoked := settings.RevokedNames.List()
	for _, name := range added {
		if err := version.CheckFeature("a revocation", current.ClusterVersion, version.V5); err != nil {
			return nil, err
		}
		switch {
		case name == "" || utf8.RuneCountInString(name) > maxRevokedNameLength || strings.ContainsFunc(name, unicode.IsControl):
			return nil, fmt.Errorf("name=%.80q, expected 1 to %d printable characters", name, maxRevokedNameLength)
		case slices.Contains(revoked, name):
		case current.IsNameInUse(name, settings):
			return nil, fmt.Errorf("name=%q is a member of the cluster; first run `twinkv node remove`, or give the arbiter "+
				"another certificate and run `twinkv settings set --arbiter-name NAME`", name)
		case len(revoked) >= maxRevokedNameCount:
			return nil, fmt.Errorf("the cluster has %d revoked names, which is the limit; replace the authority instead", len(revoked))
		default:
			revoked = append(revoked, name)
		}
	}
	return revoked, nil
}

// updateLeaseAlarm names the nodes whose leases would delay a switch to async beyond async_after.
func (l *Leader) updateLeaseAlarm() {
	asyncAfter := l.state.Settings.AsyncAfter
	var names []string
	for _, limit := range l.state.Mode.LeaseLimits {
		if limit.Duration > asyncAfter {
			names = append(names, l.state.Topology.FindNode(limit.Node).Name)
		}
	}
	if len(names) == 0 {
		l.clusterAlarms.Clear(alarmLongLease)
		return
	}
	l.clusterAlarms.Raise(alarmLongLease, fmt.Sprintf(
		"a switch to async may take up to %s instead of async_after=%s, "+
			"until the earlier leases expire or their holders answer: %s",
		l.state.Mode.ComputeLongestLease(asyncAfter), asyncAfter, strings.Join(names, ", ")))
}
