package workload

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseSpec checks that an accepted workload can choose its operations.
func FuzzParseSpec(f *testing.F) {
	for _, name := range ListBuiltinNames() {
		text, err := os.ReadFile("builtin/" + name + ".toml")
		require.NoError(f, err)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if spec, err := parseSpec(text); err == nil {
			generator := newGenerator(&keySpace{spec: spec}, rand.New(rand.NewPCG(1, 1)))
			require.Less(t, generator.chooseOperation(), len(spec.Operations))
		}
	})
}
