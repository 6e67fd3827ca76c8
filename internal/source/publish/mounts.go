package publish

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/mounttable"
	"farsnap/internal/base/stuck"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A driver sees the mounts as they are when it adopts a snapshot, which the site took earlier. So the
// source notes when each mount in the tree goes.

const (
	mountLooks = 100 * time.Millisecond
	// closeWatch is the longest time between two looks that leaves only a race in doubt.
	closeWatch = 5 * time.Second
	// The kernel reports no change of the table when a directory above a mount is renamed.
	renameLooks = time.Second
)

// gapMount is the mount of one gap.
type gapMount struct {
	id     int // or zero, while it isn't in sight
	point  string
	seen   time.Time // when it was last known to be there, or zero
	missed time.Time // when it was first missed after that, or zero
}

// mayCover reports whether it may have been there at that time. If it went just then, what it covered decides:
// a directory with nothing in it was most likely made for a mount, and its error keeps no file from a job.
func (m *gapMount) mayCover(at time.Time, isBare bool) bool {
	return !m.missed.Before(at) && (!m.seen.Before(at) || m.missed.Sub(m.seen) > closeWatch || isBare)
}

type mountLog struct {
	mu    sync.Mutex
	byGap map[tree.Ino]*gapMount
}

// WatchMounts runs until ctx ends. Without it, a mount is missed only at an adoption.
func (p *Publisher) WatchMounts(ctx context.Context) {
	table, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(table)
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		for saves, more := stuck.New("source.dir", closeWatch, 1), true; more; {
			more = monitor.Sleep(ctx, renameLooks)
			// The next try makes up for a failure, and the status names a disk that fails.
			_ = saves.Do(context.WithoutCancel(ctx), func() error { return p.points.save(p.cfg.Dir) })
		}
	})
	looks := stuck.New("the live tree", closeWatch, 1)
	var due time.Time
	for last, changed := time.Now(), true; ctx.Err() == nil; {
		began := time.Now()
		if changed || began.After(due) {
			if points, err := stuck.Get(ctx, looks, p.driver.MountPoints); err == nil { // Otherwise none is known to have gone.
				p.points.note(began, points)
			}
			due = time.Now().Add(renameLooks)
		}
		p.mounts.mu.Lock()
		p.mounts.lookLocked(last, changed)
		p.mounts.mu.Unlock()
		monitor.Sleep(ctx, min(time.Since(began), mountLooks)) // The table may change without end.
		last = time.Now()
		events, err := unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, int(mountLooks.Milliseconds()))
		changed = events != 0 || err != nil
	}
}

// lookLocked notes that the mounts which are still there were so at that time.
func (l *mountLog) lookLocked(at time.Time, changed bool) {
	var ids map[int]string
	var points map[string]int
	if changed && len(l.byGap) > 0 {
		ids, points = map[int]string{}, map[string]int{}
		if _, err := mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) {
			ids[m.ID], points[m.Mountpoint] = filepath.Base(m.Mountpoint), m.ID
			return true, false
		}); err != nil {
			return
		}
	}
	for _, m := range l.byGap {
		if changed {
			m.id = cmp.Or(points[m.point], m.id) // The id follows a rename above it.
			if ids[m.id] == filepath.Base(m.point) {
				m.missed = time.Time{}
			} else if m.id != 0 {
				m.id, m.missed = 0, time.Now()
			}
		}
		if m.id != 0 {
			m.seen = at
		}
	}
}

// missedGap is a file that had a mount, and has none now.
type missedGap struct {
	path  string
	ctime *tree.Time // if it was a gap of the last snapshot
}

// missedGaps returns those whose mounts may have been there when the site took the next snapshot.
func (p *Publisher) missedGaps(next Next, now driver.Gaps) (map[tree.Ino]missedGap, error) {
	last, i := p.catalog.Before(next.Number), slices.IndexFunc(next.Held, driver.Is(next.UUID))
	if i < 0 || next.Held[i].Age.Live {
		return nil, nil
	}
	former, bare, err := formerGaps(p.catalog, last, now)
	if err != nil {
		return nil, err
	}
	l, byGap, missed := &p.mounts, map[tree.Ino]*gapMount{}, map[tree.Ino]missedGap{}
	made := cmp.Or(next.Held[i].Earliest, next.Held[i].Age.Time)
	latest := time.Now()
	if h := next.Held[i]; h.Earliest.IsZero() || h.Age.FileSystem != "" { // The file system has said when it took it.
		latest = made.Add(closeWatch)
	}
	points := p.points.during(made, latest)
	for _, path := range now.Paths {
		delete(points, path)
	}
	for path, m := range points {
		if m.Seen.Before(made) && p.hasMoved(last, path, now) {
			continue
		}
		ino, err := p.driver.InoAt(next.UUID, path)
		if err != nil {
			return nil, err
		} else if ino != 0 && !slices.ContainsFunc(former, func(e tree.Entry) bool { return e.Ino == ino }) {
			byGap[ino], missed[ino] = &gapMount{point: filepath.Join(now.Top, path), seen: m.Seen, missed: m.Missed}, missedGap{path: path}
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for ino, path := range now.Paths {
		byGap[ino] = &gapMount{point: filepath.Join(now.Top, path)}
	}
	for _, e := range former {
		m := cmp.Or(l.byGap[e.Ino], &gapMount{})
		byGap[e.Ino], m.missed = m, cmp.Or(m.missed, time.Now())
		if m.mayCover(made, bare[e.Ino]) {
			missed[e.Ino] = missedGap{cmp.Or(p.catalog.Paths(last, []tree.Link{e.Link})...), &e.Ctime}
		}
	}
	l.byGap = byGap
	l.lookLocked(next.Taken, true)
	return missed, nil
}

// hasMoved reports whether the gap that a snapshot had at that path is a gap elsewhere now. A rename
// is noticed only at the next look, and another directory may have taken the path by then.
func (p *Publisher) hasMoved(last tree.Snapshot, path string, now driver.Gaps) bool {
	base, err := p.catalog.At(last.Version())
	if err != nil {
		return false
	}
	defer base.Close()
	e, err := base.Resolve(path)
	_, elsewhere := now.Paths[e.Ino]
	return err == nil && e.IsGap() && elsewhere
}

// formerGaps returns a snapshot's gaps that are none now, and which of them are empty directories.
func formerGaps(c *catalog.Catalog, last tree.Snapshot, now driver.Gaps) (former []tree.Entry, bare map[tree.Ino]bool, _ error) {
	if last.Number == 0 {
		return nil, nil, nil
	}
	base, err := c.At(last.Version())
	if err != nil {
		return nil, nil, err
	}
	defer base.Close()
	err = base.Gaps(func(e tree.Entry) bool {
		if _, found := now.Paths[e.Ino]; !found && e.Ino < tree.FirstMadeUp {
			former = append(former, e)
		}
		return true
	})
	bare = map[tree.Ino]bool{}
	for _, e := range former {
		if bare[e.Ino] = e.IsDir(); e.IsDir() {
			err = cmp.Or(err, base.List(e.Ino, "", func([]byte, *tree.Attr) bool { bare[e.Ino] = false; return false }))
		}
	}
	return former, bare, err
}
