package lint

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

const modulePrefix = "github.com/puvela/twinkv/"

var loadOnce = sync.OnceValues(func() ([]*packages.Package, error) {
	mode := packages.NeedName | packages.NeedImports | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	return packages.Load(&packages.Config{Mode: mode, Dir: "../.."}, "./api/...", "./client/...", "./internal/...")
})

// loadPackages returns the product's packages, without their tests, by their path in the module.
func loadPackages(t *testing.T) map[string]*packages.Package {
	loaded, err := loadOnce()
	require.NoError(t, err)
	require.NotEmpty(t, loaded)
	byPath := map[string]*packages.Package{}
	for _, loadedPackage := range loaded {
		require.Empty(t, loadedPackage.Errors)
		byPath[strings.TrimPrefix(loadedPackage.PkgPath, modulePrefix)] = loadedPackage
	}
	return byPath
}

// listModuleImports returns the paths of the module's own packages that source imports.
func listModuleImports(source *packages.Package) (paths []string) {
	for importPath := range source.Imports {
		if path, isInModule := strings.CutPrefix(importPath, modulePrefix); isInModule {
			paths = append(paths, path)
		}
	}
	return paths
}

// isWithin reports whether path is one of directories, or is below one.
func isWithin(path string, directories ...string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool {
		return strings.HasPrefix(path+"/", directory+"/")
	})
}
