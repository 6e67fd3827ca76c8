package btrfs

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// The numbers and layouts of linux/btrfs_tree.h.
const (
	rootTree     = 1
	uuidTree     = 9
	orphans      = math.MaxUint64 - 4
	standInInode = 2
	topInode     = 256
	lastInode    = math.MaxUint64 - 255

	kindInode       = 1
	kindRef         = 12
	kindExtraRef    = 13
	kindXattr       = 24
	kindOrphan      = 48
	kindName        = 84 // DIR_ITEM
	kindEntry       = 96 // DIR_INDEX
	kindExtent      = 108
	kindRoot        = 132
	kindRootBackref = 144
	kindRootRef     = 156
	kindUUID        = 251

	inodeBytes  = 160
	entryBytes  = 30
	inlineStart = 21
)

var (
	le           = binary.LittleEndian
	errMalformed = fmt.Errorf("malformed item in a btrfs tree (%w); run btrfs check on the file system", unix.EUCLEAN)
)

// inodeItem is struct btrfs_inode_item.
type inodeItem [inodeBytes]byte

func (i *inodeItem) generation() uint64 { return le.Uint64(i[0:]) }
func (i *inodeItem) transid() uint64    { return le.Uint64(i[8:]) }
func (i *inodeItem) size() int64        { return int64(le.Uint64(i[16:])) }
func (i *inodeItem) allocated() uint64  { return le.Uint64(i[24:]) }
func (i *inodeItem) nlink() uint32      { return le.Uint32(i[40:]) }
func (i *inodeItem) uid() uint32        { return le.Uint32(i[44:]) }
func (i *inodeItem) mode() uint32       { return le.Uint32(i[52:]) }
func (i *inodeItem) ctime() tree.Time   { return timeAt(i[124:]) }
func (i *inodeItem) mtime() tree.Time   { return timeAt(i[136:]) }

// inPlace reports whether the inode is a nodatacow file, whose data can be overwritten where it lies.
func (i *inodeItem) inPlace() bool { return i.is(unix.S_IFREG) && le.Uint64(i[64:])&2 != 0 }

// is reports whether the inode exists and has one of the S_IF types.
func (i *inodeItem) is(fileType uint32) bool { return i.mode()&unix.S_IFMT == fileType }

// exists is false of the zero item and of an orphan, a file that is only open.
func (i *inodeItem) exists() bool { return i.nlink() > 0 }

func timeAt(b []byte) tree.Time { return tree.Time{Sec: int64(le.Uint64(b)), Nsec: le.Uint32(b[8:])} }

// attr returns what stat gives.
func (i *inodeItem) attr(object, sectorSize uint64) tree.Attr {
	a := tree.Attr{
		FileID: tree.FileID{Ino: inoOf(object), Gen: i.generation()},
		Mode:   i.mode(), UID: i.uid(), GID: le.Uint32(i[48:]), Nlink: i.nlink(),
		Size:   i.size(),
		Blocks: int64((i.allocated() + sectorSize - 1) &^ (sectorSize - 1) >> 9),
		Mtime:  i.mtime(), Ctime: i.ctime(),
	}
	if i.is(unix.S_IFCHR) || i.is(unix.S_IFBLK) {
		dev := le.Uint32(i[56:]) // the kernel's own encoding
		a.Rdev = unix.Mkdev(dev>>20, dev&(1<<20-1))
	}
	return a
}

func inoOf(object uint64) tree.Ino {
	if object == topInode {
		return tree.Root
	}
	return tree.Ino(object)
}

// extentItem is struct btrfs_file_extent_item, when its data isn't inline.
type extentItem [53]byte

func regularExtent(data []byte) (*extentItem, bool) {
	if len(data) != len(extentItem{}) || isInline(data) {
		return nil, false
	}
	return (*extentItem)(data), true
}

func isInline(extent []byte) bool { return len(extent) >= inlineStart && extent[inlineStart-1] == 0 }

func (e *extentItem) generation() uint64 { return le.Uint64(e[0:]) }
func (e *extentItem) address() uint64    { return le.Uint64(e[21:]) } // zero for a hole
func (e *extentItem) diskSize() int64    { return int64(le.Uint64(e[29:])) }
func (e *extentItem) length() int64      { return int64(le.Uint64(e[45:])) }

// appendLinks decodes an INODE_REF item, whose key names the directory, or an
// INODE_EXTREF item, in which each name does.
func appendLinks(links []tree.Link, k key, data []byte) ([]tree.Link, error) {
	for len(data) > 0 {
		parent := k.offset
		if k.kind == kindExtraRef && len(data) > 8 {
			parent, data = le.Uint64(data), data[8:]
		}
		if len(data) < 10 {
			return nil, errMalformed
		}
		end := 10 + int(le.Uint16(data[8:]))
		if len(data) < end {
			return nil, errMalformed
		}
		links = append(links, tree.Link{Parent: inoOf(parent), Name: string(data[10:end])})
		data = data[end:]
	}
	return links, nil
}

// entry is struct btrfs_dir_item, which holds a directory entry or an xattr.
type entry struct {
	child       uint64
	subvolume   bool // child is a subvolume's id, not an inode
	name, value []byte
}

func decodeEntry(data []byte) (e entry, rest []byte, err error) {
	if len(data) < entryBytes {
		return e, nil, errMalformed
	}
	nameEnd := entryBytes + int(le.Uint16(data[27:]))
	end := nameEnd + int(le.Uint16(data[25:]))
	if len(data) < end {
		return e, nil, errMalformed
	}
	return entry{le.Uint64(data), data[8] == kindRoot, data[entryBytes:nameEnd], data[nameEnd:end]}, data[end:], nil
}

// addXattrs decodes an XATTR_ITEM, which has all the names of one hash.
func addXattrs(xattrs *tree.XattrSet, data []byte) error {
	for len(data) > 0 {
		e, rest, err := decodeEntry(data)
		if err != nil {
			return err
		}
		xattrs.Add(tree.Xattr{Name: string(e.name), Value: string(e.value)})
		data = rest
	}
	return nil
}

// placeholder returns the empty directory that stands for a nested subvolume.
// It has no inode, and the subvolume's id is neither unique among such entries
// nor apart from inode numbers. So its number is a hash of the entry, in a range
// that btrfs doesn't reach, and changes exactly when the entry does.
func placeholder(k key, data, name []byte) driver.File {
	hash := xxh3.Hash(append(le.AppendUint64(le.AppendUint64(nil, k.object), k.offset), data...))
	return driver.File{
		Attr:  tree.Attr{FileID: tree.FileID{Ino: tree.FirstMadeUp | tree.Ino(hash>>2)}, Mode: unix.S_IFDIR | 0o755, Nlink: 1},
		Links: []tree.Link{{Parent: inoOf(k.object), Name: string(name)}},
	}
}

// inodeAt moves c to an object's inode item. The item is zero if there is no such
// file.
func inodeAt(c *cursor, object uint64) (item inodeItem, err error) {
	if !c.at(key{object, kindInode, 0}) {
		return item, c.err
	}
	if len(c.data) != inodeBytes {
		return item, errMalformed
	}
	if item = inodeItem(c.data); !item.exists() {
		return inodeItem{}, nil
	}
	return item, nil
}

// links reads the names of the inode that c is at.
func links(c *cursor, object uint64) (links []tree.Link, err error) {
	if object == topInode {
		return []tree.Link{{}}, nil
	}
	for _, kind := range []uint32{kindRef, kindExtraRef} {
		if err := c.each(object, kind, func() (err error) {
			links, err = appendLinks(links, c.key, c.data)
			return err
		}); err != nil {
			return nil, err
		}
	}
	if len(links) == 0 {
		return nil, errMalformed
	}
	return links, nil
}

// file reads all that describes the inode that c is at. It leaves c before a
// directory's entries and a regular file's extents.
func (s *snapshot) file(c *cursor, object uint64, item *inodeItem) (f driver.File, err error) {
	f.Attr = item.attr(object, s.sectorSize)
	if f.Links, err = links(c, object); err != nil {
		return f, err
	}
	var xattrs tree.XattrSet
	if err := c.each(object, kindXattr, func() error { return addXattrs(&xattrs, c.data) }); err != nil {
		return f, err
	}
	f.Attr.Xattrs = xattrs.List()
	if item.is(unix.S_IFLNK) && c.at(key{object, kindExtent, 0}) {
		if len(c.data) < inlineStart {
			return f, errMalformed
		}
		f.Attr.Target = unix.ByteSliceToString(c.data[inlineStart:]) // mkfs.btrfs --rootdir adds a NUL
	}
	return f, c.err
}
