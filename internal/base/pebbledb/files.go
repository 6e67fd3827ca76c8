package pebbledb

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/durable"
)

// guardedFS makes up for what Pebble leaves out.
type guardedFS struct {
	vfs.FS
	db *DB
}

// pace slows Pebble, which would try failed background work again thousands of times a second.
func (g *guardedFS) pace() {
	if g.db.failed.Swap(false) {
		time.Sleep(time.Second)
	}
}

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		g.pace()
	}
	if err := g.db.Halted(); err != nil {
		return nil, err
	}
	// Pebble creates a manifest and the marker that names it with no directory sync
	// in between, so a power loss could keep the marker alone.
	if strings.HasPrefix(g.PathBase(name), "marker.") {
		if err := durable.SyncDirWith(g.OpenDir, g.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := g.FS.Create(name, category)
	if err == nil && strings.HasPrefix(g.PathBase(name), "MANIFEST-") {
		file = &manifestFile{file, g.db}
	}
	return file, err
}

// Open shows Pebble its record of the last options as empty. That file has no
// checksum, so damage to it would pass for a mistake in ours.
func (g *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(g.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	file, err := g.FS.Open(name, options...)
	if !strings.HasSuffix(name, ".sst") {
		return file, err
	} else if err != nil {
		g.reread(err, name, 0, 0)
		g.pace()
		return nil, err
	}
	return &tableFile{file, g, name}, nil
}

// tableFile notices bad sectors, which Pebble doesn't count as corruption.
type tableFile struct {
	vfs.File
	disk *guardedFS
	name string
}

func (f *tableFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err != nil {
		f.disk.reread(err, f.name, offset, len(p))
		f.disk.pace()
	}
	return n, err
}

// reread finds out in the background whether a read error lasts, since its reader may not try again.
func (g *guardedFS) reread(err error, name string, offset int64, size int) {
	if !durable.IsReadError(err) || g.db.Damage() != nil || !g.db.rereading.TryLock() {
		return
	}
	go func() {
		defer g.db.rereading.Unlock()
		damaged, err := durable.Reread(g.db.open, func() error {
			file, err := g.FS.Open(name)
			if err != nil {
				return err
			}
			defer file.Close()
			_, err = file.ReadAt(make([]byte, size), offset)
			return err
		})
		if damaged {
			_ = g.db.Damaged(err)
		}
	}()
}

// stopRereading keeps the lock, so that no other begins.
func (db *DB) stopRereading() {
	db.close()
	db.rereading.Lock()
}

// Remove spares a halted database's files. The edit that failed may be on disk, and name them.
// Opening deletes those that it doesn't.
func (g *guardedFS) Remove(name string) error {
	if g.db.Halted() != nil {
		return nil
	}
	return g.FS.Remove(name)
}

// manifestFile takes no edit after one whose fate is unknown.
type manifestFile struct {
	vfs.File
	db *DB
}

func (f *manifestFile) Write(p []byte) (int, error) {
	if err := f.db.Halted(); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}
