package results

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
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
	for _, c := range []struct{ from, start, typed, want string }{
		{"/mnt", at + "/lr=1", "out", "/lr=1/out"},
		{"/mnt", "data/lr=1", "out", "/lr=1/out"},
		{"/data/lr=1", "/elsewhere", "out", "/lr=1/out"},
		{"/mnt", "", "out", "/out"},
		{"", "", "data/out/", "/out"},
		{"", "", "mnt/data/out", "/out"},
		{"/data/lr=1", "", "out", "/lr=1/out"},
		{"/data/lr=1", "", "../out", "/lr=1/../out"},
	} {
		t.Chdir(top + c.from)
		specs, err := Resolve([]string{c.typed}, c.start, at)
		require.NoError(t, err)
		assert.Equal(t, []Spec{{Path: at + c.want}}, specs)
		read, err := Read(Lines(specs), at)
		require.NoError(t, err)
		assert.Equal(t, specs, read)
	}
}

func TestTheDefaultPlaceIsTheUsersOwn(t *testing.T) {
	place, at := t.TempDir(), t.TempDir()
	dirs := Dirs(&config.Config{Agent: &config.Agent{Results: place}}, 7, []Spec{{Path: at + "/link"}, {Path: at + "/out"}})
	binds, err := Binds(dirs, []*pb.ResultsPlace{{Path: []byte("out")}, {Path: []byte("out")}}, "projects/vision")
	require.NoError(t, err)
	require.Equal(t, []Bind{{Place: "out", Dir: Dir{Path: place + "/7/projects/vision/out", Own: place + "/7"}}}, binds)

	require.NoError(t, os.Chmod(place, 0o777))
	_, err = binds[0].Dir.Open(at)
	require.ErrorContains(t, err, "sticky")
	require.NoError(t, os.Chmod(place, os.ModeSticky|0o777))
	dir, err := binds[0].Dir.Open(at)
	require.NoError(t, err)
	dir.Close()
	own, err := os.Stat(place + "/7")
	require.NoError(t, err)
	assert.Equal(t, os.ModeDir|0o700, own.Mode())
}
