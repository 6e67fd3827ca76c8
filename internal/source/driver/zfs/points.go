package zfs

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/tree"
)

// point is a mount point that a user can move, by renaming a directory above it. Its own name
// can't change, and nor can the directory that has it. So wherever that directory is in the
// snapshot, the mount was there too.
type point struct {
	path           string // in the tree, when it was surveyed
	host, hostPath string // the dataset that has it
	mount          *mountinfo.Info
	atHome         bool
	dir            handle // zero if no path leads to it
}

// handle names a directory in a dataset and in all its snapshots.
type handle struct{ object, gen uint64 }

func handleOf(fd int) (h handle, err error) {
	h.object, h.gen, err = identify(fd)
	return h, err
}

// pointKey stays the same while a mount lasts.
type pointKey struct {
	id, parent   int
	source, name string
}

// identifyPoints finds each point's directory in the live tree. It must follow the survey closely.
func (d *Driver) identifyPoints(points []point) error {
	known := map[pointKey]handle{}
	for i := range points {
		p := &points[i]
		key := pointKey{p.mount.ID, p.mount.Parent, p.mount.Source, path.Base(p.path)}
		// What was found before serves while a user renames too fast for any path to be followed.
		if p.dir = directoryOf(p.mount); p.dir == (handle{}) {
			p.dir = d.points[key]
		}
		for try := 0; p.dir == (handle{}) && try < takeTries; try++ {
			table, err := mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) { return m.ID != p.mount.ID, false })
			if err != nil {
				return err
			} else if len(table) == 0 || table[0].Mountpoint != p.mount.Mountpoint {
				return fmt.Errorf("the mount of %s was moved: %w", p.mount.Source, errChanged)
			}
			p.dir = directoryOf(p.mount) // If this always fails, a rollback has taken the mount point away.
		}
		known[key] = p.dir
	}
	d.points = known
	return nil
}

// directoryOf returns the live directory that has a mount's point, or zero if its path leads elsewhere.
func directoryOf(m *mountinfo.Info) handle {
	if m == nil {
		return handle{}
	}
	root, err := openAt(unix.AT_FDCWD, "/", unix.O_PATH)
	if err != nil {
		return handle{}
	}
	defer unix.Close(root)
	dir, err := descend(root, strings.Split(path.Dir(m.Mountpoint)[1:], "/"))
	if err != nil {
		return handle{}
	}
	defer unix.Close(dir)
	var st unix.Statx_t
	_, err = pastACL(dir, func() (int, error) {
		// The mount's id comes unasked. A user's FUSE mount refuses a call that asks for anything.
		return 0, unix.Statx(dir, path.Base(m.Mountpoint), unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_STATX_DONT_SYNC, 0, &st)
	})
	if err != nil || st.Mnt_id != uint64(m.ID) {
		return handle{}
	}
	h, _ := handleOf(dir)
	return h
}

// descend opens, with O_PATH, what some names lead to. There is at least one.
func descend(dir int, names []string) (fd int, err error) {
	fd, err = openAt(dir, names[0], unix.O_PATH)
	for _, name := range names[1:] {
		if dir = fd; err == nil {
			fd, err = openAt(dir, name, unix.O_PATH)
			unix.Close(dir)
		}
	}
	return fd, err
}

// settle moves the datasets to where their mount points were when the snapshots were taken.
func (d *Driver) settle(l *layout, snapshots map[string]row) error {
	moved := map[string]string{}
	then := func(now string) string {
		for dir := range above(now + "/") {
			if to, ok := moved[dir]; ok {
				return to + now[len(dir):]
			}
		}
		return now
	}
	for _, p := range l.points {
		if snapshots[p.host] == nil || p.dir == (handle{}) {
			continue
		}
		m := &member{snapshot: snapshots[p.host].snapshot(), name: snapshots[p.host]["name"]}
		mounted, err := d.mounts.get(m.snapshot)
		if err != nil {
			// Nothing in it can be placed.
			if i := slices.IndexFunc(l.datasets, func(ds dataset) bool { return ds.name == p.host }); i > 0 && !errors.Is(err, errDestroyed) {
				l.datasets[i].unreadable = err
				continue
			}
			return err
		}
		dir, err := volume{m, mounted}.pathOf(p.dir, path.Dir(strings.TrimPrefix(p.path[len(p.hostPath):], "/")))
		d.mounts.put(mounted)
		switch {
		case err == nil:
			moved[p.path] = path.Join(then(p.hostPath), dir, path.Base(p.path))
		case !errors.Is(err, unix.ESTALE):
			return fmt.Errorf("find the mount point of %s in %s: %w", p.mount.Source, m.name, err)
		case !p.atHome:
			return fmt.Errorf("%s was mounted since: %w", p.mount.Source, errChanged)
		}
	}
	for i, ds := range l.datasets {
		l.datasets[i].path = then(ds.path)
	}
	l.trim()
	return nil
}

// pathOf returns a directory's path in a snapshot, or ESTALE if it isn't there. It nearly always is at hint.
func (v volume) pathOf(h handle, hint string) (string, error) {
	if fd, err := descend(int(v.top.Fd()), strings.Split(hint, "/")); err == nil {
		found, _ := handleOf(fd)
		if unix.Close(fd); found == h {
			return hint, nil
		}
	}
	ino, err := v.ino(h.object)
	if err != nil {
		return "", err
	}
	fd, err := v.open(tree.FileID{Ino: ino, Gen: h.gen}, unix.O_PATH|unix.O_DIRECTORY)
	var names []string
	for buffer := make([]byte, 16<<10); err == nil && v.object(ino) != v.root; {
		var name string
		dir := fd
		fd, err = openAt(dir, "..", unix.O_RDONLY)
		if unix.Close(dir); err != nil {
			break
		}
		if name, err = v.nameIn(fd, ino, buffer); err == nil {
			h, err = handleOf(fd)
		}
		if err == nil {
			ino, err = v.ino(h.object)
		}
		if names = append(names, name); err != nil {
			unix.Close(fd)
		}
	}
	if err != nil {
		return "", err
	}
	slices.Reverse(names)
	return path.Join(names...), unix.Close(fd)
}

// nameIn searches an open directory for a subdirectory.
func (v volume) nameIn(dir int, ino tree.Ino, buffer []byte) (string, error) {
	for {
		names, err := v.readNames(dir, buffer)
		if i := slices.IndexFunc(names, func(n name) bool { return n.ino == ino }); i >= 0 {
			return names[i].text, nil
		} else if err != nil {
			return "", err
		} else if len(names) == 0 {
			return "", unix.ESTALE
		}
	}
}
