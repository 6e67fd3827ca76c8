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

func TestTheManualsLinksWork(t *testing.T) {
	top := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/formats/*.md"} {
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
