package zfs

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

var (
	histories = flag.Int("histories", 5, "how many random histories to check")
	firstSeed = flag.Int("first-seed", 0, "of those histories")
	largeTree = flag.Int("large-tree", 8000, "files in the larger tree of the test of a diff's cost")
	smallTree = flag.Int("small-tree", 2000, "files in the smaller one")
)

// Two of the suite's scripts run in children.
const children = "zfs create -o xattr=sa $D/hard-links; zfs create -o dnodesize=auto $D/sparse; zfs create $D/sparse/inner"

func TestContract(t *testing.T) {
	t.Parallel()
	pool := newPool(t)
	drivertest.Run(t, func(t *testing.T) drivertest.Subject {
		s := newSite(t, pool, "")
		s.shell(children)
		return s.subject()
	})
}

func TestContractWhenFollowing(t *testing.T) {
	t.Parallel()
	pool := newPool(t)
	drivertest.Run(t, func(t *testing.T) drivertest.Subject {
		s := newSite(t, pool, encrypted(t))
		s.shell(children)
		s.config.Follow = "auto-*"
		subject, n := s.subject(), 1000
		// The names sort against their age, and the site prunes all that it can.
		subject.Advance = func() {
			n--
			s.shell(fmt.Sprintf("zfs snapshot -r $D@auto-%d; zfs snapshot $D@other-%[1]d; zfs destroy -r $D@auto-%d 2>/dev/null || true", n, n+1))
		}
		return subject
	})
}

// racers returns writers that keep a file's size: plain, mapped and direct ones, and ones of
// holes and of xattrs.
func racers(t *testing.T, dir string) (writers []func() error) {
	const size = 16 << 10
	page, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(page)) })
	for i := range 15 {
		name := fmt.Sprint(dir, "/", i)
		require.NoError(t, os.WriteFile(name, []byte(fmt.Sprintf("%0*d", size, i)), 0o644))
		f, err := os.OpenFile(name, os.O_RDWR|map[bool]int{true: unix.O_DIRECT}[i%5 == 2], 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, f.Close()) })
		at := func() int64 { return mathrand.Int64N(size/4096) * 4096 }
		write := func() error {
			_, _ = rand.Read(page[:16])
			_, err := f.WriteAt(page, at())
			return err
		}
		switch i % 5 {
		case 1:
			mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, unix.Munmap(mapped)) })
			write = func() error {
				if mapped[at()]++; mathrand.IntN(3) > 0 {
					return nil
				}
				return unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
			}
		case 3:
			plain := write
			write = func() error {
				if mathrand.IntN(2) == 0 {
					return plain()
				}
				return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at(), size)
			}
		case 4:
			write = func() error { return unix.Fsetxattr(int(f.Fd()), "user.raced", []byte(rand.Text()), 0) }
		}
		writers = append(writers, write)
	}
	return writers
}

// race repeats each of some steps until stop is called.
func race(t *testing.T, steps ...func() error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for _, step := range steps {
		group.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				err = step()
			}
			return err
		})
	}
	return func() {
		cancel()
		require.NoError(t, group.Wait())
	}
}

// A history is an emptied tree, seeded changes to it, and three snapshots that writers race.
// Each snapshot is compared with a walk, and each pair's changes with the two walks. A few
// histories share a dataset, so that object numbers are reused.
func TestRandomHistories(t *testing.T) {
	t.Parallel()
	const perDataset = 10
	pool, end := newPool(t), *firstSeed+*histories
	for first := *firstSeed; first < end; first += perDataset {
		t.Run(fmt.Sprint("from seed ", first), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, pool, []string{
				"-o xattr=sa -o dnodesize=auto", "-o xattr=dir", "-o xattr=dir -o compression=off -o recordsize=1M",
				"-o xattr=sa -o compression=zstd " + encrypted(t), "-o xattr=dir -o dedup=on -o recordsize=16K", "-o xattr=sa -o checksum=sha256",
			}[first/perDataset%6])
			t.Cleanup(func() { s.shell("cd /; for try in $(seq 60); do zfs destroy -r $D && exit; sleep 1; done; exit 1") })
			s.shell("zfs create $D/child; zfs create -o recordsize=4K $D/.farsnap-raced") // The mutator passes over that name.
			r := &racedSite{site: s, writers: racers(t, s.live()+"/.farsnap-raced"), stop: func() {}}
			subject := s.subject()
			subject.Truth = func(snapshot driver.Snapshot) history.Tree { r.stop(); return s.truth(s.nameOf(snapshot)) }
			r.h = drivertest.New(t, subject)
			defer func() { r.stop() }()
			last := min(first+perDataset, end)
			for seed := first; seed < last; seed++ {
				r.history(seed)
			}
			r.h.Release(r.held[0])
			t.Logf("%d histories passed, with %d diffs; %d times a file changed and its ctime didn't", last-first, r.diffs, r.sly)
		})
	}
}

type racedSite struct {
	*site
	h          *drivertest.Harness
	writers    []func() error
	stop       func() // ends the race
	held       []*drivertest.Taken
	diffs, sly int
}

func (r *racedSite) history(seed int) {
	for _, dir := range []string{r.live() + "/child", r.live()} {
		names, err := filepath.Glob(dir + "/[ni]*") // all that the mutator makes
		require.NoError(r.t, err)
		for _, name := range names {
			require.NoError(r.t, os.RemoveAll(name))
		}
	}
	mutator := history.NewMutator(r.live(), uint64(seed))
	mutator.Fill = 100
	mutate := func(n int) error { _, err := mutator.Mutate(n); return err }
	for _, n := range []int{50, []int{0, 5, 30}[seed%3], 0} {
		require.NoError(r.t, mutate(n))
		left := 15
		r.stop = race(r.t, func() error { return r.writers[mathrand.IntN(len(r.writers))]() }, func() error {
			if left--; left < 0 {
				return nil
			}
			time.Sleep(20 * time.Millisecond)
			return mutate(1)
		})
		newest := r.h.Take()
		for _, older := range r.held {
			r.h.Changes(older, newest)
			r.diffs++
			for name, is := range newest.Truth {
				if was := older.Truth[name]; was.Ino == is.Ino && was.Ctime == is.Ctime && !reflect.DeepEqual(was, is) {
					r.sly++
				}
			}
		}
		// The first of this history has now been compared with the last of the one before.
		if r.held = append(r.held, newest); n == 50 && len(r.held) == 2 {
			r.h.Release(r.held[0])
			r.held = r.held[1:]
		}
	}
	r.h.ReadAll(r.held[seed%3])
	r.h.Release(r.held[0])
	r.h.Release(r.held[1])
	r.held = r.held[2:]
}

func TestADiffCostsTheSameInALargerTree(t *testing.T) {
	t.Parallel()
	const perDirectory, changes = 100, 100
	pool := newPool(t)
	cost := func(files int) (counted [len(metrics)]int64) {
		s := newSite(t, pool, "-o xattr=sa -o sync=disabled")
		name := func(i int) string {
			return fmt.Sprintf("%s/%d/%d/%d", s.live(), i/perDirectory/perDirectory, i/perDirectory, i)
		}
		var group errgroup.Group
		group.SetLimit(runtime.NumCPU())
		for first := 0; first < files; first += perDirectory {
			group.Go(func() error {
				err := os.MkdirAll(path.Dir(name(first)), 0o755)
				for i := first; i < first+perDirectory && err == nil; i++ {
					err = unix.Mknod(name(i), unix.S_IFREG|0o644, 0)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		chosen := func(i int) string { return name(i*(files/changes) + i%7) }
		for i := range changes {
			require.NoError(t, os.WriteFile(chosen(i), []byte("one"), 0o644))
		}
		d, err := Open(s.config, s.home)
		require.NoError(t, err)
		defer d.Close()
		c, err := catalog.Open(t.TempDir(), catalog.Options{})
		require.NoError(t, err)
		defer c.Close()
		d.UseCatalog(func(uuid.UUID) (driver.Listing, error) { return c.At(c.Newest().Version()) })
		older, err := d.Take(t.Context())
		require.NoError(t, err)
		began := time.Now()
		_, err = c.Fold(t.Context(), tree.Snapshot{Number: 1, UUID: older.UUID}, catalog.Full, func(emit driver.Emit) error { return d.Scan(t.Context(), older.UUID, emit) })
		require.NoError(t, err)
		scan := time.Since(began)

		for i := range changes {
			require.NoError(t, []func(string) error{
				func(name string) error { return os.WriteFile(name, []byte("two"), 0o644) },
				func(name string) error { return os.Chmod(name, 0o600) },
				func(name string) error { return os.Rename(name, name+"x") },
				func(name string) error { return os.WriteFile(name+"y", nil, 0o644) },
				os.Remove,
			}[i%5](chosen(i)))
		}
		newer, err := d.Take(t.Context())
		require.NoError(t, err)
		for i := range d.counts {
			d.counts[i].Store(0)
		}
		var emitted, kept atomic.Int64
		began = time.Now()
		require.NoError(t, d.Changes(t.Context(), older.UUID, newer.UUID, func(files []driver.File) error {
			for _, f := range files {
				if !f.Attr.IsDir() {
					emitted.Add(1)
				}
				if f.SameContents {
					kept.Add(1)
				}
			}
			return nil
		}))
		for i := range d.counts {
			counted[i] = d.counts[i].Load()
		}
		t.Logf("%d files: scan %.1f s; diff %.1f s, %d files read, %d names listed, %d streams, %d bytes of stream",
			files, scan.Seconds(), time.Since(began).Seconds(), counted[filesRead], counted[namesListed], counted[sends], counted[streamBytes])
		require.Equal(t, [2]int64{changes, 2 * changes / 5}, [2]int64{emitted.Load(), kept.Load()})
		return counted
	}
	// ZFS tells of 32 objects at a time, and a change touches a file and its directory.
	for _, counted := range [][len(metrics)]int64{cost(*smallTree), cost(*largeTree)} {
		require.LessOrEqual(t, counted[filesRead], int64(2*33*changes))
		require.LessOrEqual(t, counted[namesListed], int64(changes*perDirectory))
		require.LessOrEqual(t, counted[sends], int64(2))
		require.LessOrEqual(t, counted[streamBytes], int64(restartBytes*2))
	}
}
