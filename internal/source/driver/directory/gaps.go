package directory

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// gapFinder tells, during a walk, which files stand for another file system. It has the paths of the live
// tree's mount points, which a snapshot shows as ordinary files, by their last names.
type gapFinder map[string][]string

// newGapFinder finds no mount points if the match doesn't say where the live tree is.
func newGapFinder(match string) (gapFinder, error) {
	live, known := driver.LiveTree(match)
	if !known {
		return nil, nil
	}
	points, err := driver.MountPointsIn(cmp.Or(live, "/"))
	finder := gapFinder{}
	for _, point := range points {
		finder[path.Base(point)] = append(finder[path.Base(point)], point)
	}
	// If the match is a part of a snapshot, users may own the live names on the way to it. What they do
	// with those must stop no snapshot.
	if _, snapshot, _ := driver.SplitHidden(match); snapshot != match {
		err = nil
	}
	return finder, err
}

func (f gapFinder) finds(e entry) bool {
	return e.foreign || len(f[e.Name]) > 0 && slices.Contains(f[e.Name], e.path())
}

// Gaps implements driver.Driver, from what the walk found.
func (d *Driver) Gaps(_ context.Context, id uuid.UUID) (driver.Gaps, error) {
	h, err := d.find(id)
	if err != nil {
		return driver.Gaps{}, err
	}
	done, err := d.manifests.use(h)
	if err != nil {
		return driver.Gaps{}, err
	}
	defer done()
	m, paths := d.manifests.of(h), map[tree.Ino]string{}
	it, err := m.from.NewIter(&pebble.IterOptions{LowerBound: m.key(gapPath, 0, ""), UpperBound: m.key(gapPath+1, 0, "")})
	if err != nil {
		return driver.Gaps{}, m.fail(err)
	}
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		paths[tree.Ino(be.Uint64(it.Key()[len(m.id)+1:]))] = string(it.Value())
	}
	return driver.Gaps{Top: TopOfGaps(string(h.Path)), Paths: paths}, m.fail(it.Error())
}

// MountPoints implements driver.Driver.
func (d *Driver) MountPoints() ([]string, error) {
	live, known := driver.LiveTree(cmp.Or(string(d.state.get().Newest), d.config.Follow))
	if !known {
		return nil, nil
	}
	return driver.MountPointsIn(cmp.Or(live, "/"))
}

// InoAt implements driver.Driver.
func (d *Driver) InoAt(id uuid.UUID, path string) (tree.Ino, error) {
	h, err := d.find(id)
	if err != nil {
		return 0, err
	}
	done, err := d.manifests.use(h)
	if err != nil {
		return 0, err
	}
	defer done()
	ino := tree.Root
	for name := range strings.SplitSeq(path, "/") {
		r, err := d.manifests.of(h).lookup(byName, uint64(ino), name)
		if r == nil {
			return 0, err
		}
		ino = r.Ino
	}
	return ino, nil
}

// findGapsAgain notes, for a hold that repeats an altered snapshot, which of its recorded names are gaps now.
// Release c593eaaa noted none.
func (d *Driver) findGapsAgain(ctx context.Context, last, next *hold) error {
	t, err := d.reach(last)
	if errors.Is(err, driver.ErrGone) || errors.Is(err, errUnproven) {
		return nil
	} else if err != nil {
		return err
	}
	defer t.Close()
	finder, err := newGapFinder(string(last.Path))
	if err != nil {
		return err
	}
	from, to := d.manifests.of(last), d.manifests.of(next)
	return walkPast(ctx, t, ".", func(e entry) error {
		if e.Parent == 0 {
			return visitNothing(e)
		}
		was, err := from.lookup(byName, uint64(e.Parent), e.Name)
		if was == nil {
			e.SetUnlisted()
			return err
		} else if e.Ino = was.Ino; finder.finds(e) {
			return to.set(to.key(gapPath, uint64(e.Ino), ""), []byte(e.path()))
		}
		return nil
	}, func(uint64, error) error { return nil })
}

// TopOfGaps returns driver.Gaps.Top for a match.
func TopOfGaps(match string) string {
	if live, known := driver.LiveTree(match); known {
		return cmp.Or(live, "/")
	}
	return match
}

// NewestMatch returns the match that the driver would try first, or "" if there is none.
func NewestMatch(follow string) string {
	matches, _ := (&Driver{pattern: parsePattern(follow)}).matches() // One that doesn't answer can't be walked.
	if len(matches) == 0 {
		return ""
	}
	return matches[0].path
}

// LiveGaps walks a match for the paths of its gaps. If ctx ends, it returns those found so far with the error.
func LiveGaps(ctx context.Context, match string) (paths []string, err error) {
	finder, err := newGapFinder(match)
	if err != nil {
		return nil, err
	}
	t, err := openTop(match)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	err = walkPast(ctx, t, ".", func(e entry) error {
		if finder.finds(e) {
			paths = append(paths, e.path())
		}
		return visitNothing(e)
	}, func(uint64, error) error { return nil })
	return paths, err
}

// fuseNames returns the last names of the FUSE mounts' points. Any user can make such a mount,
// and it may refuse even root, fail or hang, so a walk asks it nothing.
func fuseNames() (map[string]bool, error) {
	table, err := mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) { return !strings.HasPrefix(m.FSType, "fuse"), false })
	names := map[string]bool{}
	for _, m := range table {
		names[path.Base(m.Mountpoint)] = true
	}
	return names, err
}

// isMountPoint asks for no attribute, which FUSE answers for any user and without its server.
func isMountPoint(dir int, name string) bool {
	var st unix.Statx_t
	return unix.Statx(dir, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_STATX_DONT_SYNC, 0, &st) == nil && isMountRoot(&st)
}
