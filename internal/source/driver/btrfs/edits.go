package btrfs

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// A read-only snapshot's tree can be rewritten in three ways:
//
//	                    leaves  inode's transaction  ctime  bytes
//	a balance           yes     no                   no     no
//	deduplication       yes     yes                  rarely no
//	root, by unlocking  yes     yes                  yes    maybe
//
// Only the last is an edit. Deduplication sets a file's ctime and mtime when it replaces thousands
// of extents with a hole, and that looks just like an edit. A read checks its own file's ctime. A
// listing or diff, which must also miss no deleted name, checks the whole snapshot. Times can't
// clear a rewritten file of an edit, so a diff looks at each such file of its base.

// check returns ErrGone unless the snapshot is read-only and was never edited.
func (s *snapshot) check() error {
	intact, err := unedited(s.top, s.transid, s.copied, math.MaxInt)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !intact {
		return fmt.Errorf("%w: snapshot %s was made writable or changed", driver.ErrGone, s.name)
	}
	return err
}

// maxGlance bounds the inodes that are read of each hold whenever the holds are listed. Deduplication may have rewritten all.
const maxGlance = 4096

var errTooMany = errors.New("too many inodes were rewritten")

// looksEdited is a quick check, which is false in doubt.
func (s *snapshot) looksEdited() bool {
	intact, err := unedited(s.top, s.transid, s.copied, maxGlance)
	return err == nil && !intact
}

// unedited judges a snapshot whose tree was copied in that transaction, at that time.
func unedited(top *os.File, transid uint64, copied time.Time, limit int) (bool, error) {
	err := eachRewritten(top, transid, limit, func(_ uint64, item *inodeItem) error {
		if item.ctime().Time().After(copied) {
			return errEdited
		}
		return nil
	})
	if errors.Is(err, errEdited) {
		return false, nil
	}
	return err == nil, err
}

var errEdited = fmt.Errorf("%w: it was made writable or changed", driver.ErrGone)

// eachRewritten visits the regular files that were rewritten after that transaction, if any were.
// It answers errEdited if the snapshot is writable, or another kind of inode was.
func eachRewritten(top *os.File, transid uint64, limit int, visit func(object uint64, item *inodeItem) error) error {
	var flags uint64
	if err := ioctl(top, iocSubvolGetFlags, &flags); err != nil {
		return err
	} else if flags&subvolReadOnly == 0 { // Locking it again commits, so the edits are then in the tree.
		return errEdited
	}
	info, err := infoOf(top)
	if err != nil || info.changed <= transid {
		return err
	}
	return eachInode(top, transid+1, func(object uint64, item *inodeItem) error {
		if limit--; limit < 0 {
			return errTooMany
		} else if item.transid() <= transid {
			return nil
		} else if !item.is(unix.S_IFREG) {
			return errEdited
		}
		return visit(object, item)
	})
}

// eachInode visits the inodes whose leaves were written in or after that transaction.
func eachInode(top *os.File, since uint64, visit func(object uint64, item *inodeItem) error) error {
	c := newCursor(top, 0, endOf(lastInode), since)
	defer c.close()
	for next := uint64(topInode); c.seek(key{next, kindInode, 0}); next = c.key.object + 1 {
		if c.key.kind != kindInode || len(c.data) != inodeBytes {
			continue
		}
		if err := visit(c.key.object, (*inodeItem)(c.data)); err != nil {
			return err
		}
	}
	return c.err
}

// suspects returns, in order, the files of a diff's base that may no longer be as they were
// listed, and that the newer has too. It answers ErrGone if the base was surely edited.
func suspects(older, newer *snapshot) (objects []uint64, _ error) {
	c := newCursor(newer.top, 0, endOf(lastInode), 0)
	defer c.close()
	err := eachRewritten(older.top, older.transid, math.MaxInt, func(object uint64, was *inodeItem) error {
		if was.ctime().Time().After(older.copied) && was.ctime() != was.mtime() {
			return errEdited
		}
		is, err := inodeAt(c, object)
		if is.is(unix.S_IFREG) && (is.ctime() != was.ctime() || !was.ctime().Time().Before(older.copied)) {
			objects = append(objects, object)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = driver.ErrGone
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot %s: %w", older.name, err)
	}
	return objects, nil
}
