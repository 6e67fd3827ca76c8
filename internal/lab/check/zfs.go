package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/loopdisk"
)

const poolSize = 8 << 30 // sparse

// zfsTree is the top dataset and its children.
var zfsTree = []string{"", "/bulk", "/projects"}

// holdUUID finds a snapshot's UUID in its hold's tag.
var holdUUID = regexp.MustCompile(`\tfarsnap:\w+:v\d+:(\w{32}):`)

func (r *rig) poolDisks() string { return filepath.Join(r.dir, "pool") }
func (r *rig) liveZFS() string   { return filepath.Join(r.dir, "live") }

// startZFS is startBtrfs for a pool of the run's own.
func (r *rig) startZFS() (*config.ZFS, error) {
	r.pool = filepath.Base(r.dir)
	image := filepath.Join(r.poolDisks(), "image")
	err := errors.Join(os.Mkdir(r.poolDisks(), 0o700), os.WriteFile(image, nil, 0o600), os.Truncate(image, poolSize))
	if err == nil {
		err = loopdisk.Run("zpool", "create", "-o", "cachefile=none", "-O", "acltype=posix", "-m", r.liveZFS(), r.pool, image)
	}
	if err != nil {
		return nil, err
	}
	r.undo(func() error { return loopdisk.Run("zpool", "export", r.pool) })
	for _, child := range zfsTree[1:] {
		if err := loopdisk.Run("zfs", "create", r.pool+child); err != nil {
			return nil, err
		}
	}
	if err := r.populate(r.liveZFS()); err != nil {
		return nil, err
	}
	r.background(func(ctx context.Context) (err error) {
		for seen := map[string]bool{}; err == nil && monitor.Sleep(ctx, r.paced(surveyPause)); {
			err = r.surveyZFS(seen, r.surveys())
		}
		return err
	})
	return &config.ZFS{Dataset: r.pool}, nil
}

// surveyZFS writes a record for each snapshot that has been held since the last call. It
// mounts them all first, which keeps them until they are surveyed.
func (r *rig) surveyZFS(seen map[string]bool, surveys string) (err error) {
	r.liveUse.RLock()
	defer r.liveUse.RUnlock()
	entries, _ := os.ReadDir(filepath.Join(r.liveZFS(), ".zfs", "snapshot"))
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return seen[e.Name()] })
	r.surveying.Add(int32(len(entries)))
	defer r.surveying.Add(-int32(len(entries)))
	mounted := map[string]*recorder{}
	for _, e := range entries {
		holds, _ := exec.Command("zfs", "holds", "-H", r.pool+"@"+e.Name()).Output()
		id := holdUUID.FindSubmatch(holds)
		if id == nil { // not yet, or no longer
			continue
		}
		seen[e.Name()] = true
		record, err := newRecorder(filepath.Join(surveys, string(id[1])))
		if err != nil {
			return err
		}
		top := filepath.Join(r.dir, "survey-"+e.Name())
		failed := os.Mkdir(top, 0o755)
		defer os.Remove(top)
		defer func() { _ = unix.Unmount(top, unix.MNT_DETACH) }() // with its children, if it was mounted
		for _, child := range zfsTree {
			failed = errors.Join(failed, mountSnapshot(r.pool+child+"@"+e.Name(), top+child))
		}
		if failed == nil {
			mounted[top] = record
		} else if err := record.close(); err != nil { // It went too soon.
			return err
		}
	}
	for top, record := range mounted {
		all, failed := survey(directory(top))
		record.add(entry{Calls: all})
		if failed = errors.Join(failed, record.close()); failed != nil {
			err = fmt.Errorf("survey a snapshot: %w", failed)
		}
	}
	return err
}

// mountSnapshot waits while the source is mounting or unmounting the same one.
func mountSnapshot(name, at string) (err error) {
	for began := time.Now(); time.Since(began) < healTimeout; time.Sleep(surveyPause) {
		if err = unix.Mount(name, at, "zfs", unix.MS_RDONLY, ""); !errors.Is(err, unix.EBUSY) {
			break
		}
	}
	return err
}

// movePool is a standby server's taking over: it imports the pool, and has an empty source.dir.
func (r *rig) movePool(ctx context.Context, who string) (func() error, error) {
	if _, err := r.wipe(ctx, who); err != nil {
		return nil, err
	}
	r.liveUse.Lock()
	defer r.liveUse.Unlock()
	// A command of the killed source's may still be at work.
	if err := r.await(ctx, attemptTime, func(context.Context) error { return loopdisk.Run("zpool", "export", r.pool) }); err != nil {
		return nil, err
	}
	return nil, loopdisk.Run("zpool", "import", "-o", "cachefile=none", "-d", r.poolDisks(), r.pool)
}
