package zfs

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// scan returns a hold's files by their paths.
func (s *site) scan(held driver.Snapshot) map[string]tree.Attr {
	s.t.Helper()
	var mu sync.Mutex
	files := map[tree.Ino]tree.Entry{}
	require.NoError(s.t, s.driver.Scan(s.t.Context(), held.UUID, func(batch []driver.File) error {
		mu.Lock()
		defer mu.Unlock()
		for _, f := range batch {
			files[f.Attr.Ino] = tree.Entry{Link: f.Links[0], Attr: f.Attr}
		}
		return nil
	}))
	byPath := map[string]tree.Attr{}
	for _, f := range files {
		name := f.Name
		for dir := files[f.Parent]; dir.Name != ""; dir = files[dir.Parent] {
			name = path.Join(dir.Name, name)
		}
		byPath[name] = f.Attr
	}
	return byPath
}

func namesOf(files map[string]tree.Attr) string {
	return strings.TrimSpace(strings.Join(slices.Sorted(maps.Keys(files)), " "))
}

// take runs a script, and returns the files of the next hold.
func (s *site) take(script string) map[string]tree.Attr {
	s.t.Helper()
	s.shell(script)
	held, err := s.driver.Take(s.t.Context())
	require.NoError(s.t, err)
	return s.scan(held)
}

// refuses runs a script, after which Take must fail.
func (s *site) refuses(script, why string) {
	s.t.Helper()
	s.shell(script)
	_, err := s.driver.Take(s.t.Context())
	require.ErrorContains(s.t, err, why)
}

func requireUnreadable(t *testing.T, a tree.Attr) {
	t.Helper()
	require.Equal(t, []tree.Xattr{{Name: tree.UnreadableXattr}}, a.Xattrs)
}

func TestAChildStaysUnderALongName(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "mkdir -m 700 projects; zfs create -o mountpoint=/$D/projects/alpha $D/alpha; echo one >projects/alpha/f")
	long := strings.Repeat("蛋", 80)
	require.Empty(t, f.step("mkdir -p "+long+"/"+long+"; mv projects "+long+"/"+long+"/"+long))
	f.h.Restart(func() {})
	require.Equal(t, f.last.Files, f.h.Scan(f.last))

	// Past the limit, the way to it gives errors.
	deep := strings.Repeat(long+"/", 7) + long
	files := f.take("mkdir -p x/" + deep + "; mv " + long + " x/" + deep)
	requireUnreadable(t, files["x/"+deep+"/"+long])
	require.NotContains(t, namesOf(files), "alpha")
	require.Contains(t, f.driver.Problems()[0].What, "/alpha can't be read")
	f.shell("mv x/" + deep + "/" + long + "/" + long + "/" + long + " projects")
}

func TestAChildIsWhereItsMountPointWasAtTheInstant(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.shell("mkdir a; zfs create -o mountpoint=/$D/a/child $D/child; touch a/child/f")
	s.harness()
	s.take("")
	from, to := s.live()+"/a", s.live()+"/b"
	defer race(t, func() error {
		from, to = to, from
		return os.Rename(to, from)
	})()
	for range 12 {
		require.Contains(t, []string{"a a/child a/child/f", "b b/child b/child/f"}, namesOf(s.take("")))
	}
}

// ZFS puts off the second snapshot of a dataset in one transaction, and its answer still blames that one.
func TestTheSitesOwnSnapshotsSpoilNoChild(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.shell("zfs create $D/child; touch child/f")
	s.harness()
	other := func() error {
		_, err := s.driver.pool.run(iocSnapshot, s.pool, nvlist{"snaps": nvlist{fmt.Sprint(s.config.Dataset, "/child@", serial.Add(1)): true}})
		return err
	}
	var group errgroup.Group
	for range 8 {
		for range 6 {
			group.Go(other)
		}
		name := fmt.Sprint("@", serial.Add(1))
		refused, err := s.driver.forAllBut(iocSnapshot, []string{s.config.Dataset + name, s.config.Dataset + "/child" + name}, nvlist{})
		require.NoError(t, errors.Join(err, group.Wait()))
		require.Empty(t, refused)
	}
	defer race(t, other)()
	require.Equal(t, "child child/f", namesOf(s.take("")))
}

func TestTheMountOnTopIsInTheTree(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.harness()
	require.Equal(t, "m m/new", namesOf(s.take("zfs create -o mountpoint=/$D/m $D/v1; touch m/old; zfs create -o mountpoint=/$D/m $D/v2; touch m/new")))
	require.Contains(t, s.driver.Notes()[0], "/v1")
	require.Equal(t, "m m/old", namesOf(s.take("umount m; zfs set canmount=noauto $D/v2")))
}

func TestAnExcludedParentKeepsItsChildClosed(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.harness()
	files := s.take("zfs create -o farsnap:exclude=on $D/clinic; zfs create -o farsnap:exclude=off $D/clinic/results; touch clinic/results/f; chmod 700 clinic")
	require.Equal(t, "clinic clinic/results clinic/results/f", namesOf(files))
	require.EqualValues(t, 0o40700, files["clinic"].Mode)
	require.Contains(t, strings.Join(s.driver.Notes(), ""), "only root can reach")
	require.EqualValues(t, 0o40755, s.take("chmod 755 clinic")["clinic"].Mode)
	require.NoError(t, setACL(s.live()+"/clinic"))
	require.EqualValues(t, 0o40700, s.take("chmod 755 clinic")["clinic"].Mode)
}

func TestAChildThatZFSWontSnapshotStopsNoOther(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "zfs create -o quota=6M -o refreservation=4M $D/lab; zfs create $D/other")
	files := f.take("head -c 3500000 /dev/urandom >lab/f; zpool sync $P; touch other/f")
	require.Equal(t, "lab other other/f", namesOf(files))
	requireUnreadable(t, files["lab"])
	require.Contains(t, f.driver.Problems()[0].What, "/lab can't be read: ZFS refuses to snapshot it")
	f.h.Restart(func() {})
	require.Equal(t, files, f.scan(f.requireHolds(2)[1]))
	require.Equal(t, map[string]bool{"lab/f": false, "other/f": false}, f.step("zfs set refreservation=none $D/lab"))
	require.Empty(t, f.driver.Problems())

	f.shell("zfs create $P/sender; head -c 600000 /dev/urandom >/$P/sender/f; zfs snapshot $P/sender@1")
	require.Equal(t, map[string]bool{"new": false}, f.step("zfs send $P/sender@1 | head -c 300000 | zfs receive -s $D/imported || true; touch new"))
	require.Equal(t, map[string]bool{"imported/f": false}, f.step("zfs send -t $(zfs get -Ho value receive_resume_token $D/imported) | zfs receive $D/imported; zfs mount $D/imported || true"))
}

func TestAChildWhoseNameLeavesNoRoomStopsNoOther(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.harness()
	long := strings.Repeat("x", 230)
	files := s.take("zfs create $D/" + long + "; zfs create $D/short; touch short/f")
	require.Equal(t, "short short/f "+long, namesOf(files))
	requireUnreadable(t, files[long])
	require.Contains(t, s.driver.Problems()[0].What, "name is too long")
}
