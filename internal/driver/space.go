package driver

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// SpaceOf returns the size and free space of the file system that has path, with
// nothing known of its snapshots.
func SpaceOf(path string) (Space, error) {
	var st unix.Statfs_t
	if err := unix.Statfs(path, &st); err != nil {
		return Space{}, fmt.Errorf("read the free space of %s: %w", path, err)
	}
	return Space{Total: int64(st.Blocks) * st.Frsize, Free: int64(st.Bavail) * st.Frsize, Held: -1}, nil
}
