package btrfs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// A direct write to a nodatacow file finds its extent unshared, and is queued some time later. If a
// snapshot is taken in between, the write lands inside it, and no flush knows of it yet. The writer
// has the live file locked all that time, so taking the lock waits until the write is queued.
//
// Only an extent that is newer than the subvolume's last snapshot is overwritten in place. So it is
// enough to wait for the nodatacow files that a diff visits, and then to flush.

// slowWrite is how long a wait lasts before it is a problem.
const slowWrite = 10 * time.Second

// writers has the waits under way.
type writers struct {
	waiting sync.Map // when each began, by inode number
}

// writeWait waits for the writers of one snapshot's files.
type writeWait struct {
	*writers
	mount *os.File // anything on the file system
	live  uint64   // the subvolume's id, or 0 if it has been deleted
	any   atomic.Bool
	// leased has the generation of each file whose lease has been asked for, by inode number.
	// They are waited for at the end, so that the times of silent holders run out together.
	leased sync.Map
}

func (w *writers) begin(mount *os.File, origin uuid.UUID) (*writeWait, error) {
	live, err := subvolumeID(mount, origin)
	return &writeWait{writers: w, mount: mount, live: live}, err
}

// subvolumeID returns 0 if no subvolume has that UUID.
func subvolumeID(mount *os.File, id uuid.UUID) (uint64, error) {
	k := key{le.Uint64(id[:]), kindUUID, le.Uint64(id[8:])}
	c := newCursor(mount, uuidTree, k, 0)
	defer c.close()
	if c.seek(k) && len(c.data) >= 8 {
		return le.Uint64(c.data), nil
	}
	return 0, c.err
}

func (w *writeWait) await(object uint64, item *inodeItem) error {
	if w == nil || w.live == 0 || !item.inPlace() || item.size() == 0 {
		return nil
	}
	w.any.Store(true)
	err := w.awaitFile(object, item.generation(), unix.O_NONBLOCK)
	if errors.Is(err, unix.EWOULDBLOCK) {
		w.leased.Store(object, item.generation())
		return nil
	}
	return err
}

func (w *writeWait) awaitFile(object, generation uint64, flags int) error {
	w.waiting.Store(object, time.Now())
	defer w.waiting.Delete(object)
	err := w.passLock(object, generation, flags)
	if err != nil && !errors.Is(err, unix.ESTALE) && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("wait for the writers of inode %d: %w", object, err)
	}
	return nil
}

// passLock takes a live file's lock, and changes nothing.
func (w *writeWait) passLock(object, generation uint64, flags int) error {
	fd, err := openByHandle(w.mount, w.live, object, generation, unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	path := fmt.Sprintf("/proc/self/fd/%d", fd)
	if isRefusedUnderLock(path) {
		return nil
	}
	// A read-only mount refuses too soon. Looking for data locks the extents, which a writer has too.
	// That is second best, since opening the file breaks a write lease.
	f, err := os.OpenFile(path, os.O_RDONLY|flags, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Seek(0, unix.SEEK_DATA); !errors.Is(err, unix.ENXIO) {
		return err
	}
	return nil
}

// isRefusedUnderLock asks to remove a trusted xattr, with CAP_SYS_ADMIN set aside. The kernel locks the inode and then
// refuses. A request that got any further would recall NFS delegations, and wait for clients that may be down.
func isRefusedUnderLock(path string) bool {
	runtime.LockOSThread() // Each thread has its own capabilities.
	defer runtime.UnlockOSThread()
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var all [2]unix.CapUserData
	if unix.Capget(&header, &all[0]) != nil {
		return false
	}
	fewer := all
	if fewer[0].Effective &^= 1 << unix.CAP_SYS_ADMIN; unix.Capset(&header, &fewer[0]) != nil {
		return false
	}
	refusal := unix.Removexattr(path, "trusted.farsnap.none")
	if err := unix.Capset(&header, &all[0]); err != nil {
		panic(fmt.Sprintf("a thread can't take back its capabilities: %v", err)) // Its other callers would miss xattrs.
	}
	return errors.Is(refusal, unix.EPERM)
}

func (w *writeWait) end() error {
	if !w.any.Load() {
		return nil
	}
	if err := w.awaitLeased(); err != nil {
		return err
	}
	return Flush(w.mount)
}

func (w *writeWait) awaitLeased() (err error) {
	w.leased.Range(func(object, generation any) bool {
		err = w.awaitFile(object.(uint64), generation.(uint64), 0)
		return err == nil
	})
	return err
}

// AwaitWrites returns once no write can land in the read-only snapshot that dir is in.
// It reads all of that snapshot's inodes.
func AwaitWrites(ctx context.Context, dir *os.File) error {
	info, err := infoOf(dir)
	if err != nil {
		return err
	}
	w, err := new(writers).begin(dir, info.parent)
	if err == nil && w.live != 0 {
		err = eachInode(dir, 0, func(object uint64, item *inodeItem) error {
			return errors.Join(ctx.Err(), w.await(object, item))
		})
	}
	if err == nil {
		err = w.awaitLeased()
	}
	if err != nil && !errors.Is(err, fs.ErrPermission) { // Without root, the flush is all that can be done.
		return err
	}
	return Flush(dir)
}

// Problems implements driver.Driver.
func (d *Driver) Problems() (problems []driver.Problem) {
	d.writers.waiting.Range(func(object, since any) bool {
		if time.Since(since.(time.Time)) > slowWrite {
			const public = "the next snapshot waits for a write at the source that has stalled"
			problems = append(problems, driver.Problem{
				What: fmt.Sprintf("%s, to inode %d of %s", public, object, d.config.Subvolume), Public: public,
				Remedy: "check the source's disks; `btrfs inspect-internal inode-resolve` names the file",
			})
		}
		return len(problems) == 0
	})
	return problems
}
