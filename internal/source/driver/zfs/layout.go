package zfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/source/driver"
)

// dataset is one that belongs in the tree, or the way to one through something that doesn't.
type dataset struct {
	name       string
	object     uint64
	path       string
	features   string
	unreadable error
	closed     bool            // it is such a way
	mount      *mountinfo.Info // if it is mounted at path
	atHome     bool            // it would be there if it weren't mounted, too
}

// layout is the tree as ZFS would mount it. The top comes first, and each dataset
// before those that are mounted in it.
type layout struct {
	datasets []dataset
	points   []point
	base     string // where the top is mounted, or else would be
	foreign  []foreignMount
	notes    []string
}

// maxPath bounds a hold's tags, since a user can lengthen a path by renaming the directories on it.
const maxPath = 2048

var (
	errLocked  = errors.New("its encryption key isn't loaded")
	errTooDeep = fmt.Errorf("the path to its mount point has %d bytes or more", maxPath)
)

// problems names each dataset that can't be read.
func (l layout) problems() (problems []driver.Problem) {
	for _, ds := range l.datasets {
		if ds.unreadable != nil {
			problems = append(problems, driver.Problem{
				What:   fmt.Sprintf("jobs get errors in %.300q, since the dataset %s can't be read: %v", ds.path, ds.name, ds.unreadable),
				Public: "jobs get errors in a dataset that can't be read at the source",
				Remedy: fmt.Sprintf("load its key or mend it, or leave it out with `zfs set %s=on`", excludeProperty),
			})
		}
	}
	return problems
}

// survey is the datasets and the machine's mounts, as they are now.
type survey struct {
	rows  []row // by name, so the top is first
	table []*mountinfo.Info
	// was has the children's paths in the newest hold.
	was map[string]string
	// open reports whether every user may use a live directory.
	open func(string) bool
}

func (d *Driver) survey(ctx context.Context) (s survey, err error) {
	const properties = "name,objsetid,createtxg,inconsistent,canmount,keystatus,xattr,acltype," + excludeProperty + ",mountpoint"
	if s.rows, err = list(ctx, properties, "-t", "filesystem", "-r", d.config.Dataset); err != nil {
		return s, err
	}
	slices.SortFunc(s.rows, func(a, b row) int { return comparePaths(a["name"], b["name"]) })
	if s.rows[0]["keystatus"] == "unavailable" {
		return s, fmt.Errorf("%s can't be read: %w; run `zfs load-key`", d.config.Dataset, errLocked)
	}
	s.was, s.open = map[string]string{}, openToAll
	if held := d.current(); len(held) > 0 {
		for _, m := range held[len(held)-1].members {
			if m.role == readable && m.features != "" { // Tags of version 1 may have a path that was guessed.
				s.was[datasetOf(m.name)] = m.path
			}
		}
	}
	s.table, err = mounttable.Read(nil)
	return s, err
}

// without is the survey as if some children didn't exist.
func (s survey) without(drop func(row) bool) survey {
	dropped := map[string]bool{}
	s.rows = slices.DeleteFunc(slices.Clone(s.rows), func(r row) bool {
		dropped[r["name"]] = r["name"] != s.rows[0]["name"] && drop(r)
		return dropped[r["name"]]
	})
	s.table = slices.DeleteFunc(slices.Clone(s.table), func(m *mountinfo.Info) bool { return dropped[datasetIn(m)] })
	return s
}

// exclusions has the values of excludeProperty, which ZFS doesn't check.
var exclusions = map[string]bool{"on": true, "true": true, "yes": true, "1": true, "-": false, "off": false, "false": false, "no": false, "0": false}

func (r row) excluded() bool { return exclusions[strings.ToLower(r[excludeProperty])] }

// arriving reports whether a dataset is being received for the first time, and so has no files yet.
func (r row) arriving() bool { return r.number("inconsistent") != 0 }

// featuresOf has the properties that change what every file of a dataset says, and no object.
func featuresOf(r row) string {
	return map[bool]string{true: "x", false: "-"}[r["xattr"] != "off"] + map[bool]string{true: "a", false: "-"}[strings.HasPrefix(r["acltype"], "posix")]
}

// arranger works out a survey's layout.
type arranger struct {
	survey
	layout
	mounts  map[string]*mountinfo.Info // those in sight below base, by their paths in the tree
	holes   map[string]bool            // the paths of the datasets that are excluded, and not mounted
	leftOut map[string][]string        // by the reason
}

// arrange puts a child where it is mounted, or else where it would be. So a standby server needn't
// mount anything.
func (s survey) arrange() layout {
	a := &arranger{survey: s, mounts: map[string]*mountinfo.Info{}, holes: map[string]bool{}, leftOut: map[string][]string{}}
	inSight := visible(s.table)
	a.findBase(inSight)
	for _, m := range inSight {
		if at, ok := inside(m.Mountpoint, a.base); ok && (at != "" || datasetIn(m) == s.rows[0]["name"]) {
			a.mounts[at] = m
		}
	}
	a.placeAll(inSight)
	a.findForeignMounts(inSight)
	a.findWays()
	for why, names := range a.leftOut {
		const named = 3
		a.notes = append(a.notes, fmt.Sprintf("Datasets %s: %d, such as %s.", why, len(names), strings.Join(names[:min(len(names), named)], ", ")))
	}
	slices.Sort(a.notes)
	a.trim()
	return a.layout
}

// findBase chooses, if the top is mounted in several places, the one with most children in it.
func (a *arranger) findBase(inSight []*mountinfo.Info) {
	top, most := a.rows[0], -1
	if path.IsAbs(top["mountpoint"]) {
		a.base = top["mountpoint"]
	}
	for _, outer := range inSight {
		if datasetIn(outer) != top["name"] {
			continue
		}
		children := 0
		for _, m := range inSight {
			if _, ok := inside(m.Mountpoint, outer.Mountpoint); ok && atOrBelow(datasetIn(m), top["name"]) {
				children++
			}
		}
		if children > most {
			a.base, most = outer.Mountpoint, children
		}
	}
}

// homes returns where each dataset that mounts inside the top would be if it weren't mounted.
func (a *arranger) homes() map[string]string {
	top := a.rows[0]
	homes, nowhere := map[string]string{top["name"]: ""}, map[string]bool{top["name"]: top["mountpoint"] == "none"}
	base := a.base
	if path.IsAbs(top["mountpoint"]) {
		base = top["mountpoint"]
	}
	for _, r := range a.rows[1:] {
		name, parent := r["name"], path.Dir(r["name"])
		at, ok := homes[parent]
		at = path.Join(at, path.Base(name))
		switch point := r["mountpoint"]; {
		case point == "none":
			// If the top mounts nowhere, neither can the children that inherit from it.
			nowhere[name] = nowhere[parent]
			ok = nowhere[name]
		case path.IsAbs(point) && base == "":
			at, ok = a.was[name] // Nothing says where the top goes.
		case path.IsAbs(point):
			at, ok = inside(point, base)
		}
		if ok {
			homes[name] = at
		}
	}
	return homes
}

func (a *arranger) placeAll(inSight []*mountinfo.Info) {
	const covered = "left out since others have their mount points"
	homes, mountedAt, mounted, shown := a.homes(), map[string]string{}, map[string]bool{}, map[string]bool{}
	for _, m := range a.table {
		mounted[datasetIn(m)] = true
	}
	for _, m := range inSight {
		name := datasetIn(m)
		at, ok := inside(m.Mountpoint, a.base)
		if shown[name] = true; ok && at != "" && (mountedAt[name] == "" || at == homes[name]) {
			mountedAt[name] = at
		}
	}
	for i, r := range a.rows {
		ds := dataset{name: r["name"], object: r.number("objsetid"), features: featuresOf(r)}
		if r["keystatus"] == "unavailable" {
			ds.unreadable = errLocked
		} else if _, known := exclusions[strings.ToLower(r[excludeProperty])]; !known && i > 0 {
			ds.unreadable = fmt.Errorf("its %s is %.40q, and must be on or off", excludeProperty, r[excludeProperty])
		}
		home, why := homes[ds.name], ""
		if ds.path = home; i > 0 && mountedAt[ds.name] != "" {
			ds.path = mountedAt[ds.name]
		}
		if i == 0 || mountedAt[ds.name] != "" {
			ds.mount, ds.atHome = a.mounts[ds.path], ds.path == home
		}
		switch {
		case i == 0:
		case r.excluded():
			why = "left out by " + excludeProperty
			a.holes[ds.path] = a.holes[ds.path] || !mounted[ds.name] && r["canmount"] != "off"
		case ds.mount != nil:
		case r.arriving():
			why = "left out until they have been received"
		case r["canmount"] == "off":
			continue // It only groups others.
		case mounted[ds.name] && !shown[ds.name], !mounted[ds.name] && a.hasOtherMount(ds.path):
			why = covered
		case ds.path == "" || mounted[ds.name] && a.mounts[""] != nil:
			why = "left out since they don't mount inside " + a.rows[0]["name"]
		}
		if why != "" {
			a.leftOut[why] = append(a.leftOut[why], ds.name)
		} else {
			a.datasets = append(a.datasets, ds)
		}
	}
	unmounted := func(ds dataset) int { return map[bool]int{true: 1}[ds.mount == nil] }
	slices.SortStableFunc(a.datasets, func(x, y dataset) int { return cmp.Or(comparePaths(x.path, y.path), unmounted(x)-unmounted(y)) })
	a.datasets = slices.CompactFunc(a.datasets, func(ds, before dataset) bool {
		if ds.path == before.path {
			a.leftOut[covered] = append(a.leftOut[covered], ds.name)
		}
		return ds.path == before.path
	})
}

// hasOtherMount reports whether users of the live tree find another file system at a child's path.
func (a *arranger) hasOtherMount(at string) bool {
	m := a.mounts[at]
	if at == "" || m == nil || a.mounts[""] == nil {
		return false
	}
	host := slices.IndexFunc(a.table, func(host *mountinfo.Info) bool { return host.ID == m.Parent })
	return host < 0 || !driver.IsBoundOntoItself(m, a.table[host])
}

// findWays looks at the directories between each child and the dataset above it. Users can rename them,
// and some may be of a file system that the tree lacks, and so lacks the permissions of.
func (a *arranger) findWays() {
	placed, gates := map[string]dataset{}, map[string]bool{}
	for _, ds := range a.datasets {
		placed[ds.path] = ds
	}
	for _, ds := range a.datasets[1:] {
		// The gate is where the way leaves the tree's datasets.
		gate, first := "", ""
		for dir := range above(ds.path) {
			if _, ok := placed[dir]; ok {
				first = ""
				break
			} else if first = dir; a.mounts[dir] != nil || a.holes[dir] && ds.mount == nil {
				gate = dir
			}
		}
		if first != "" && ds.mount != nil && a.mounts[""] == nil {
			gate = first
		}
		if ds.mount != nil {
			a.addPoint(ds.path, ds.atHome, placed)
		}
		if _, known := gates[gate]; gate == "" {
			continue
		} else if !known && a.mounts[gate] != nil {
			a.addPoint(gate, true, placed)
		}
		open := true
		for dir := range above(ds.path) {
			if len(dir) >= len(gate) {
				open = open && (ds.mount != nil || !a.holes[dir]) && a.open(path.Join(a.base, dir))
			}
		}
		if gates[gate] = gates[gate] || !open; !open {
			const why = "that only root can reach, since they are inside something that is left out and may not be open to all"
			a.leftOut[why] = append(a.leftOut[why], ds.name)
		}
	}
	for at, closed := range gates {
		if closed {
			a.datasets = append(a.datasets, dataset{path: at, closed: true})
		}
	}
}

// addPoint notes a mount point, unless it is at the top of its dataset, where nobody can move it.
func (a *arranger) addPoint(at string, atHome bool, placed map[string]dataset) {
	host := ""
	for dir := range above(at) {
		if a.mounts[dir] != nil {
			host = dir
			break
		}
	}
	if way := strings.TrimPrefix(at[len(host):], "/"); placed[host].mount != nil && strings.Contains(way, "/") && len(at) < maxPath {
		a.points = append(a.points, point{path: at, host: placed[host].name, hostPath: host, mount: a.mounts[at], atHome: atHome})
	}
}

// trim sorts the datasets, and drops those that an unreadable one hides.
func (l *layout) trim() {
	for i, ds := range l.datasets {
		if len(ds.path) >= maxPath {
			// The directory on the way at which the path gets too long stands for it.
			end := maxPath + strings.IndexByte(ds.path[maxPath:]+"/", '/')
			l.datasets[i].path, l.datasets[i].unreadable, l.datasets[i].closed = ds.path[:end], errTooDeep, false
		}
	}
	slices.SortStableFunc(l.datasets, func(a, b dataset) int { return comparePaths(a.path, b.path) })
	var last dataset
	l.datasets = slices.DeleteFunc(l.datasets, func(ds dataset) bool {
		if ds.path != "" && (ds.path == last.path || last.unreadable != nil && within(ds.path, last.path)) {
			return true
		}
		last = ds
		return false
	})
}

// comparePaths puts all that is below a path right after it.
func comparePaths(a, b string) int {
	return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
}

// within reports whether a path of the tree is below dir.
func within(name, dir string) bool {
	return dir == "" || len(name) > len(dir) && name[:len(dir)+1] == dir+"/"
}
