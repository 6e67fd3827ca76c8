// Package timedfs is a file system that knows how long its oldest operation has been under way.
// A disk that hangs gives no error, so nothing else shows it.
package timedfs

import (
	"container/list"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS times the operations on another file system, and on its files.
type FS struct {
	vfs.FS
	mu    sync.Mutex
	begun list.List // when each operation that is under way began, oldest first
}

// New wraps a file system.
func New(inner vfs.FS) *FS { return &FS{FS: inner} }

// StuckFor returns the age of the oldest operation that is under way, or zero. Work that is long
// only because it has many operations doesn't raise it.
func (fs *FS) StuckFor() time.Duration {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if oldest := fs.begun.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// Time counts work on the same disk that doesn't go through fs as one operation.
func (fs *FS) Time(work func()) {
	defer fs.end(fs.begin())
	work()
}

func (fs *FS) begin() *list.Element {
	now := time.Now()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.begun.PushBack(now)
}

func (fs *FS) end(operation *list.Element) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.begun.Remove(operation)
}

func (fs *FS) wrap(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{opened, fs}, nil
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.end(fs.begin())
	return fs.wrap(fs.FS.Create(name, category))
}

// Open implements vfs.FS.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.end(fs.begin())
	return fs.wrap(fs.FS.Open(name, options...))
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.end(fs.begin())
	return fs.wrap(fs.FS.OpenReadWrite(name, category, options...))
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	defer fs.end(fs.begin())
	return fs.wrap(fs.FS.OpenDir(name))
}

// Link implements vfs.FS.
func (fs *FS) Link(from, to string) error {
	defer fs.end(fs.begin())
	return fs.FS.Link(from, to)
}

// Rename implements vfs.FS.
func (fs *FS) Rename(from, to string) error {
	defer fs.end(fs.begin())
	return fs.FS.Rename(from, to)
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	defer fs.end(fs.begin())
	return fs.FS.Remove(name)
}

// RemoveAll implements vfs.FS.
func (fs *FS) RemoveAll(name string) error {
	defer fs.end(fs.begin())
	return fs.FS.RemoveAll(name)
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(dir string, mode os.FileMode) error {
	defer fs.end(fs.begin())
	return fs.FS.MkdirAll(dir, mode)
}

// List implements vfs.FS.
func (fs *FS) List(dir string) ([]string, error) {
	defer fs.end(fs.begin())
	return fs.FS.List(dir)
}

// Stat implements vfs.FS.
func (fs *FS) Stat(name string) (vfs.FileInfo, error) {
	defer fs.end(fs.begin())
	return fs.FS.Stat(name)
}

// GetDiskUsage implements vfs.FS.
func (fs *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer fs.end(fs.begin())
	return fs.FS.GetDiskUsage(path)
}

type file struct {
	vfs.File
	fs *FS
}

func (f file) Read(p []byte) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.Read(p)
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.ReadAt(p, offset)
}

func (f file) Write(p []byte) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.Write(p)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.WriteAt(p, offset)
}

func (f file) Preallocate(offset, length int64) error {
	defer f.fs.end(f.fs.begin())
	return f.File.Preallocate(offset, length)
}

func (f file) Prefetch(offset, length int64) error {
	defer f.fs.end(f.fs.begin())
	return f.File.Prefetch(offset, length)
}

func (f file) Stat() (vfs.FileInfo, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.Stat()
}

func (f file) Sync() error {
	defer f.fs.end(f.fs.begin())
	return f.File.Sync()
}

func (f file) SyncData() error {
	defer f.fs.end(f.fs.begin())
	return f.File.SyncData()
}

func (f file) SyncTo(length int64) (bool, error) {
	defer f.fs.end(f.fs.begin())
	return f.File.SyncTo(length)
}

func (f file) Close() error {
	defer f.fs.end(f.fs.begin())
	return f.File.Close()
}
