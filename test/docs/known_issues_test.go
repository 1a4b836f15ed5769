package docs

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	declaredTestPattern = regexp.MustCompile(`(?m)^func (Test\w+)`)
	citedTestPattern    = regexp.MustCompile("`(Test[A-Z]\\w+)`")
	listedIssuePattern  = regexp.MustCompile(`TestKnownIssue\w+`)
)

// collectMatches returns the first group of each match of pattern in the files below root whose names end with suffix.
func collectMatches(t *testing.T, root, suffix string, pattern *regexp.Regexp) (names []string) {
	files := os.DirFS("../..")
	require.NoError(t, fs.WalkDir(files, root, func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, suffix) {
			return err
		}
		source, err := fs.ReadFile(files, filePath)
		for _, match := range pattern.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	}))
	return names
}

func TestManualCitesOnlyExistingTests(t *testing.T) {
	declaredNames := collectMatches(t, ".", "_test.go", declaredTestPattern)
	citedNames := slices.Concat(collectMatches(t, "docs", ".md", citedTestPattern), collectMatches(t, "test", ".md", citedTestPattern))
	require.Empty(t, slices.DeleteFunc(citedNames, func(name string) bool {
		return slices.Contains(declaredNames, name)
	}))
}

func TestReadmeListsEveryKnownIssue(t *testing.T) {
	declaredNames := slices.DeleteFunc(collectMatches(t, ".", "_test.go", declaredTestPattern), func(name string) bool {
		return !listedIssuePattern.MatchString(name)
	})
	readme, err := readProse(os.DirFS("../.."), "README.md")
	require.NoError(t, err)
	require.ElementsMatch(t, declaredNames, listedIssuePattern.FindAllString(readme, -1))
}
