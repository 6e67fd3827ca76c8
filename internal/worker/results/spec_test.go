package results

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A job's nodes, and the jobs that it submits, must read just what its user meant.
func FuzzLinesKeepTheirMeaning(f *testing.F) {
	for _, seed := range [][2]string{{"out", ""}, {"a=b", ""}, {"a=", "c=/d"}, {`"q"`, `\`}, {"\xff, x", "\xfe y"}} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, path, dir string) {
		want := Spec{Path: "/data/x" + path}
		if dir != "" {
			want.Dir = "/scratch/" + dir
		}
		if got, err := parse(want.String()); err == nil {
			assert.Equal(t, want, got)
		} else {
			assert.Regexp(t, "line break|must have under", err.Error())
		}
	})
}

func TestARelativePathStartsWhereItLeadsIntoTheView(t *testing.T) {
	top := t.TempDir()
	require.NoError(t, os.MkdirAll(top+"/mnt/data/lr=1", 0o755))
	require.NoError(t, os.Symlink("mnt/data", top+"/data"))
	at := top + "/data"
	for _, c := range []struct{ from, typed, want string }{
		{"/mnt", "out", "/out"},
		{"", "data/out/", "/out"},
		{"", "mnt/data/out", "/out"},
		{"/data/lr=1", "out", "/lr=1/out"},
		{"/data/lr=1", "../out", "/lr=1/../out"},
	} {
		t.Chdir(top + c.from)
		specs, err := Resolve([]string{c.typed}, at)
		require.NoError(t, err)
		assert.Equal(t, []Spec{{Path: at + c.want}}, specs)
		read, err := Read(Lines(specs), at)
		require.NoError(t, err)
		assert.Equal(t, specs, read)
	}
}

func TestTheDefaultPlaceIsTheUsersOwn(t *testing.T) {
	place, at := t.TempDir(), t.TempDir()
	dirs := Site{Place: place, UID: 7, At: at, Subtree: "projects/vision"}.Dirs([]Spec{{Path: at + "/a/../out"}})
	require.Equal(t, []Dir{{Path: place + "/7/projects/vision/out", Own: place + "/7"}}, dirs)

	require.NoError(t, os.Chmod(place, 0o777))
	_, err := dirs[0].Open(at)
	require.ErrorContains(t, err, "sticky")
	require.NoError(t, os.Chmod(place, os.ModeSticky|0o777))
	dir, err := dirs[0].Open(at)
	require.NoError(t, err)
	dir.Close()
	own, err := os.Stat(place + "/7")
	require.NoError(t, err)
	assert.Equal(t, os.ModeDir|0o700, own.Mode())
}
