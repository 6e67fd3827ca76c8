package mounts

import (
	"os"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Table lists the mounts of this process's namespace by id.
type Table map[uint64]*mountinfo.Info

// Read returns the table as it is now.
func Read() (Table, error) { return tableOf(mountinfo.GetMounts(nil)) }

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

// Shows reports whether the view is mounted at path, which has no symbolic links.
func (t Table) Shows(view, path string) bool {
	for id, mount := range t {
		if mount.Mountpoint == path && t.View(id) == view {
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
