// Package durable keeps small versioned state files that survive power loss.
package durable

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"
)

// ErrDamaged reports a file that isn't as Save wrote it.
var ErrDamaged = errors.New("damaged")

type envelope struct {
	Format   int             `json:"format"`
	State    json.RawMessage `json:"state"`
	Checksum string          `json:"checksum"`
}

func (e *envelope) sum() string {
	return fmt.Sprintf("%016x", xxh3.HashSeed(e.State, uint64(e.Format)))
}

func enclose(format int, state any) (envelope, error) {
	text, err := json.Marshal(state)
	e := envelope{Format: format, State: text}
	e.Checksum = e.sum()
	return e, err
}

// Save replaces the file with state, as JSON. After an error the file holds the
// old state or the new.
func Save(path string, format int, state any) error {
	e, err := enclose(format, state)
	if err != nil {
		return err
	}
	text, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return WriteFile(path, append(text, '\n'), 0o600)
}

// SaveForAll is Save for a file that every user may read and only this one may write, whatever the umask or the old file's mode.
func SaveForAll(path string, format int, state any) error {
	return saveNew(path, format, 0o644, func(*os.File) (any, error) { return state, nil })
}

// saveNew replaces the file with a new one, whose state may depend on it.
func saveNew(path string, format int, mode os.FileMode, stateOf func(*os.File) (any, error)) error {
	f, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	defer func() { _ = f.Cleanup() }() // It does nothing once the file is in place.
	state, err := stateOf(f.File)
	if err != nil {
		return err
	}
	e, err := enclose(format, state)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(f).Encode(e); err != nil {
		return err
	}
	if err := f.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// WriteFile replaces the file at once, and returns when that is on disk.
func WriteFile(path string, text []byte, mode os.FileMode) error {
	if err := renameio.WriteFile(path, text, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// Load reads what Save wrote. A missing file is fs.ErrNotExist, and a format
// other than the one given is refused.
func Load(path string, format int, state any) error { return LoadSince(path, format, format, state) }

// LoadSince is Load for a state whose encoding is the same in formats oldest to format.
func LoadSince(path string, oldest, format int, state any) error {
	var text []byte
	damaged, err := Reread(context.Background(), func() (err error) {
		text, err = os.ReadFile(path)
		return err
	})
	if damaged {
		return fmt.Errorf("%s is %w (%s); restore it or remove it", path, ErrDamaged, err.Error())
	} else if err != nil {
		return err
	}
	var e envelope
	if json.Unmarshal(text, &e) != nil || e.Checksum != e.sum() {
		return fmt.Errorf("%s is %w; restore it or remove it", path, ErrDamaged)
	}
	if e.Format < oldest || e.Format > format {
		return fmt.Errorf("%s has format %d, and this release reads format %d; run the release that wrote it", path, e.Format, format)
	}
	return json.Unmarshal(e.State, state)
}

// SyncDir makes a directory's names durable.
func SyncDir(path string) error { return SyncDirWith(os.Open, path) }

// SyncDirWith is SyncDir on another file system, such as a test's that can lose power.
func SyncDirWith[F interface {
	Sync() error
	Close() error
}](open func(string) (F, error), path string) error {
	dir, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Probe makes a small write in dir, which hangs if its disk does.
func Probe(dir string) error {
	return errors.Join(os.Chtimes(dir, time.Time{}, time.Now()), SyncDir(dir))
}
