package check

import (
	"context"
	"encoding/hex"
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
)

const surveyPause = 20 * time.Millisecond

// startBtrfs surveys each snapshot that the source takes of a changing subvolume.
func (r *rig) startBtrfs() (*config.Btrfs, error) {
	if err := r.startLiveTree(); err != nil {
		return nil, err
	}
	cfg := &config.Btrfs{Subvolume: r.live, Snapshots: r.besideLive("snapshots")}
	r.background(func(ctx context.Context) error { return r.surveyAll(ctx, cfg.Snapshots, r.surveys()) })
	return cfg, nil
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
			if seen[top] || !e.IsDir() {
				continue
			} else if id, err := subvolumeUUID(top); err == nil {
				seen[top] = true
				r.surveying.Add(1)
				group.Go(func() error {
					defer r.surveying.Add(-1)
					return surveyOne(top, filepath.Join(surveys, hex.EncodeToString(id[:])), id)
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
		_, _ = r.source().Snapshot(attempt, false) // It may be down.
		cancel()
	}
	return nil
}

// surveyOne goes through ordinary system calls, which the driver doesn't.
func surveyOne(top, to string, id uuid.UUID) error {
	record, err := newRecorder(to)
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
