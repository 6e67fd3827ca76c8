package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	maxWeight = 100
	page      = 4096
	// maxOffset keeps every file well within what Sum reads whole.
	maxOffset = 2 << 20
)

type operation struct {
	name   string
	weight int
	moves  bool // it takes paths away
	do     func(*Mutator) error
}

var operations = []operation{
	{"create", 100, false, func(m *Mutator) error { return m.create(m.newPath()) }},
	{"mkdir", 50, false, func(m *Mutator) error { return m.mkdir(m.newPath()) }},
	{"symlink", 15, false, func(m *Mutator) error {
		return os.Symlink("missing/\xff"+fmt.Sprintf("%0*d", m.rand.IntN(900), 0), m.newPath())
	}},
	{"mknod", 10, false, func(m *Mutator) error {
		kind := []uint32{unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR, unix.S_IFBLK}[m.rand.IntN(4)]
		const unassignedMajor = 4000
		return unix.Mknod(m.newPath(), kind|0o600, int(unix.Mkdev(unassignedMajor, m.rand.Uint32N(1<<20))))
	}},
	{"link", 30, true, func(m *Mutator) error {
		return m.with(slices.Concat(m.files, m.others), func(name string) error { return os.Link(name, m.newPath()) })
	}},
	{"many links", 2, true, (*Mutator).manyLinks},
	{"unlink", 30, true, func(m *Mutator) error { return m.withAny(os.Remove) }},
	{"remove a tree", 5, true, func(m *Mutator) error { return m.with(m.dirs[1:], os.RemoveAll) }},
	{"rename", 40, true, func(m *Mutator) error {
		return m.withAny(func(name string) error { return unix.Rename(name, m.newPath()) })
	}},
	{"rename over", 15, true, func(m *Mutator) error {
		return m.with(m.files, func(from string) error {
			return m.with(m.files, func(to string) error { return unix.Rename(from, to) })
		})
	}},
	{"rename, then overwrite", 15, true, func(m *Mutator) error {
		return m.with(m.files, func(name string) error {
			if err := unix.Rename(name, m.newPath()); err != nil {
				return err
			}
			return m.create(name)
		})
	}},
	{"swap", 15, true, func(m *Mutator) error {
		return m.withAny(func(a string) error {
			return m.withAny(func(b string) error {
				return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
			})
		})
	}},
	{"file to directory", 8, true, func(m *Mutator) error {
		return m.with(m.files, func(name string) error { return errors.Join(os.Remove(name), m.mkdir(name)) })
	}},
	{"invert parent and child", 10, true, (*Mutator).invert},
	{"write", 40, false, func(m *Mutator) error {
		return m.withFile(func(f *os.File, size int64) error {
			_, err := f.WriteAt(m.data(m.size()), min(m.rand.Int64N(size+page), maxOffset))
			return err
		})
	}},
	{"overwrite, keeping size and mtime", 25, false, (*Mutator).overwrite},
	{"write through a mapping", 10, false, func(m *Mutator) error {
		return m.withFile(func(f *os.File, size int64) error {
			b, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			if err != nil {
				return err
			}
			b[m.rand.IntN(len(b))]++
			return unix.Munmap(b)
		})
	}},
	{"truncate", 20, false, func(m *Mutator) error {
		return m.withFile(func(f *os.File, size int64) error {
			return f.Truncate([]int64{m.rand.Int64N(size + 1), m.rand.Int64N(maxOffset)}[m.rand.IntN(2)])
		})
	}},
	{"truncate and regrow", 10, false, func(m *Mutator) error {
		return m.withFile(func(f *os.File, size int64) error {
			return errors.Join(f.Truncate(m.rand.Int64N(size+1)&^(page-1)), f.Truncate(size))
		})
	}},
	{"punch a hole", 20, false, func(m *Mutator) error { return m.allocate(unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE) }},
	{"preallocate", 8, false, func(m *Mutator) error { return m.allocate(m.rand.Uint32N(2) * unix.FALLOC_FL_KEEP_SIZE) }},
	{"reflink", 25, false, (*Mutator).reflink},
	{"chmod", 15, false, func(m *Mutator) error {
		return m.with(slices.Concat(m.dirs, m.files), func(name string) error { return unix.Chmod(name, 0o700|m.rand.Uint32N(0o10000)) })
	}},
	{"chown", 10, false, func(m *Mutator) error {
		return m.withAny(func(name string) error { return os.Lchown(name, m.rand.IntN(1<<31), m.rand.IntN(70_000)) })
	}},
	{"set times", 10, false, func(m *Mutator) error {
		t := unix.Timespec{Sec: m.rand.Int64N(1<<33) - 1<<31 + 1, Nsec: m.rand.Int64N(1e9)} // from 1901 to 2174
		return m.withAny(func(name string) error {
			return unix.UtimesNanoAt(unix.AT_FDCWD, name, []unix.Timespec{t, t}, unix.AT_SYMLINK_NOFOLLOW)
		})
	}},
	{"set an xattr", 25, false, func(m *Mutator) error {
		return m.with(slices.Concat(m.dirs, m.files), func(name string) error {
			return unix.Lsetxattr(name, m.xattrName(), m.data(m.rand.Int64N(300)), 0)
		})
	}},
	{"remove an xattr", 40, false, func(m *Mutator) error {
		return m.withAny(func(name string) error { return unix.Lremovexattr(name, m.xattrName()) })
	}},
	{"set an ACL", 10, false, (*Mutator).setACL},
	{"fill a directory", 2, true, (*Mutator).fill},
	{"thin a directory", 10, true, (*Mutator).thin},
}

func (m *Mutator) xattrName() string { return fmt.Sprintf("user.k%d", m.rand.IntN(3)) }

func (m *Mutator) create(name string) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	m.files = append(m.files, name)
	_, err = f.Write(m.data(m.size()))
	return errors.Join(err, f.Close())
}

func (m *Mutator) mkdir(name string) error {
	err := os.Mkdir(name, 0o755)
	if err == nil {
		m.dirs = append(m.dirs, name)
	}
	return err
}

// manyLinks gives a file more names in one directory than one btrfs item holds.
func (m *Mutator) manyLinks() error {
	dir := m.newPath()
	return m.with(m.files, func(name string) error {
		err := m.mkdir(dir)
		for i := 0; i < 80 && err == nil; i++ {
			err = os.Link(name, fmt.Sprintf("%s/%0250d", dir, i))
		}
		return err
	})
}

func (m *Mutator) invert() error {
	return m.with(m.dirs[1:], func(child string) error {
		parent := filepath.Dir(child)
		if parent == filepath.Clean(m.top) {
			return errNothing
		}
		outside := fmt.Sprintf("%s/inverted%d", filepath.Dir(parent), m.rand.IntN(1000))
		if err := unix.Rename(child, outside); err != nil {
			return err
		}
		return errors.Join(unix.Rename(parent, outside+"/parent"), unix.Rename(outside, parent))
	})
}

func (m *Mutator) overwrite() error {
	return m.withFile(func(f *os.File, size int64) error {
		info, err := f.Stat()
		if err != nil {
			return err
		}
		start := m.rand.Int64N(size + 1)
		_, err = f.WriteAt(m.data(min(m.size()+1, size-start)), start)
		return errors.Join(err, os.Chtimes(f.Name(), info.ModTime(), info.ModTime()))
	})
}

func (m *Mutator) allocate(mode uint32) error {
	return m.withFile(func(f *os.File, size int64) error {
		align := []int64{1, page, page}[m.rand.IntN(3)]
		return unix.Fallocate(int(f.Fd()), mode, min(m.rand.Int64N(size+1), maxOffset)/align*align, m.size()/align*align+align)
	})
}

// reflink shares whole pages of one file with another, or with itself.
func (m *Mutator) reflink() error {
	return m.withFile(func(from *os.File, fromSize int64) error {
		if fromSize < page {
			return errNothing
		}
		return m.withFile(func(to *os.File, toSize int64) error {
			if onZFS(m.top) {
				return cloneWhole(from, to)
			}
			start := m.rand.Int64N(fromSize / page)
			return unix.IoctlFileCloneRange(int(to.Fd()), &unix.FileCloneRange{
				Src_fd: int64(from.Fd()), Src_offset: uint64(start * page),
				Src_length:  uint64(min(1+m.rand.Int64N(fromSize/page-start), 64) * page),
				Dest_offset: uint64(m.rand.Int64N(min(toSize, maxOffset)/page+1) * page),
			})
		})
	})
}

func onZFS(path string) bool {
	const magic = 0x2fc12fc1
	var fs unix.Statfs_t
	return unix.Statfs(path, &fs) == nil && fs.Type == magic
}

// cloneWhole suits ZFS, which shares only whole records. OpenZFS 2.3.9 can deadlock on its own
// range lock when it clones a file into itself.
func cloneWhole(from, to *os.File) error {
	a, errA := from.Stat()
	b, errB := to.Stat()
	if errA != nil || errB != nil || os.SameFile(a, b) {
		return errors.Join(errA, errB, errNothing)
	}
	return unix.IoctlFileClone(int(to.Fd()), int(from.Fd()))
}

// setACL lets one more user read, in the kernel's encoding of a POSIX ACL.
func (m *Mutator) setACL() error {
	const version, nobody = 2, 1<<32 - 1
	const owner, user, group, mask, other = 0x01, 0x02, 0x04, 0x10, 0x20
	acl := binary.LittleEndian.AppendUint32(nil, version)
	for _, e := range [][3]uint32{{owner, 7, nobody}, {user, 4, m.rand.Uint32N(5000)}, {group, 5, nobody}, {mask, 5, nobody}, {other, 0, nobody}} {
		acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(acl, e[0]|e[1]<<16), e[2])
	}
	if m.rand.IntN(3) == 0 {
		return m.with(m.dirs, func(name string) error { return unix.Lsetxattr(name, "system.posix_acl_default", acl, 0) })
	}
	return m.with(slices.Concat(m.dirs, m.files), func(name string) error { return unix.Lsetxattr(name, "system.posix_acl_access", acl, 0) })
}

// fill makes a directory span many tree blocks.
func (m *Mutator) fill() error {
	dir := m.newPath()
	err := m.mkdir(dir)
	for i := range m.Fill/4 + m.rand.IntN(m.Fill*3/4) {
		if err != nil {
			break
		}
		err = unix.Mknod(fmt.Sprintf("%s/%060d", dir, i), unix.S_IFREG|0o644, 0)
	}
	return err
}

// thin removes a run of a directory's files, which can empty whole tree blocks.
func (m *Mutator) thin() error {
	return m.with(m.files, func(name string) error {
		dir := filepath.Dir(name)
		entries, err := os.ReadDir(dir)
		if err != nil || len(entries) < 50 {
			return errors.Join(err, errNothing)
		}
		entries = entries[m.rand.IntN(len(entries)):]
		for _, e := range entries[:m.rand.IntN(len(entries))+1] {
			if !e.IsDir() {
				err = errors.Join(err, os.Remove(dir+"/"+e.Name()))
			}
		}
		return err
	})
}
