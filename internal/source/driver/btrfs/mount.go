package btrfs

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const bootFile = "/proc/sys/kernel/random/boot_id"

// checkMount refuses a mount whose users have other rights than the disk says, since the
// driver reads owners and ACLs from there.
func checkMount(live *os.File) error {
	var st unix.Statx_t
	if err := unix.Statx(int(live.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &st); err != nil {
		return fmt.Errorf("stat %s: %w", live.Name(), err)
	}
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		return uint64(m.ID) != st.Mnt_id, uint64(m.ID) == st.Mnt_id
	})
	if err != nil || len(mounts) == 0 {
		return err
	}
	switch options := strings.Split(mounts[0].Options+","+mounts[0].VFSOptions, ","); {
	case slices.Contains(options, "idmapped"):
		return fmt.Errorf("%s is on an id-mapped mount, and jobs would get the owners that are on the disk; "+
			"give a path without the mapping if those are right, or use the directory driver", live.Name())
	case slices.Contains(options, "noacl"):
		return fmt.Errorf("%s is mounted with noacl, and jobs would get the ACLs that are left on the disk; "+
			"remove those and mount it with acl, or use the directory driver", live.Name())
	}
	return nil
}

// mountID returns what differs each time that the file system is mounted afresh, or nil. Its
// directory in sysfs is made then, with a new number. A mount's own id differs in each namespace.
func mountID(filesystem filesystemInfo) []byte {
	boot, err := os.ReadFile(bootFile)
	var st unix.Stat_t
	if err != nil || unix.Stat("/sys/fs/btrfs/"+filesystem.uuid.String(), &st) != nil {
		return nil
	}
	return le.AppendUint64(boot, st.Ino)
}
