package lint

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// layers lists the directories of each layer, lowest first. A package imports only its own layer and lower ones.
var layers = [][]string{
	{"internal/core"},
	{"internal/protocol"},
	{"internal/periodic"},
	{"internal/storage"},
	{"api"},
	{"internal/arbiter", "internal/controller", "internal/failover", "internal/node", "internal/recovery"},
	{"internal/net", "internal/config"},
	{"client"},
	{"internal/server", "internal/ops"},
	{"internal/daemon"},
	{"internal/dev"},
	{"internal/cli"},
}

func findLayerIndex(path string) int {
	return slices.IndexFunc(layers, func(directories []string) bool { return isWithin(path, directories...) })
}

func TestImportsPointDownward(t *testing.T) {
	for path, source := range loadPackages(t) {
		layerIndex := findLayerIndex(path)
		assert.GreaterOrEqual(t, layerIndex, 0, "%s belongs to no layer", path)
		for _, imported := range listModuleImports(source) {
			if findLayerIndex(imported) > layerIndex {
				t.Errorf("%s imports %s, which is in a higher layer", path, imported)
			}
		}
	}
}

// importBans lists, within one layer, the directories that the packages of an importer must not import.
var importBans = []struct {
	importers, banned, allowed []string
}{
	{importers: []string{"internal/controller"}, banned: []string{"internal/failover"}},
	{importers: []string{"internal/failover"}, banned: []string{"internal/controller"}, allowed: []string{"internal/controller/controlpb"}},
	{importers: []string{"internal/recovery"}, banned: []string{"internal/failover", "internal/node"}},
	// A storage node contains no procedure of the operator's process.
	{
		importers: []string{"internal/node", "internal/failover/participant"}, banned: []string{"internal/failover"},
		allowed: []string{"internal/failover/failoverpb", "internal/failover/participant"},
	},
}

func TestRecoveryPackagesAreSeparateByProcess(t *testing.T) {
	for path, source := range loadPackages(t) {
		for _, imported := range listModuleImports(source) {
			for _, ban := range importBans {
				if isWithin(path, ban.importers...) && isWithin(imported, ban.banned...) && !isWithin(imported, ban.allowed...) {
					t.Errorf("%s imports %s, expected no import of %v", path, imported, ban.banned)
				}
			}
			isOperatorPackage := isWithin(path, "internal/failover") && !isWithin(path, "internal/failover/participant", "internal/failover/failovertest")
			if isOperatorPackage && isWithin(imported, "internal/node", "internal/failover/participant") {
				t.Errorf("%s runs in the operator's process, but imports %s", path, imported)
			}
		}
	}
}

func TestClientReachesOnlyPortablePackages(t *testing.T) {
	byPath := loadPackages(t)
	reached := []string{"client"}
	for index := 0; index < len(reached); index++ {
		for _, imported := range listModuleImports(byPath[reached[index]]) {
			switch {
			case !isWithin(imported, "api", "client", "internal/core", "internal/net"), isWithin(imported, "internal/net/transport"):
				t.Errorf("the client reaches %s through %s", imported, reached[index])
			case !slices.Contains(reached, imported):
				reached = append(reached, imported)
			}
		}
	}
}
