package main

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// newName returns a regular file's name, or a free one.
func (t *tree) newName(dir string) string {
	path := fmt.Sprintf("%s/f%02d", dir, t.rng.IntN(60))
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() && os.Remove(path) != nil {
		return t.newName(dir)
	}
	return path
}

func (t *tree) size() int {
	return t.rng.IntN(pick(t.rng, []int{1, 100, 3000, 3000, 9000, 9000, 40000, 40000, 300000, 300000, 2500000}))
}

func (t *tree) write(path string, flag int, offset int64, size int) {
	data := make([]byte, size+8)
	for i := 0; i < size; i += 8 {
		binary.LittleEndian.PutUint64(data[i:], t.rng.Uint64())
	}
	f, err := os.OpenFile(path, os.O_WRONLY|flag, 0o644)
	must(err)
	_, err = f.WriteAt(data[:size], offset)
	must(err)
	if t.syncing {
		must(f.Sync())
	}
	must(f.Close())
}

// writeSparse makes a file with more holes than a catalog lists.
func (t *tree) writeSparse(path string) {
	t.write(path, os.O_CREATE|os.O_TRUNC, 0, 0)
	for i := range int64(1500) {
		if t.sparse && t.rng.IntN(5) < 3 {
			t.write(path, 0, i*sparseStep, 1+t.rng.IntN(200))
		}
	}
}

// change makes one random change. Some can't be made, such as moving a directory into itself, and are left out.
func (t *tree) change() {
	var files, dirs []string
	must(filepath.WalkDir(t.live, func(path string, d fs.DirEntry, err error) error {
		if path == filepath.Join(t.live, programDir) || path == filepath.Join(t.live, homeDir) {
			return fs.SkipDir
		} else if err == nil && d.IsDir() && path != t.live {
			dirs = append(dirs, path)
		} else if err == nil && d.Type().IsRegular() {
			files = append(files, path)
		}
		return err
	}))
	file, other, dir, moved := pick(t.rng, files), pick(t.rng, files), pick(t.rng, dirs), pick(t.rng, dirs)
	info, err := os.Stat(file)
	must(err)
	within, movable := t.rng.Int64N(info.Size()+1), strings.Contains(moved[len(t.live)+1:], "/")
	switch t.rng.IntN(24) {
	case 0, 1, 2:
		t.write(t.newName(dir), os.O_CREATE|os.O_TRUNC, 0, t.size())
	case 3:
		t.write(file, 0, within, t.rng.IntN(5000))
	case 4: // in place, with the same size and mtime
		t.write(file, 0, within, int(min(info.Size()-within, 100)))
		must(os.Chtimes(file, info.ModTime(), info.ModTime()))
	case 5:
		t.write(file, 0, info.Size(), t.rng.IntN(100000))
	case 6:
		must(os.Truncate(file, t.rng.Int64N(info.Size()+600000)))
	case 7: // rename, then reuse the name
		_ = os.Rename(file, other) // It fails between datasets.
		t.write(file, os.O_CREATE|os.O_TRUNC, 0, int(min(info.Size(), 4<<20)))
	case 8:
		_ = unix.Renameat2(unix.AT_FDCWD, file, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE)
	case 9:
		_ = os.Link(file, t.newName(dir))
	case 10:
		if len(files) > 200 {
			must(os.Remove(file))
		}
	case 11:
		_ = os.Mkdir(fmt.Sprintf("%s/d%d", dir, t.rng.IntN(10)), 0o755)
	case 12:
		if movable {
			_ = os.Rename(moved, fmt.Sprintf("%s/d%d", dir, t.rng.IntN(10)))
		}
	case 13:
		must(unix.Setxattr(pick(t.rng, []string{file, dir}), "user.tag", fmt.Append(nil, t.rng.Uint32()), 0))
	case 14:
		must(os.Chmod(file, pick(t.rng, []fs.FileMode{0o644, 0o444, 0o755})))
		must(os.Chown(file, 4000+t.rng.IntN(3), 4000))
	case 15:
		_ = exec.Command("cp", "--reflink", file, other).Run()
	case 16:
		_ = exec.Command("fallocate", "-p", "-o", fmt.Sprint(within), "-l", "600000", file).Run()
	case 18:
		if huge := filepath.Join(t.live, pick(t.rng, tops), "huge"); !t.sparse || t.rng.IntN(12) == 0 {
			t.writeSparse(huge)
		} else if at := t.rng.Int64N(88) * stride(hugeFile+1); t.rng.IntN(2) == 0 {
			t.write(huge, os.O_CREATE, at, 100)
		} else {
			_ = exec.Command("fallocate", "-p", "-o", fmt.Sprint(at), "-l", "600000", huge).Run()
		}
	case 17:
		_ = os.Rename(file, t.newName(dir))
	case 19:
		t.toggleLink()
	case 20: // another type under the same name
		if filepath.Base(file) != "huge" && len(files) > 200 {
			must(os.Remove(file))
			must(pick(t.rng, []func() error{
				func() error { return os.Mkdir(file, 0o755) },
				func() error { return os.Symlink("nowhere", file) },
				func() error { return unix.Mkfifo(file, 0o644) },
			})())
		}
	case 21:
		if movable && filepath.Base(file) != "huge" {
			_ = unix.Renameat2(unix.AT_FDCWD, moved, unix.AT_FDCWD, file, unix.RENAME_EXCHANGE)
		}
	case 22: // a directory is made anew
		if movable && len(files) > 250 && t.rng.IntN(3) == 0 {
			must(os.RemoveAll(moved))
			must(os.Mkdir(moved, 0o755))
		}
	case 23: // an ACL that lets all read, and names one more user
		acl := binary.LittleEndian.AppendUint32(nil, 2)
		for _, tag := range []uint64{1, 2, 4, 16, 32} {
			acl = binary.LittleEndian.AppendUint64(acl, tag|5<<16|(5000+t.rng.Uint64N(9))<<32)
		}
		if path, name := pick(t.rng, []string{file, dir}), pick(t.rng, []string{"system.posix_acl_access", "user.other"}); unix.Removexattr(path, "user.other") != nil {
			_ = unix.Setxattr(path, name, acl, 0) // ZFS has no ACLs by default.
		}
	}
}
