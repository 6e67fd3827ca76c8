package view

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestARegionLeavesOutAFewStrayFiles(t *testing.T) {
	for files, region := range map[string]string{
		"env/lib/a/x env/lib/b/y env/lib/b/z home/train.py": "env/lib",
		"env/a env/b code/c code/d":                         ".",
		"a b":                                               ".",
		"/a/b /c/d":                                         ".",
	} {
		assert.Equal(t, region, aboveMost(strings.Fields(files)), files)
	}
}
