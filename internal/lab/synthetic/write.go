package synthetic

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Write puts the tree into an empty or new directory: names, bytes, holes, modes, links,
// xattrs and the mtimes of files, but not owners or inode numbers.
func (t Tree) Write(ctx context.Context, top string) error {
	if used, _ := os.ReadDir(top); len(used) > 0 {
		return fmt.Errorf("%s isn't empty; choose another directory", top)
	} else if err := os.MkdirAll(top, 0o755); err != nil {
		return err
	}
	for number := int64(1); number < t.dirs; number++ {
		if err := t.placeDir(top, t.dirByNumber(number), ""); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for number := int64(0); number < t.cells && ctx.Err() == nil; number++ {
		group.Go(func() error { return t.placeCell(top, number, cellState{}, "") })
	}
	interrupted := ctx.Err()
	if err := group.Wait(); err != nil {
		return err
	}
	return interrupted
}

// Update turns a directory that has the older tree into t. Files and directories
// that survive keep their inodes, so the file system sees renames as renames.
func (t Tree) Update(top string, older Tree) error {
	aside, err := os.MkdirTemp(top, "aside")
	if err != nil {
		return err
	}
	n, unitOf := t.eventsSince(older)
	units := make([]int64, n)
	for i := range n {
		units[i] = unitOf(i)
	}
	slices.Sort(units) // cells, then directories with parents first
	split, _ := slices.BinarySearch(units, t.cells)
	cells := units[:split]
	var dirs []dir
	for _, unit := range units[split:] {
		if d := t.dirByNumber(unit - t.cells); d.number() > 0 {
			dirs = append(dirs, d)
		}
	}

	// All that changes goes aside first, so that no name is in the way.
	for _, number := range cells {
		h := newHome(t.dirOfCell(number))
		c := older.cell(h.area, number)
		for i, slot := range c.names {
			err = errors.Join(err, os.Rename(older.slotPath(top, &h, &c, slot), asidePath(aside, t.serial(number, i), slot)))
		}
	}
	for _, d := range slices.Backward(dirs) {
		err = errors.Join(err, os.Rename(filepath.Join(top, older.dirPath(d)), asidePath(aside, d.number(), 0)))
	}
	for i := 0; i < len(dirs) && err == nil; i++ {
		err = t.placeDir(top, dirs[i], aside)
	}
	for i := 0; i < len(cells) && err == nil; i++ {
		err = t.placeCell(top, cells[i], older.cell(t.dirOfCell(cells[i]).area, cells[i]).inodes, aside)
	}
	return errors.Join(err, os.RemoveAll(aside))
}

func asidePath(aside string, serial int64, slot int) string {
	return filepath.Join(aside, strconv.FormatInt(serial*cellSlots+int64(slot), 10))
}

func (t Tree) slotPath(top string, h *home, c *cell, slot int) string {
	return filepath.Join(top, t.dirPath(h.slotDir(c.number, slot)), string(h.appendName(nil, c, slot)))
}

// placeDir makes a directory, or brings it back from aside.
func (t Tree) placeDir(top string, d dir, aside string) (err error) {
	path := filepath.Join(top, t.dirPath(d))
	if aside == "" {
		err = os.Mkdir(path, 0o700)
	} else {
		err = os.Rename(asidePath(aside, d.number(), 0), path)
	}
	if err != nil {
		return err
	}
	var e Entry
	t.setDir(&e, d)
	return os.NewSyscallError("chmod "+path, unix.Chmod(path, e.Mode&0o7777))
}

// placeCell gives a cell its files, using those of its old state that lie aside.
func (t Tree) placeCell(top string, number int64, old cellState, aside string) error {
	h := newHome(t.dirOfCell(number))
	c := t.cell(h.area, number)
	var first [cellInodes]string
	for i, slot := range c.names {
		path := t.slotPath(top, &h, &c, slot)
		if first[i] != "" {
			if err := os.Link(first[i], path); err != nil {
				return err
			}
			continue
		}
		first[i] = path
		var e Entry
		t.setFile(&e, &h, &c, i)
		survives := old[i].slots != 0 && old[i].born == c.inodes[i].born && e.IsRegular()
		if survives {
			if err := os.Rename(asidePath(aside, t.serial(number, i), old[i].firstSlot()), path); err != nil {
				return err
			}
		}
		if err := e.write(path, !c.inodes[i].sameContents(old[i])); err != nil {
			return &os.PathError{Op: "write", Path: path, Err: err}
		}
	}
	return nil
}

func (e *Entry) write(path string, contents bool) (err error) {
	if e.IsSymlink() {
		err = os.Symlink(e.Target, path)
	} else {
		_ = os.Chmod(path, 0o600) // It may be read-only, or not there yet.
		if contents {
			err = e.writeContents(path)
		}
		for _, x := range e.Xattrs {
			err = errors.Join(err, unix.Setxattr(path, x.Name, []byte(x.Value), 0))
		}
		err = errors.Join(err, unix.Chmod(path, e.Mode&0o7777))
	}
	mtime := unix.NsecToTimespec(e.Mtime.Time().UnixNano())
	return errors.Join(err, unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{mtime, mtime}, unix.AT_SYMLINK_NOFOLLOW))
}

func (e *Entry) writeContents(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	const step = sparseRun * pageSize
	buf := make([]byte, min(e.Size, step))
	for offset := int64(0); offset < e.Size && err == nil; offset += step {
		if !e.isHole(offset) {
			n, _ := e.ReadAt(buf, offset) // short only at the end
			_, err = f.WriteAt(buf[:n], offset)
		}
	}
	return errors.Join(err, f.Truncate(e.Size), f.Close())
}
