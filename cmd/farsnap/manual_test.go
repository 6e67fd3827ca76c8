package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	markdownLink = regexp.MustCompile(`\]\(([^):]+)\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchor  = regexp.MustCompile(`[^\w -]`)
)

// anchors returns the names by which links reach a page's headings.
func anchors(page []byte) (names []string) {
	for _, match := range heading.FindAllSubmatch(page, -1) {
		name := notInAnchor.ReplaceAllString(strings.ToLower(string(match[1])), "")
		names = append(names, strings.ReplaceAll(name, " ", "-"))
	}
	return names
}

// The architecture page sends readers to functions, as in `Catalog.Fold` (`catalog/fold.go`).
func TestTheArchitecturesFunctionsAreWhereItSays(t *testing.T) {
	page, err := os.ReadFile("../../docs/internals/architecture.md")
	require.NoError(t, err)
	places := regexp.MustCompile("`(?:\\w+\\.)?(\\w+)`\\s\\(`([\\w/]+\\.go)`\\)").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, places)
	for _, place := range places {
		code, err := os.ReadFile("../../internal/" + place[2])
		if assert.NoError(t, err) {
			declared := regexp.MustCompile(`(?m)^func (\(.*?\) )?` + place[1] + `\(`).Match(code)
			assert.True(t, declared, "%s has no function %s", place[2], place[1])
		}
	}
}

func TestTheManualsLinksWork(t *testing.T) {
	top := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md"} {
		pages, err := fs.Glob(top, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages)
		for _, page := range pages {
			text, err := fs.ReadFile(top, page)
			require.NoError(t, err)
			for _, link := range markdownLink.FindAllStringSubmatch(string(text), -1) {
				file, anchor, _ := strings.Cut(link[1], "#")
				target := page
				if file != "" {
					target = path.Join(path.Dir(page), file)
				}
				_, err := fs.Stat(top, target)
				if assert.NoError(t, err, page) && anchor != "" {
					linked, err := fs.ReadFile(top, target)
					require.NoError(t, err)
					assert.Contains(t, anchors(linked), anchor, "%s links to %s", page, link[1])
				}
			}
		}
	}
}
