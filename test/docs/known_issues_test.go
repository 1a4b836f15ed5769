package docs

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	declaredIssuePattern = regexp.MustCompile(`(?m)^func (TestKnownIssue\w+)`)
	listedIssuePattern   = regexp.MustCompile(`TestKnownIssue\w+`)
)

func TestReadmeListsEveryKnownIssue(t *testing.T) {
	files := os.DirFS("../..")
	var declaredNames []string
	require.NoError(t, fs.WalkDir(files, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(files, filePath)
		for _, match := range declaredIssuePattern.FindAllSubmatch(source, -1) {
			declaredNames = append(declaredNames, string(match[1]))
		}
		return err
	}))
	readme, err := readProse(files, "README.md")
	require.NoError(t, err)
	require.ElementsMatch(t, declaredNames, listedIssuePattern.FindAllString(readme, -1))
}
