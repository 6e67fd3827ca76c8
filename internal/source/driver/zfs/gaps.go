package zfs

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/google/uuid"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// foreignMount is a mount on one of the tree's datasets that the tree lacks, and that nobody has excluded.
type foreignMount struct {
	host   string          // the dataset that has its point
	path   string          // in the tree
	within string          // from the host's top
	mount  *mountinfo.Info // nil if it has gone
}

// findForeignMounts comes once the datasets are placed. Users may reach the tree through any mount
// of its top, so all of those count.
func (a *arranger) findForeignMounts(inSight []*mountinfo.Info) {
	excluded, placed := map[string]bool{}, map[string]dataset{}
	for _, r := range a.rows[1:] {
		excluded[r["name"]] = r.excluded()
	}
	for _, ds := range a.datasets {
		placed[ds.path] = ds
	}
	inSight = unstacked(inSight, a.table)
	a.findForeignBelow(a.base, inSight, placed, excluded)
	for _, m := range inSight {
		if datasetIn(m) == a.rows[0]["name"] && m.Mountpoint != a.base {
			a.findForeignBelow(m.Mountpoint, inSight, placed, excluded)
		}
	}
}

func indexMounts(table []*mountinfo.Info) map[int]*mountinfo.Info {
	byID := map[int]*mountinfo.Info{}
	for _, m := range table {
		byID[m.ID] = m
	}
	return byID
}

// unstacked gives a mount that is on top of others the parent of the lowest, which has its point.
func unstacked(inSight, table []*mountinfo.Info) (mounts []*mountinfo.Info) {
	byID := indexMounts(table)
	for _, m := range inSight {
		upper := *m
		for depth := 0; depth < len(table) && byID[upper.Parent] != nil && byID[upper.Parent].Mountpoint == m.Mountpoint; depth++ {
			upper.Parent = byID[upper.Parent].Parent
		}
		mounts = append(mounts, &upper)
	}
	return mounts
}

func (a *arranger) findForeignBelow(base string, inSight []*mountinfo.Info, placed map[string]dataset, excluded map[string]bool) {
	var hosts, others []*mountinfo.Info
	onHost := map[int]bool{}
	for _, m := range inSight {
		at, ok := inside(m.Mountpoint, base)
		if ds, isPlaced := placed[at]; ok && isPlaced && datasetIn(m) == ds.name {
			hosts = append(hosts, m)
		} else if ok && !isPlaced && !excluded[datasetIn(m)] {
			others, onHost[m.Parent] = append(others, m), true
		}
	}
	for _, host := range hosts {
		if !onHost[host.ID] {
			continue
		}
		at, _ := inside(host.Mountpoint, base)
		for _, m := range driver.MountsOn(others, host) {
			if within, _ := inside(m.Mountpoint, host.Mountpoint); !strings.HasPrefix(within, ".zfs/") {
				a.foreign = append(a.foreign, foreignMount{placed[at].name, path.Join(at, within), within, m})
			}
		}
	}
}

// Gaps implements driver.Driver.
func (d *Driver) Gaps(_ context.Context, id uuid.UUID) (driver.Gaps, error) {
	d.mu.Lock()
	foreign, base := d.foreign, d.base
	d.mu.Unlock()
	gaps := driver.Gaps{Top: base, Paths: map[tree.Ino]string{}}
	if len(foreign) == 0 {
		return gaps, nil
	}
	h, err := d.resolve(id)
	if err != nil {
		return gaps, err
	}
	for _, f := range foreign {
		i := slices.IndexFunc(h.members, func(m *member) bool { return m.role == readable && datasetOf(m.name) == f.host })
		if i < 0 {
			continue
		}
		if ino, err := d.pointIn(h.members[i], f); err != nil {
			return gaps, err
		} else if ino != 0 {
			gaps.Paths[ino] = f.path
		}
	}
	return gaps, nil
}

// MountPoints implements driver.Driver.
func (d *Driver) MountPoints() (points []string, err error) {
	if d.config.Follow == "" {
		return nil, nil
	}
	table, err := mounttable.Read(nil)
	for _, m := range table {
		if datasetIn(m) == d.config.Dataset {
			points = append(points, foreignPoints(table, d.config.Dataset, m.Mountpoint)...)
		}
	}
	return points, err
}

// foreignPoints returns the paths of the other mounts that are in sight on a dataset and those below it.
func foreignPoints(table []*mountinfo.Info, top, base string) (points []string) {
	var hosts, others []*mountinfo.Info
	onHost := map[int]bool{}
	for _, m := range unstacked(visible(table), table) {
		at, ok := inside(m.Mountpoint, base)
		if ok && atOrBelow(datasetIn(m), top) {
			hosts = append(hosts, m)
		} else if ok && !strings.Contains("/"+at, "/.zfs/") {
			others, onHost[m.Parent] = append(others, m), true
		}
	}
	for _, host := range slices.DeleteFunc(hosts, func(m *mountinfo.Info) bool { return !onHost[m.ID] }) {
		for _, m := range driver.MountsOn(others, host) {
			at, _ := inside(m.Mountpoint, base)
			points = append(points, at)
		}
	}
	return points
}

// InoAt implements driver.Driver.
func (d *Driver) InoAt(id uuid.UUID, at string) (tree.Ino, error) {
	h, err := d.resolve(id)
	if err != nil {
		return 0, err
	}
	var host *member
	point := foreignMount{path: at}
	for _, m := range h.members {
		if within, ok := inside("/"+at, "/"+m.path); ok && (host == nil || len(m.path) > len(host.path)) {
			host, point.within = m, within
		}
	}
	if host == nil || host.role != readable || point.within == "" {
		return 0, nil
	}
	return d.pointIn(host, point)
}

// pointIn returns the file that a mount covers, or zero.
func (d *Driver) pointIn(host *member, f foreignMount) (tree.Ino, error) {
	mounted, err := d.mounts.get(host.snapshot)
	if err != nil {
		return 0, err
	}
	defer d.mounts.put(mounted)
	ino, err := volume{host, mounted}.pointOf(f)
	// The snapshot may be older than the directory. One that is damaged gives errors by itself.
	if err != nil && !errors.Is(err, unix.ESTALE) && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR) && !isDamage(err) {
		return 0, fmt.Errorf("find the mount point %.300q: %w", f.path, err)
	}
	return ino, nil
}

// pointOf returns the file that a mount covers, even if one above it has been renamed since the snapshot.
func (v volume) pointOf(f foreignMount) (tree.Ino, error) {
	above := path.Dir(f.within)
	if h := directoryOf(f.mount); h != (handle{}) {
		var err error
		if above, err = v.pathOf(h, above); err != nil {
			return 0, err
		}
	}
	dir, err := descend(int(v.top.Fd()), strings.Split(path.Clean(above), "/"))
	if err != nil {
		return 0, err
	}
	defer unix.Close(dir)
	fd, err := openAt(dir, path.Base(f.within), unix.O_PATH)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	object, _, err := identify(fd)
	if err != nil {
		return 0, err
	}
	return v.ino(object)
}

// LiveGaps returns where the tree is, and the paths at which a snapshot would have gaps. It changes nothing.
func LiveGaps(ctx context.Context, cfg config.ZFS) (top string, paths []string, err error) {
	s, err := (&Driver{config: cfg}).survey(ctx)
	if err != nil {
		return "", nil, err
	}
	l := s.arrange()
	for _, f := range l.foreign {
		paths = append(paths, f.path)
	}
	return l.base, paths, nil
}
