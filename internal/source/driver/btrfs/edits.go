package btrfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// A read-only snapshot's tree can be rewritten in three ways:
//
//	                    leaves  inode's transaction  ctime  bytes
//	a balance           yes     no                   no     no
//	deduplication       yes     yes                  no     no
//	root, by unlocking  yes     yes                  yes    maybe
//
// Only the last is an edit. A read checks its own file's ctime. A listing or diff,
// which must also miss no deleted name, checks the whole snapshot.

// check returns ErrGone unless the snapshot is read-only and was never edited.
func (s *snapshot) check() error {
	intact, err := unedited(s.top, s.transid, s.copied)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !intact {
		return fmt.Errorf("%w: snapshot %s was made writable or changed", driver.ErrGone, s.name)
	}
	return err
}

// unedited judges a snapshot whose tree was copied in that transaction, at that time.
// If any inode was rewritten since, it reads the leaves that were.
func unedited(top *os.File, transid uint64, copied time.Time) (bool, error) {
	if !isReadOnly(top) { // Locking it again commits, so the edits are then in the tree.
		return false, nil
	}
	info, err := infoOf(top)
	if err != nil || info.changed <= transid {
		return err == nil, err
	}
	c := newCursor(top, 0, endOf(lastInode), transid+1)
	defer c.close()
	for next := uint64(topInode); c.seek(key{next, kindInode, 0}); next = c.key.object + 1 {
		if c.key.kind != kindInode || len(c.data) != inodeBytes {
			continue
		}
		item := (*inodeItem)(c.data)
		if item.transid() > transid && (!item.is(unix.S_IFREG) || item.ctime().Time().After(copied)) {
			return false, nil
		}
	}
	return c.err == nil, c.err
}

// checkAll returns the first failure of check.
func checkAll(snapshots ...*snapshot) (err error) {
	for _, s := range snapshots {
		err = cmp.Or(err, s.check())
	}
	return err
}
