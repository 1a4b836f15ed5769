package leader

import (
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/alarm"
)

const alarmLongLease alarm.Kind = "long-lease"

func (l *Leader) updateSettings(update *twinkvv1.Settings) (*controlpb.Change, string, error) {
	next := proto.CloneOf(l.state.Stored.Settings)
	proto.Merge(next, update)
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
