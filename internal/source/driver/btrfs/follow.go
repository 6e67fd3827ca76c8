package btrfs

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// markName is the xattr, on the driver's directory, that has the transaction of
// the newest snapshot ever adopted. It outlasts that snapshot's deletion.
const markName = "trusted.farsnap.v1.adopted"

// adopt clones the site's newest snapshot, so that the site may prune its own.
// The clone's name keeps the original's transaction, which is the one that
// Changes needs.
func (d *Driver) adopt(live *os.File) (driver.Snapshot, error) {
	original, info, err := d.newestOfSite(live)
	if err != nil {
		return driver.Snapshot{}, err
	}
	defer original.Close()
	holds, err := d.holds()
	if err != nil {
		return driver.Snapshot{}, err
	}
	if len(holds) > 0 && info.created <= holds[len(holds)-1].transid {
		return driver.Snapshot{}, driver.ErrNothingNew
	}
	// The snapshot's commit makes the mark durable.
	if err := unix.Fsetxattr(int(d.dir.Fd()), markName, le.AppendUint64(nil, info.created), 0); err != nil {
		return driver.Snapshot{}, fmt.Errorf("write %s of %s: %w", markName, d.dir.Name(), err)
	}
	return d.create(fmt.Sprintf("%s%s-%d-%s", namePrefix, info.createdAt().UTC().Format(timeLayout), info.created, info.parent), original)
}

// newestOfSite opens the newest match of the glob that is a read-only snapshot
// taken straight from the live subvolume and not edited since, unless a later
// one has been adopted.
func (d *Driver) newestOfSite(live *os.File) (newest *os.File, newestInfo subvolumeInfo, err error) {
	liveInfo, err := infoOf(live)
	if err != nil {
		return nil, newestInfo, err
	}
	mark := make([]byte, 8)
	if _, err := unix.Fgetxattr(int(d.dir.Fd()), markName, mark); err != nil && !errors.Is(err, unix.ENODATA) {
		return nil, newestInfo, fmt.Errorf("read %s of %s: %w", markName, d.dir.Name(), err)
	}
	paths, err := filepath.Glob(d.config.Follow)
	if err != nil {
		return nil, newestInfo, err
	}
	var candidates []candidate
	for _, path := range paths {
		top, err := openSubvolume(path)
		if err != nil {
			continue // pruned meanwhile, or no snapshot
		}
		info, err := infoOf(top)
		top.Close()
		if err == nil && info.parent == liveInfo.uuid {
			candidates = append(candidates, candidate{path, info})
		}
	}
	// Newest first, since judging one that was deduplicated reads its tree.
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.info.created, a.info.created) })
	for _, c := range candidates {
		if newest, newestInfo = c.open(), c.info; newest != nil {
			break
		}
	}
	if newest == nil {
		return nil, newestInfo, fmt.Errorf("%w: follow = %q matches no read-only snapshot of %s", driver.ErrNothingNew, d.config.Follow, d.config.Subvolume)
	}
	if newestInfo.created < le.Uint64(mark) {
		newest.Close()
		return nil, newestInfo, fmt.Errorf("%w: all that follow matches is older than a snapshot that was adopted already; take a newer one", driver.ErrNothingNew)
	}
	return newest, newestInfo, nil
}

// candidate is one of the site's snapshots of the live subvolume.
type candidate struct {
	path string
	info subvolumeInfo
}

// open returns nil if the snapshot was edited, pruned or replaced.
func (c candidate) open() *os.File {
	top, err := openSubvolume(c.path)
	if err != nil {
		return nil
	}
	if info, err := infoOf(top); err == nil && info.uuid == c.info.uuid {
		if intact, _ := unedited(top, info.created, info.createdAt()); intact {
			return top
		}
	}
	top.Close()
	return nil
}
