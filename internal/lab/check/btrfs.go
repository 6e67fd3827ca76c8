package check

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/source/driver/history"
)

const (
	btrfsSize = 8 << 30 // sparse
	// These files overfill a tiny store.
	bulkFiles, bulkSize = 16, 1 << 20
	// Each of two trees gets so many operations at first, and then a few at a time.
	firstMutations, laterMutations = 600, 2
	mutatePause, surveyPause       = 400 * time.Millisecond, 20 * time.Millisecond
)

// startBtrfs makes a subvolume that keeps changing, and surveys each snapshot that
// the source takes of it.
func (r *rig) startBtrfs() (*config.Btrfs, error) {
	top, surveys := filepath.Join(r.dir, "btrfs"), filepath.Join(r.dir, "truth")
	cfg := &config.Btrfs{Subvolume: filepath.Join(top, "live"), Snapshots: filepath.Join(top, "snapshots")}
	disk, err := loopdisk.New(loopdisk.Btrfs, top+".img", top, btrfsSize)
	if err != nil {
		return nil, err
	}
	r.undo(disk.Unmount)
	if err := errors.Join(loopdisk.Run("btrfs", "subvolume", "create", cfg.Subvolume), os.Mkdir(surveys, 0o755)); err != nil {
		return nil, err
	}
	if err := r.populate(cfg.Subvolume); err != nil {
		return nil, err
	}
	r.truth = surveyedTruth(surveys)
	r.background(func(ctx context.Context) error { return r.surveyAll(ctx, cfg.Snapshots, surveys) })
	return cfg, nil
}

// populate fills the live tree, and keeps changing it.
func (r *rig) populate(live string) error {
	if err := os.MkdirAll(filepath.Join(live, "bulk"), 0o755); err != nil {
		return err
	}
	for i := range bulkFiles {
		data := make([]byte, bulkSize)
		_, _ = rand.Read(data) // never fails
		if err := os.WriteFile(filepath.Join(live, "bulk", fmt.Sprint(i)), data, 0o644); err != nil {
			return err
		}
	}
	for i, name := range []string{smallTree, "projects"} {
		dir := filepath.Join(live, name)
		mutator := history.NewMutator(dir, 2*r.options.Seed+uint64(i))
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		} else if _, err := mutator.Mutate(firstMutations); err != nil {
			return err
		}
		r.background(func(ctx context.Context) (err error) {
			for err == nil && monitor.Sleep(ctx, mutatePause) {
				r.liveUse.RLock()
				_, err = mutator.Mutate(laterMutations)
				r.liveUse.RUnlock()
			}
			return err
		})
	}
	return nil
}

// surveyAll writes a record for each snapshot that appears in dir. A survey ends
// when its snapshot goes, so there are no more at once than holds.
func (r *rig) surveyAll(ctx context.Context, dir, surveys string) error {
	group, ctx := errgroup.WithContext(ctx)
	seen := map[string]bool{}
	for monitor.Sleep(ctx, surveyPause) {
		entries, _ := os.ReadDir(dir) // The source makes it.
		for _, e := range entries {
			top := filepath.Join(dir, e.Name())
			if seen[top] {
				continue
			} else if id, err := subvolumeUUID(top); err == nil {
				seen[top] = true
				r.surveying.Add(1)
				group.Go(func() error {
					defer r.surveying.Add(-1)
					return surveyOne(top, id, surveys)
				})
			}
		}
	}
	return group.Wait()
}

// takeSnapshots asks for a snapshot only when no survey is under way. The source
// holds its newest until then, so surveys finish however slow the machine is.
func (r *rig) takeSnapshots(ctx context.Context) error {
	for monitor.Sleep(ctx, interval) {
		for r.surveying.Load() > 0 {
			time.Sleep(surveyPause)
		}
		attempt, cancel := context.WithTimeout(ctx, attemptTime)
		_, _ = r.source.Snapshot(attempt, false) // It may be down.
		cancel()
	}
	return nil
}

// surveyOne goes through ordinary system calls, which the driver doesn't.
func surveyOne(top string, id uuid.UUID, surveys string) error {
	record, err := newRecorder(filepath.Join(surveys, id.String()))
	if err != nil {
		return err
	}
	all, err := survey(directory(top))
	if still, _ := subvolumeUUID(top); still != id {
		err = nil
	} else {
		record.add(entry{Calls: all})
	}
	if err := errors.Join(err, record.close()); err != nil {
		return fmt.Errorf("survey a snapshot: %w", err)
	}
	return nil
}

func subvolumeUUID(path string) (uuid.UUID, error) {
	const getSubvolumeInfo, uuidOffset = 0x81f8943c, 296 // BTRFS_IOC_GET_SUBVOL_INFO
	f, err := os.Open(path)
	if err != nil {
		return uuid.Nil, err
	}
	defer f.Close()
	var info [504]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), getSubvolumeInfo, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return uuid.Nil, errno
	}
	return uuid.UUID(info[uuidOffset:]), nil
}
