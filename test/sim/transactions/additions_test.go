package transactions

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestManyAdditionsNeedClusterVersion5(t *testing.T) {
	for clusterVersion, expected := range map[version.Version]command.Code{version.V4: command.CodeInvalid, version.V5: command.CodeOK} {
		simtest.RunScenario(t, sim.Options{Seed: 1, Versions: version.Range{Min: version.V4, Max: clusterVersion}}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			f := &fixture{Cluster: c, t: t}
			request := f.makeRequest(command.Command{Writes: slices.Repeat([]command.Write{f.makeAddition(0, 0)}, command.Version4MaxAdditionCount+1)})
			require.NoError(t, command.ValidateRequest(&request, c.Options.ShardCount, &command.Command{}))
			require.Equal(t, expected, f.waitForResponse(f.startCall(request)).Code)
		})
	}
}
