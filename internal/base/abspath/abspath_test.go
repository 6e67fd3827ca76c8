package abspath

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDotsGoUpFromWhereALinkLeads(t *testing.T) {
	top := t.TempDir()
	require.NoError(t, os.MkdirAll(top+"/project/code", 0o755))
	require.NoError(t, os.Symlink("project/code", top+"/link"))
	t.Chdir(top + "/link")
	for path, want := range map[string]string{
		top + "/link/../data": "/project/data",
		"../data/":            "/project/data",
		"..":                  "/project",
		"../../link/./a":      "/link/a",
		"..a/b..":             "/link/..a/b..",
		".":                   "/link",
	} {
		got, err := Of(path)
		require.NoError(t, err, path)
		require.Equal(t, top+want, got, path)
	}
	_, err := Of("missing/../a")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
