package zfs

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

// hang is no speed limit: it only ends a test that hangs.
const hang = 5 * time.Minute

// needZFS keeps the tests that make pools to the machine that is built for them.
func needZFS(t *testing.T) {
	if os.Getenv("FARSNAP_ZFS_MACHINE") == "" {
		t.Skip("run scripts/test-zfs")
	}
}

var (
	poolSize = flag.String("pool-size", "768M", "of each test's pool")
	serial   atomic.Int32
)

// site is a dataset, $D in its scripts, which run in its mount point. The pool is $P.
type site struct {
	t      *testing.T
	pool   string
	config config.ZFS
	home   Home
	driver *Driver
	// hidden has the datasets that the test has left out of the tree.
	hidden []string
}

func shell(t *testing.T, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = "/"
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s: %s", script, out)
	return strings.TrimSpace(string(out))
}

// newPool makes a pool on a file, in memory.
func newPool(t *testing.T) string {
	needZFS(t)
	pool := fmt.Sprint("pool", serial.Add(1))
	shell(t, fmt.Sprintf("mkdir /tmp/%s.disks; truncate -s %s /tmp/%[1]s.disks/a; zpool create -O acltype=posix -O compression=lz4 %[1]s /tmp/%[1]s.disks/a", pool, *poolSize))
	t.Cleanup(func() { shell(t, fmt.Sprintf("zpool destroy -f %s; rm -r /tmp/%[1]s.disks", pool)) })
	return pool
}

func newSite(t *testing.T, pool, options string) *site {
	s := &site{t: t, pool: pool, config: config.ZFS{Dataset: fmt.Sprint(pool, "/data", serial.Add(1))}, home: Home{"ashford", t.TempDir()}}
	shell(t, "zfs create "+options+" "+s.config.Dataset)
	return s
}

func (s *site) live() string { return "/" + s.config.Dataset }

func (s *site) shell(script string) string {
	s.t.Helper()
	return shell(s.t, fmt.Sprintf("P=%s; D=%s; cd /$D 2>/dev/null || true; %s", s.pool, s.config.Dataset, script))
}

// encrypted returns the options of `zfs create` for that.
func encrypted(t *testing.T) string {
	key := t.TempDir() + "/key"
	require.NoError(t, os.WriteFile(key, make([]byte, 32), 0o600))
	return "-o encryption=on -o keyformat=raw -o keylocation=file://" + key
}

// force is what an operator does to destroy held snapshots, as the manual has it.
func (s *site) force(snapshots string) {
	s.driver.mounts.close(func(*mount) bool { return true }) // as a few idle seconds would
	s.shell("zfs holds -H " + snapshots + ` | awk '$2 ~ /^farsnap:/ { print $2, $1 }' | xargs -n 2 zfs release`)
}

func (s *site) nameOf(snapshot driver.Snapshot) string {
	h, err := s.driver.find(snapshot.UUID)
	require.NoError(s.t, err)
	return shortName(h.members[0].name)
}

// truth walks each dataset's snapshot through an ordinary mount, and puts it where the
// live dataset is mounted.
func (s *site) truth(name string) history.Tree {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(s.live()))
	require.NoError(s.t, err)
	slices.SortFunc(mounts, func(a, b *mountinfo.Info) int { return strings.Compare(a.Mountpoint, b.Mountpoint) })
	all, dir := history.Tree{}, s.t.TempDir()
	for i, m := range mounts {
		if slices.Contains(s.hidden, m.Source) {
			continue
		}
		at := path.Clean("." + strings.TrimPrefix(m.Mountpoint, s.live()))
		require.NoError(s.t, unix.Mount(m.Source+"@"+name, dir, "zfs", unix.MS_RDONLY, ""))
		part, err := walk(dir)
		require.NoError(s.t, unix.Unmount(dir, unix.MNT_DETACH)) // Another test's fork may have its files open.
		require.NoError(s.t, err)
		maps.DeleteFunc(all, func(name string, _ history.Node) bool { return strings.HasPrefix(name, at+"/") })
		for name, node := range part {
			node.Ino += tree.Ino(i) << 50
			all[path.Join(at, name)] = node
		}
	}
	return all
}

// walk goes again as the owner if the snapshot has caught one ACL half written.
func walk(top string) (all history.Tree, err error) {
	all, err = history.Walk(top)
	if failed, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(err, unix.EIO) {
		var st unix.Stat_t
		if unix.Lstat(failed.Path, &st) == nil || unix.Lstat(path.Dir(failed.Path), &st) == nil {
			err = asUser(st.Uid, func() error { all, err = history.Walk(top); return err })
		}
	}
	return all, err
}

func (s *site) subject() drivertest.Subject {
	return drivertest.Subject{
		Open: func() driver.Driver {
			d, err := Open(s.config, s.home)
			require.NoError(s.t, err)
			s.driver = d
			return d
		},
		Truth: func(snapshot driver.Snapshot) history.Tree { return s.truth(s.nameOf(snapshot)) },
		Live:  s.live(), Path: s.nameOf, ReadOnly: true, Slow: true,
		Destroy: func(name string) {
			s.force("-r $D@" + name)
			s.shell("zfs destroy -r $D@" + name)
		},
	}
}

func (s *site) harness() *drivertest.Harness { return drivertest.New(s.t, s.subject()) }

func (s *site) snapshots() []string {
	return strings.Fields(s.shell("zfs list -Ho name -t snapshot -r $P"))
}
