package config

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestControllerAcceptsEverySettingOfValidFile(t *testing.T) {
	for lines, isValid := range map[string]bool{
		`repair_after = "8760h"`: true, `recover_after = "8760h"`: true, `max_write_stall = "720h"`: true,
		`repair_after = "900000h"`: false, `recover_after = "900000h"`: false, `max_write_stall = "721h"`: false,
		"async_after = \"2.0001s\"\nmax_write_stall = \"2.0009s\"": false,
	} {
		cluster, err := Parse(samplePath, []byte(regexp.MustCompile(`async_after = .*`).ReplaceAllString(readSample(t), lines)))
		require.Equal(t, isValid, err == nil, "%s: %v", lines, err)
		if isValid {
			require.NoError(t, controlpb.ValidateSettings(controlpb.EncodeSettings(cluster.Settings)))
		}
	}
}

func TestControllerCountFitsRaftGroup(t *testing.T) {
	text := readSample(t)
	addController := func(id int) {
		text += fmt.Sprintf("\n[[controller]]\nid = %d\nname = \"added-%[1]d\"\nsite = \"east\"\nhost = \"10.0.9.%[1]d\"\n", id)
	}
	for index := range raft.MaxMemberCount - strings.Count(text, "[[controller]]") {
		addController(200 + index)
	}
	parseText(t, text)
	addController(250)
	_, err := Parse(samplePath, []byte(text))
	require.ErrorContains(t, err, "17 [[controller]] tables")
}
