package zfs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

func TestMountsBelowEveryMountOfTheTopAreForeign(t *testing.T) {
	hosts := map[string]string{}
	for _, f := range surveyOf([]string{
		"t /t", "t/a /t/a", "t/out /t/out", "other /t/first",
		"t /users", "t/a /users/a", "t/out /users/out", "other /users/second", "other /users/a/third", "t@x /users/.zfs/snapshot/x",
		"t/a /sandbox", "other /sandbox/tmp",
	}, "t /t", "t/a /t/a", "t/out /t/out on yes").arrange().foreign {
		hosts[f.path] = f.host + " " + f.within
	}
	require.Equal(t, map[string]string{"first": "t first", "second": "t second", "a/third": "t/a third"}, hosts)
}

func TestGapsAreTheFilesThatMountsCover(t *testing.T) {
	s := newSite(t, newPool(t), "")
	s.harness()
	users := t.TempDir()
	s.shell(`zfs create $D/child; mkdir -p near deep/far child/inner; touch file over
		mount -o rbind /$D ` + users + `; mount --make-rprivate ` + users + `
		mount -t tmpfs tmpfs /$D/near; mount -o bind /$D/over /$D/file
		mount -t tmpfs tmpfs ` + users + `/deep/far; mount -t tmpfs tmpfs ` + users + `/child/inner`)
	defer s.shell("umount -l " + users + "; umount /$D/near /$D/file")
	held, err := s.driver.Take(t.Context())
	require.NoError(t, err)
	gaps, err := s.driver.Gaps(t.Context(), held.UUID)
	require.NoError(t, err)
	files, want := s.scan(held), map[tree.Ino]string{}
	for _, path := range []string{"near", "file", "deep/far", "child/inner"} {
		want[files[path].Ino] = path
	}
	require.Equal(t, want, gaps.Paths)
	want[0] = "child"
	for ino, path := range want {
		found, err := s.driver.InoAt(held.UUID, path)
		require.NoError(t, err)
		require.Equal(t, ino, found, path)
	}
	s.driver.config.Follow, s.driver.base = "*", "" // as before any adoption
	points, err := s.driver.MountPoints()
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"near", "file", "deep/far", "child/inner"}, points)
}

func TestAMountIsForeignWhateverIsUnderIt(t *testing.T) {
	var paths []string
	for _, f := range surveyOf([]string{
		"t /t", "auto /t/a", "other /t/a", "t/b /t/b", "other /t/b", "other /t/c",
	}, "t /t", "t/b /t/b", "t/c /t/c").arrange().foreign {
		paths = append(paths, f.host+" "+f.path)
	}
	require.Equal(t, []string{"t a", "t b", "t c"}, paths)
}

func TestOnlyAClearWordExcludesAChild(t *testing.T) {
	s := surveyOf(nil, "t /t", "t/a /t/a on false", "t/b /t/b on TRUE", "t/c /t/c on of")
	require.Equal(t, map[string]string{"": "t", "a": "t/a", "c": "t/c"}, s.paths())
	require.Len(t, s.arrange().problems(), 1)
}

func TestACoveredMountIsNoMountPoint(t *testing.T) {
	table := surveyOf([]string{"other /t/under", "t /t", "other /t/a/under", "t/a /t/a", "other /t/a/over", "auto /t/b", "other /t/b", "t@x /t/.zfs/snapshot/x"}).table
	require.Equal(t, []string{"b", "a/over"}, foreignPoints(table, "t", "/t"))
}
