package btrfs

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"farsnap/internal/source/driver"
)

// UseGuard implements driver.Driver.
func (d *Driver) UseGuard(published func() driver.Age) { d.published, d.guarded = published, true }

// adopt clones the site's newest snapshot, so that the site may prune its own.
// The clone's name keeps the original's transaction, which is the one that
// Changes needs.
func (d *Driver) adopt(live *os.File, holds []hold) (driver.Snapshot, error) {
	original, info, err := d.newestOfSite(live)
	if err != nil {
		return driver.Snapshot{}, err
	}
	defer original.Close()
	// Only the latest hold counts. Jobs may keep an earlier one of the same snapshot.
	age, published := d.ageOf(info.created, info.createdAt()), d.published()
	if published != (driver.Age{}) {
		d.lastPublished = published
	}
	if age.Forked, err = hasForked(live, holds, age, published); err != nil {
		return driver.Snapshot{}, err
	} else if age.Before(published) {
		return driver.Snapshot{}, fmt.Errorf("%s: %w", original.Name(), driver.ErrOlder)
	}
	// After the disk was put back from an image, the latest hold isn't the one that was published last.
	goingBack := d.guarded && published == (driver.Age{}) && !sameInstant(d.lastPublished, age)
	if len(holds) > 0 && sameInstant(slices.MaxFunc(holds, byMaking).Age, age) && !goingBack {
		return driver.Snapshot{}, driver.ErrNothingNew
	}
	taken, err := d.create(cloneName(info, holds), original)
	if taken.Age.Forked = age.Forked; err == nil {
		d.lastPublished = age
	}
	return taken, err
}

// cloneName adds a nanosecond to the original's time for as long as another clone has the name.
func cloneName(original subvolumeInfo, holds []hold) string {
	for at := original.createdAt().UTC(); ; at = at.Add(time.Nanosecond) {
		name := fmt.Sprintf("%s%s-%d-%s", namePrefix, at.Format(timeLayout), original.created, original.parent)
		if !slices.ContainsFunc(holds, func(h hold) bool { return h.name == name }) {
			return name
		}
	}
}

// sameInstant allows for cloneName's nanoseconds.
func sameInstant(a, b driver.Age) bool {
	return a.FileSystem == b.FileSystem && a.Transaction == b.Transaction && a.Time.Sub(b.Time).Abs() < time.Millisecond
}

// hasForked works out next.Forked. The published snapshot's hold shows that the file system has been
// through it. Without that, a higher transaction is in doubt, and a lower one is excused only on proof.
func hasForked(live *os.File, holds []hold, next, published driver.Age) (bool, error) {
	switch {
	case next.FileSystem != published.FileSystem || sameInstant(next, published):
		return false, nil
	case slices.ContainsFunc(holds, func(h hold) bool { return sameInstant(h.Age, published) }):
		return false, nil
	case next.Transaction >= published.Transaction:
		return true, nil
	}
	return IsBehind(live, published.Transaction)
}

// newestOfSite opens the newest match of the glob that is a read-only snapshot
// taken straight from the live subvolume and not edited since.
func (d *Driver) newestOfSite(live *os.File) (newest *os.File, newestInfo subvolumeInfo, err error) {
	liveInfo, err := infoOf(live)
	if err != nil {
		return nil, newestInfo, err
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
		// The site's tool may have edited it within the tick of the clock in which it was taken.
		if intact, _ := unedited(top, info.created, info.createdAt().Add(-time.Nanosecond), math.MaxInt); intact {
			return top
		}
	}
	top.Close()
	return nil
}
