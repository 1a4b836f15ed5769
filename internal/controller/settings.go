package controller

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

func (l *leader) updateSettings(update *twinkvv1.Settings) (*controlpb.Change, string, error) {
	next := proto.CloneOf(l.state.stored.Settings)
	proto.Merge(next, update)
	if err := controlpb.ValidateSettings(next); err != nil {
		return nil, "", status.Error(codes.InvalidArgument, err.Error())
	}
	changes := controlpb.DescribeSettingsChange(l.state.stored.Settings, next)
	if len(changes) == 0 {
		return nil, "the settings already have these values", nil
	}
	modeState := l.state.mode
	modeState.ChangeLease(l.state.settings.AsyncAfter, controlpb.DecodeSettings(next).AsyncAfter)
	return &controlpb.Change{Settings: next, Mode: encodeMode(&modeState)}, "changed " + strings.Join(changes, ", "), nil
}
