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

	"farsnap/internal/source/driver"
)

// dataset is one that belongs in the tree.
type dataset struct {
	name       string
	guid, txg  uint64
	path       string
	unreadable error
}

// layout is the tree as ZFS would mount it. The top comes first, and each dataset
// before those that are mounted in it.
type layout struct {
	datasets []dataset
	notes    []string
}

var errLocked = errors.New("its encryption key isn't loaded")

// problems names each dataset that can't be read, but not those inside one.
func (l layout) problems() (problems []driver.Problem) {
	outer := ""
	for _, ds := range l.datasets {
		if ds.unreadable != nil && (outer == "" || !within(ds.path, outer)) {
			outer, problems = ds.path, append(problems, driver.Problem{
				What:   fmt.Sprintf("jobs get errors in %q, since the dataset %s can't be read: %v", ds.path, ds.name, ds.unreadable),
				Public: "jobs get errors in a dataset that can't be read at the source",
				Remedy: fmt.Sprintf("load its key or mend it, or leave it out with `zfs set %s=on`", excludeProperty),
			})
		}
	}
	return problems
}

func (d *Driver) survey(ctx context.Context) (layout, error) {
	rows, err := list(ctx, "name,guid,createtxg,canmount,keystatus,"+excludeProperty+",mountpoint", "-t", "filesystem", "-r", d.config.Dataset)
	if err != nil {
		return layout{}, err
	}
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.FSType != "zfs" || m.Root != "/", false })
	if err != nil {
		return layout{}, err
	}
	mounted := map[string][]string{}
	for _, m := range mounts {
		mounted[m.Source] = append(mounted[m.Source], m.Mountpoint)
	}
	l := arrange(rows, mounted)
	if top := l.datasets[0]; top.unreadable != nil {
		return l, fmt.Errorf("%s can't be read: %w; run `zfs load-key`", top.name, top.unreadable)
	}
	return l, nil
}

// mountedIn returns where a child is mounted in the top, given the mount points of each.
func mountedIn(top, child []string) (string, bool) {
	for _, outer := range top {
		for _, inner := range child {
			// A user can lengthen this path, by renaming a directory on the way.
			if inside, ok := strings.CutPrefix(inner, strings.TrimSuffix(outer, "/")+"/"); ok && len(escape(inside)) <= maxPath {
				return inside, true
			}
		}
	}
	return "", false
}

// arrange puts a child where it is mounted, or else where it would be: by its mountpoint
// property or, if that is no path, by its name. So a standby server needn't mount anything.
func arrange(rows []row, mounted map[string][]string) (l layout) {
	slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a["name"], b["name"]) })
	top := rows[0]
	base, byName := strings.TrimSuffix(path.Clean(top["mountpoint"]), "/")+"/", !path.IsAbs(top["mountpoint"])
	paths, leftOut := map[string]string{}, map[string][]string{}
	for i, r := range rows {
		ds := dataset{name: r["name"], guid: r.number("guid"), txg: r.number("createtxg")}
		if r["keystatus"] == "unavailable" {
			ds.unreadable = errLocked
		}
		var inside bool
		switch ds.path, inside = mountedIn(mounted[top["name"]], mounted[ds.name]); {
		case i == 0:
			ds.path = ""
		case inside:
		case !byName && path.IsAbs(r["mountpoint"]):
			ds.path, inside = strings.CutPrefix(path.Clean(r["mountpoint"]), base)
		default:
			ds.path = path.Join(paths[path.Dir(ds.name)], path.Base(ds.name))
			inside = !path.IsAbs(ds.path) && (byName || r["mountpoint"] != "none") && (mounted[ds.name] == nil || mounted[top["name"]] == nil)
		}
		why := ""
		switch paths[ds.name] = ds.path; {
		case i == 0:
		case r[excludeProperty] != "-" && r[excludeProperty] != "off":
			why = "by " + excludeProperty
		case r["canmount"] == "off":
			continue // It only groups others.
		case !inside || ds.path == "":
			why = "since they don't mount inside " + top["name"]
		}
		if why != "" {
			leftOut[why] = append(leftOut[why], ds.name)
		} else {
			l.datasets = append(l.datasets, ds)
		}
	}
	slices.SortStableFunc(l.datasets, func(a, b dataset) int {
		return cmp.Or(comparePaths(a.path, b.path), len(mounted[b.name])-len(mounted[a.name]))
	})
	var last *string
	l.datasets = slices.DeleteFunc(l.datasets, func(ds dataset) bool {
		if last != nil && *last == ds.path {
			const why = "since others have their mount points"
			leftOut[why] = append(leftOut[why], ds.name)
			return true
		}
		last = &ds.path
		return false
	})
	for why, names := range leftOut {
		const named = 3
		l.notes = append(l.notes, fmt.Sprintf("Datasets left out %s: %d, such as %s.", why, len(names), strings.Join(names[:min(len(names), named)], ", ")))
	}
	slices.Sort(l.notes)
	return l
}

// comparePaths puts all that is below a path right after it.
func comparePaths(a, b string) int {
	return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
}
