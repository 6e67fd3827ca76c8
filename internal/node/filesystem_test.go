package node_test

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/source/driver"
)

// fileSystem is the synthetic driver with faults. It outlives the source's runs.
type fileSystem struct {
	*synthetic.Driver
	t           testing.TB
	rolledBack  atomic.Bool  // the next Changes can't compare
	full        atomic.Int64 // there is no free space while more than this many are held
	freeing     []time.Time  // while full is set: the releases that don't show yet
	clockOffset atomic.Int64 // of the times that new snapshots get
	maxSize     int64        // unless zero, longer files are cut short
	mu          sync.Mutex   // guards freeing
	openDelay   time.Duration
	// at is called at each step, and its error becomes the step's.
	at atomic.Pointer[func(ctx context.Context, step string) error]
}

func newFileSystem(t testing.TB, cfg config.Synthetic) *fileSystem {
	d, err := synthetic.Open(cfg, t.TempDir())
	require.NoError(t, err)
	return &fileSystem{Driver: d, t: t}
}

func (f *fileSystem) held() (ids []uuid.UUID) {
	held, err := f.Held(context.Background())
	require.NoError(f.t, err)
	for _, h := range held {
		ids = append(ids, h.UUID)
	}
	return ids
}

func (f *fileSystem) deleteByHand(id uuid.UUID) {
	require.NoError(f.t, f.Driver.Release(context.Background(), id))
}

func (f *fileSystem) step(ctx context.Context, name string) error {
	if at := f.at.Load(); at != nil {
		return (*at)(ctx, name)
	}
	return nil
}

func (f *fileSystem) Take(ctx context.Context) (driver.Snapshot, error) {
	taken, err := f.Driver.Take(ctx)
	taken.Taken = taken.Taken.Add(time.Duration(f.clockOffset.Load()))
	if err == nil {
		err = f.step(ctx, "taken")
	}
	return taken, err
}

func (f *fileSystem) cut(size int64) int64 { return min(size, cmp.Or(f.maxSize, size)) }

func (f *fileSystem) cutting(emit driver.Emit) driver.Emit {
	return func(files []driver.File) error {
		for i := range files {
			if a := &files[i].Attr; a.IsRegular() {
				a.Size = f.cut(a.Size)
			}
		}
		return emit(files)
	}
}

func (f *fileSystem) Scan(ctx context.Context, id uuid.UUID, emit driver.Emit) error {
	return f.Driver.Scan(ctx, id, f.cutting(emit))
}

func (f *fileSystem) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	if f.rolledBack.Swap(false) {
		return driver.ErrNoDiff
	}
	if err := f.Driver.Changes(ctx, older, newer, f.cutting(emit)); err != nil {
		return err
	}
	return f.step(ctx, "read")
}

func (f *fileSystem) Open(ctx context.Context, id uuid.UUID, file driver.Ref) (driver.Reader, error) {
	time.Sleep(f.openDelay)
	return f.Driver.Open(ctx, id, file)
}

func (f *fileSystem) Release(ctx context.Context, id uuid.UUID) error {
	if err := f.step(ctx, "releasing"); err != nil {
		return err
	}
	if f.full.Load() > 0 {
		f.mu.Lock()
		f.freeing = append(f.freeing, time.Now())
		f.mu.Unlock()
	}
	return f.Driver.Release(ctx, id)
}

func (f *fileSystem) Space(ctx context.Context) (driver.Space, error) {
	space, err := f.Driver.Space(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.freeing = slices.DeleteFunc(f.freeing, func(at time.Time) bool { return time.Since(at) > 3*time.Second })
	if len(f.freeing) > 0 {
		space.Freeing = f.freeing[0]
	}
	if limit := f.full.Load(); limit > 0 && int64(len(space.Snapshots)+len(f.freeing)) > limit {
		space.Free = 0
	}
	return space, err
}

// loseShelter comes with a loss of source.dir, so that the source gives its numbers again.
func (f *fileSystem) loseShelter() {
	require.NoError(f.t, f.Shelter(f.t.Context(), false, func(dir string) error {
		path, err := filepath.EvalSymlinks(dir)
		return errors.Join(err, os.RemoveAll(path))
	}))
}
