package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const programSource = `package main

const limit = 7

type counter struct{ total int }

func (c *counter) addValues(values ...int) {
	for _, value := range values {
		c.total += value
	}
}

func scaleValue(value, factor int) int { return value * factor }

func getOffset(_ int) int { return 100 }

func main() {
	var c counter
	c.addValues(1, 2)
	print(c.total, " ", scaleValue(limit, 2), " ", getOffset(0))
}
`

func TestOverlayRunsOnlyActiveMutation(t *testing.T) {
	inputDirectory, outputDirectory := t.TempDir(), t.TempDir()
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("go.mod", []byte("module example\n"), 0o600))
	require.NoError(t, os.WriteFile("main.go", []byte(programSource), 0o600))
	for name, replacements := range map[string][]string{
		"method":            {"+=", "-="},
		"two-functions":     {"+=", "=", "value * factor", "value - factor"},
		"constant":          {"+=", "-=", "= 7", "= 8"},
		"signature":         {"value, factor", "factor, value"},
		"unnamed-parameter": {"100", "200"},
	} {
		mutated := strings.NewReplacer(replacements...).Replace(programSource)
		require.NoError(t, os.Mkdir(filepath.Join(inputDirectory, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(inputDirectory, name, "main.go"), []byte(mutated), 0o600))
	}
	names, err := mergeDirectory(inputDirectory, outputDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{"method", "two-functions"}, names)
	for name, expected := range map[string]string{"": "3 14 100", "constant": "3 14 100", "method": "-3 14 100", "two-functions": "2 5 100"} {
		t.Setenv("TWINKV_MUTATION", name)
		output, err := exec.CommandContext(t.Context(), "go", "run", "-overlay", filepath.Join(outputDirectory, "overlay.json"), ".").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, expected, string(output), "mutation=%q", name)
	}
}
