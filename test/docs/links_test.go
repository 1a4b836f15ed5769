// Package docs checks the repository's Markdown files.
package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)[^)]*\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	// GitHub omits link targets and punctuation from the anchor of a heading.
	omittedPattern = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN_ -]`)
)

// readProse returns a page without its code blocks.
func readProse(files fs.FS, page string) (string, error) {
	content, err := fs.ReadFile(files, page)
	return codeBlockPattern.ReplaceAllString(string(content), ""), err
}

func listAnchors(prose string) map[string]bool {
	anchors := map[string]bool{}
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		slug := strings.ReplaceAll(omittedPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		anchor := slug
		for suffix := 1; anchors[anchor]; suffix++ {
			anchor = fmt.Sprint(slug, "-", suffix)
		}
		anchors[anchor] = true
	}
	return anchors
}

// isResolvable accepts every absolute URL.
func isResolvable(files fs.FS, page, link string) bool {
	parsed, err := url.Parse(link)
	if err != nil || parsed.IsAbs() {
		return err == nil
	}
	target := page
	if parsed.Path != "" {
		target = path.Join(path.Dir(page), parsed.Path)
	}
	if parsed.Fragment == "" {
		_, err := fs.Stat(files, target)
		return err == nil
	}
	prose, err := readProse(files, target)
	return err == nil && listAnchors(prose)[parsed.Fragment]
}

func findBrokenLinks(t *testing.T, files fs.FS) (broken []string, linkCount int) {
	require.NoError(t, fs.WalkDir(files, ".", func(page string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || page == ".git" || page == "dist"):
			return fs.SkipDir
		case path.Ext(page) != ".md":
			return nil
		}
		prose, err := readProse(files, page)
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(prose, ""), -1) {
			linkCount++
			if !isResolvable(files, page, match[1]) {
				broken = append(broken, page+": "+match[1])
			}
		}
		return err
	}))
	return broken, linkCount
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	broken, linkCount := findBrokenLinks(t, os.DirFS("../.."))
	require.Empty(t, broken)
	require.Positive(t, linkCount)
}

func TestBrokenLinksAreFound(t *testing.T) {
	broken, _ := findBrokenLinks(t, fstest.MapFS{
		"a.md": {Data: []byte("# 1. Run `dr fence`\n# Step\n# Step\n```\n# comment\n[x](code.md)\n```\n")},
		"docs/b.md": {Data: []byte("[x](../a.md#1-run-dr-fence) [x](../a.md#step-1) `[x](span.md)` [x](https://example.invalid)\n" +
			"[x](a.md) [x](../a.md#comment) [`x`](#step)")},
	})
	require.Equal(t, []string{"docs/b.md: a.md", "docs/b.md: ../a.md#comment", "docs/b.md: #step"}, broken)
}

func TestReadmeListsEveryPage(t *testing.T) {
	files := os.DirFS("../..")
	readme, err := readProse(files, "README.md")
	require.NoError(t, err)
	pages, err := fs.Glob(files, "docs/*/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	var unlisted []string
	for _, page := range pages {
		if !strings.Contains(readme, "]("+page+")") {
			unlisted = append(unlisted, page)
		}
	}
	require.Empty(t, unlisted)
}
