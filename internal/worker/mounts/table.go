package mounts

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
)

// Table lists the mounts of this process's namespace by id.
type Table map[uint64]*mountinfo.Info

// Read returns the table as it is now.
func Read() (Table, error) { return tableOf(mounttable.Read(nil)) }

// ReadOf returns the table of another thread's namespace.
func ReadOf(thread int) (Table, error) {
	list, err := os.Open(fmt.Sprintf("/proc/%d/mountinfo", thread))
	if err != nil {
		return nil, err
	}
	defer list.Close()
	return tableOf(mounttable.Parse(list, nil))
}

// Namespaces groups processes by the table that they see, and leaves out those that have ended. A table that can't be read is nil.
func Namespaces(processes []int) iter.Seq2[[]int, Table] {
	groups := map[string][]int{}
	for _, pid := range processes {
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid))
		root, rootErr := os.Readlink(fmt.Sprintf("/proc/%d/root", pid))
		if err != nil || rootErr != nil { // The table takes fewer rights.
			namespace = strconv.Itoa(pid)
		}
		groups[namespace+root] = append(groups[namespace+root], pid)
	}
	return func(yield func([]int, Table) bool) {
		for _, group := range groups {
			for _, pid := range group {
				table, err := ReadOf(pid)
				if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) {
					continue
				} else if err != nil {
					table = nil
				}
				if !yield(group, table) {
					return
				}
				break
			}
		}
	}
}

func tableOf(list []*mountinfo.Info, err error) (Table, error) {
	table := Table{}
	for _, mount := range list {
		table[uint64(mount.ID)] = mount
	}
	return table, err
}

// View returns the id of the view that a mount shows, or "".
func (t Table) View(id uint64) string {
	if mount := t[id]; mount != nil && mount.FSType == fsType {
		return strings.TrimPrefix(mount.Source, sourcePrefix)
	}
	return ""
}

// DeviceOf returns the device number of a view's files, or 0 if no mount shows it.
func DeviceOf(view string) uint64 { return Devices()[view] }

// Devices is DeviceOf for all views.
func Devices() map[string]uint64 {
	table, _ := Read()
	devices := map[string]uint64{}
	for id, mount := range table {
		if view := table.View(id); view != "" {
			devices[view] = unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))
		}
	}
	return devices
}

// HasDevice reports whether any mount has that device number.
func (t Table) HasDevice(number uint64) bool {
	for _, mount := range t {
		if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == number {
			return true
		}
	}
	return false
}

// ShowsDir reports whether any mount is of a directory in a view's root, or of something below that.
func (t Table) ShowsDir(view, name string) bool { return len(t.ofDir(view, name)) > 0 }

func (t Table) ofDir(view, name string) (ids []uint64) {
	for id, mount := range t {
		if t.View(id) == view && strings.HasPrefix(mount.Root+"/", "/"+name+"/") {
			ids = append(ids, id)
		}
	}
	return ids
}

// HasViewNear reports whether a view is mounted on, above or below a path within a mount.
// The path has no symbolic links.
func (t Table) HasViewNear(mount uint64, path string) bool {
	within := func(inner, outer string) bool {
		return strings.HasPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
	}
	for id, m := range t {
		if t.View(id) == "" {
			continue
		}
		if uint64(m.Parent) == mount && within(path, m.Mountpoint) || within(m.Mountpoint, path) && t.descends(m, mount) {
			return true
		}
	}
	return false
}

func (t Table) descends(m *mountinfo.Info, ancestor uint64) bool {
	for ; m != nil && m.Parent != m.ID; m = t[uint64(m.Parent)] {
		if uint64(m.Parent) == ancestor {
			return true
		}
	}
	return false
}

// watchInterval keeps a machine whose mounts change all the time from reading its long table for each.
const watchInterval = 250 * time.Millisecond

// Watch calls changed now and after each change of the table, for as long as the
// process lives. Changes that come within watchInterval of a call share the next.
func Watch(changed func()) error {
	fd, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open /proc/self/mountinfo", err)
	}
	go func() {
		for {
			changed()
			time.Sleep(watchInterval)
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLPRI}}, -1)
		}
	}()
	return nil
}
