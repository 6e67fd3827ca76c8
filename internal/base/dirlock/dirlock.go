// Package dirlock keeps two daemons from sharing a state directory.
package dirlock

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"farsnap/internal/base/monitor"
)

const (
	watchInterval = 200 * time.Millisecond
	// A killed daemon's lock lives on in a child that it had just forked, until that runs its program.
	lingering, retryInterval = 2 * time.Second, 10 * time.Millisecond
)

// Lock lasts until Close or the end of the process.
type Lock struct {
	key  string
	lock *flock.Flock
}

// Take makes the directory that the named config key gave, and locks it.
func Take(key, dir string) (*Lock, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%s: %w; give a directory that this user can write", key, err)
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	ctx, cancel := context.WithTimeout(context.Background(), lingering)
	defer cancel()
	switch taken, err := lock.TryLockContext(ctx, retryInterval); {
	case err != nil && !errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("%s: %w; give a directory that this user can write", key, err)
	case !taken:
		return nil, fmt.Errorf("%s: another farsnap daemon is using %s; stop it, or choose another directory", key, dir)
	}
	return &Lock{key, lock}, nil
}

// Close unlocks the directory.
func (l *Lock) Close() error { return l.lock.Close() }

// Watch returns an error once the path leads to another directory than the one that was locked, as
// when its disk is mounted late. The daemon would otherwise write its state over that on the disk.
// It returns nil when ctx ends.
func (l *Lock) Watch(ctx context.Context) error {
	locked, err := l.lock.Stat()
	for err == nil && monitor.Sleep(ctx, watchInterval) {
		if now, err := os.Stat(l.lock.Path()); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(locked, now) {
			return fmt.Errorf("%s: %s has been replaced, or a disk has been mounted over it or unmounted; start again once its disk is mounted",
				l.key, filepath.Dir(l.lock.Path()))
		}
	}
	return err
}
