package check

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/loopdisk"
	follower "farsnap/internal/source/driver/directory"
)

const (
	// sparedSnapshots is how many of the newest snapshots stay without a hold.
	sparedSnapshots = 10
	// ballastSize is over half of the file system, and so over the default budget.
	ballastSize = btrfsSize / 8 * 5
)

// startDirectory plays a site that takes and prunes its own snapshots. Their names don't
// sort by age. A hold is a file in another directory.
func (r *rig) startDirectory() (*config.Directory, error) {
	if err := r.startLiveTree(); err != nil {
		return nil, err
	}
	dir, holds := r.besideLive("snapshots"), r.besideLive("holds")
	if err := errors.Join(os.Mkdir(dir, 0o755), os.Mkdir(holds, 0o755), os.Mkdir(r.besideLive("kept"), 0o755), r.showSnapshots()); err != nil {
		return nil, err
	}
	r.undo(r.hideSnapshots)
	r.background(func(ctx context.Context) error {
		var taken []string
		next := func() error {
			r.liveUse.RLock()
			defer r.liveUse.RUnlock()
			top := filepath.Join(dir, uuid.NewString())
			if err := r.publish(top); err != nil {
				return err
			}
			old := max(len(taken)-sparedSnapshots, 0)
			held, err := prune(taken[:old], holds)
			taken = slices.Concat(held, taken[old:], []string{top})
			return err
		}
		for monitor.Sleep(ctx, interval) {
			if err := next(); err != nil {
				return err
			}
		}
		return nil
	})
	return &config.Directory{
		Follow:  filepath.Join(dir, "*"),
		Hold:    []string{"sh", "-c", `touch "$0/${1##*/}"`, holds},
		Release: []string{"sh", "-c", `rm -f "$0/${1##*/}"`, holds},
	}, nil
}

// publish takes a snapshot and surveys it.
func (r *rig) publish(top string) error {
	if err := loopdisk.Run("btrfs", "subvolume", "snapshot", "-r", r.live, top); err != nil {
		return err
	}
	id, err := subvolumeUUID(top)
	if err != nil {
		return err
	}
	return surveyOne(top, filepath.Join(r.surveys(), hex.EncodeToString(follower.Places(top)[top])), id)
}

// prune deletes the snapshots that have no hold, and returns the others.
func prune(snapshots []string, holds string) (held []string, err error) {
	for _, top := range snapshots {
		if _, err := os.Stat(filepath.Join(holds, filepath.Base(top))); err == nil {
			held = append(held, top)
		} else if err := loopdisk.Run("btrfs", "subvolume", "delete", top); err != nil {
			return nil, err
		}
	}
	return held, nil
}

// setBallast takes or frees most of the source's free space. The directory driver doesn't
// know what holds cost, so a fall in free space is what starts an evacuation.
func (r *rig) setBallast(on bool) error {
	f, err := os.Create(r.besideLive("ballast"))
	if err != nil {
		return err
	}
	defer f.Close()
	if on {
		return unix.Fallocate(int(f.Fd()), 0, 0, ballastSize)
	}
	return unix.Syncfs(int(f.Fd())) // btrfs frees the space at its next commit.
}
