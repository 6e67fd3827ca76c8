package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/mounttable"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/shelter"
)

// secondPlace checks where the source keeps what must outlast source.dir.
func (r *Report) secondPlace(ctx context.Context, cfg *config.Config) {
	const check = "second place"
	deployment, _ := driver.DeploymentOf(cfg.TLS) // The certificate's check reports a failure.
	s := cfg.Source
	place, err := shelter.Find(ctx, s, deployment)
	err = cmp.Or(source.CheckCatalogCopy(s), err)
	shared := slices.DeleteFunc(disksOf(place), func(disk string) bool { return !slices.Contains(disksOf(s.Dir), disk) })
	var dir unix.Stat_t
	switch {
	case err != nil && unix.Stat(s.Dir, &dir) == nil && int(dir.Uid) != os.Geteuid():
		r.add(check, Warning, fmt.Sprintf("run this as uid %d, who owns source.dir", dir.Uid), "only the source's user can check its second place; this user finds that %v", err)
	case errors.Is(err, driver.ErrNoShelter):
		r.add(check, Failure, source.NoShelterRemedy, "%v", err)
	case err != nil:
		r.add(check, Warning, "mend that, or "+source.NoShelterRemedy, "can't tell whether the source has a second place for its state: %v", err)
	case len(shared) > 0:
		r.add(check, Warning, "move source.dir, or "+source.NoShelterRemedy, "%s and source.dir are both on %s, so one fault can lose both", place, shared[0])
	default:
		r.ok(check, "%s has the source's state too, and isn't on source.dir's disk", place)
	}
}

// mountOf returns the mount that path is or would be made on, which is zero if that can't be told.
func mountOf(path string) mountinfo.Info {
	existing, _, _ := diskOf(path)
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, existing, 0, unix.STATX_MNT_ID, &st) == nil {
		if found, _ := mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) { return uint64(m.ID) != st.Mnt_id, false }); len(found) > 0 {
			return *found[0]
		}
	}
	return mountinfo.Info{}
}

// disksOf names what a path or a ZFS pool is stored on.
func disksOf(place string) []string {
	if !filepath.IsAbs(place) {
		return []string{"pool " + place}
	}
	var device unix.Stat_t
	switch m := mountOf(place); {
	case m.FSType == "":
		return nil
	case m.FSType == "zfs":
		pool, _, _ := strings.Cut(m.Source, "/")
		return disksOf(pool)
	case m.Major != 0:
		return disksBelow(fmt.Sprintf("/sys/dev/block/%d:%d", m.Major, m.Minor))
	case m.FSType == "btrfs" && unix.Stat(m.Source, &device) == nil: // Its mounts have made-up device numbers.
		return disksBelow(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device.Rdev), unix.Minor(device.Rdev)))
	default:
		return []string{fmt.Sprintf("the %s file system 0:%d", m.FSType, m.Minor)}
	}
}

// disksBelow follows a block device's directory in sysfs through partitions, volumes and arrays.
func disksBelow(device string) (disks []string) {
	dir, err := filepath.EvalSymlinks(device)
	if err != nil {
		return []string{"device " + filepath.Base(device)}
	}
	if _, err := os.Stat(filepath.Join(dir, "partition")); err == nil {
		dir = filepath.Dir(dir)
	}
	parts, _ := os.ReadDir(filepath.Join(dir, "slaves")) // A plain disk has none.
	for _, part := range parts {
		disks = append(disks, disksBelow(filepath.Join(dir, "slaves", part.Name()))...)
	}
	if len(disks) == 0 {
		return []string{"disk " + filepath.Base(dir)}
	}
	return disks
}
