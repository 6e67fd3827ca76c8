// Package dirlock keeps two daemons from sharing a state directory.
package dirlock

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// Take makes the directory that the named config key gave, and locks it until
// Close or the end of the process.
func Take(key, dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%s: %w; give a directory that this user can write", key, err)
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	switch taken, err := lock.TryLock(); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w; give a directory that this user can write", key, err)
	case !taken:
		return nil, fmt.Errorf("%s: another farsnap daemon is using %s; stop it, or choose another directory", key, dir)
	}
	return lock, nil
}
