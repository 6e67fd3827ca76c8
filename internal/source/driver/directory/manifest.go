package directory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"

	"farsnap/internal/base/pebbledb"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A manifest's keys are its UUID, one of these, and a number.
const (
	byIno   = 'f' // ino: its record; ino, parent, name: one of its links
	gapPath = 'g' // ino: the path of a directory that stands for another file system
	byInode = 'i' // the file system's inode number: ino
	byName  = 'n' // parent, name: ino
	sums    = 's' // ino: the checksum of its contents; ino, block number: that block's, unless it is all zeros
	lastKey = 'z' // 0: present once all the others are
)

var (
	be         = binary.BigEndian
	errDamaged = errors.New("a manifest is malformed")
	errTooDeep = errors.New("the path is too deep")
)

// record is what a walk saw of a file. Its Ino is the driver's own, since the
// file system's may differ from one copy to the next.
type record struct {
	tree.Attr
	inode uint64
	birth int64 // in nanoseconds, or zero if the file system doesn't say
	// foreign says, during a walk, that it is the top of another file system, which isn't entered.
	foreign bool
}

func (r *record) encode() []byte {
	return tree.AppendAttr(be.AppendUint64(be.AppendUint64(nil, r.inode), uint64(r.birth)), &r.Attr, &tree.Usual)
}

func decodeRecord(value []byte) (*record, error) {
	if len(value) < 16 {
		return nil, errDamaged
	}
	r := &record{inode: be.Uint64(value), birth: int64(be.Uint64(value[8:]))}
	if rest, err := tree.DecodeAttr(value[16:], &r.Attr, &tree.Usual); err != nil || len(rest) > 0 {
		return nil, errDamaged
	}
	return r, nil
}

// manifest is one snapshot's part of the database.
type manifest struct {
	db   *pebbledb.DB
	from pebble.Reader // the database, or a batch on top of it
	id   uuid.UUID
}

func (m manifest) key(kind byte, number uint64, name string) []byte {
	return append(be.AppendUint64(append(slices.Clone(m.id[:]), kind), number), name...)
}

func (m manifest) linkKey(ino tree.Ino, l tree.Link) []byte {
	return append(be.AppendUint64(m.key(byIno, uint64(ino), ""), uint64(l.Parent)), l.Name...)
}

func (m manifest) end() []byte { return m.key(0xff, 0, "") }

// delete goes only into memory, where it can't fail. The space comes back after a flush.
func (m manifest) delete() { _ = m.db.DeleteRange(m.id[:], m.end(), pebble.NoSync) }

func (m manifest) set(key, value []byte) error {
	if err := m.db.Unwritable(); err != nil {
		return m.fail(err)
	}
	return m.db.Set(key, value, pebble.NoSync)
}

// fail marks the database as damaged if err shows that, and has the source rehold what was in it.
func (m manifest) fail(err error) error {
	if errors.Is(err, errDamaged) {
		err = m.db.Damaged(err)
	} else {
		err = m.db.Check(err)
	}
	if errors.Is(err, pebbledb.ErrDamaged) {
		return fmt.Errorf("%w: %w", driver.ErrForgotten, err)
	} else if err != nil {
		return fmt.Errorf("in source.dir: %v", err) //nolint:errorlint // This disk's EIO says nothing of the snapshot's.
	}
	return nil
}

// get returns a value, or nil.
func (m manifest) get(key []byte) ([]byte, error) {
	value, closer, err := m.from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, m.fail(err)
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

// lookup returns a file by any of its three keys, or nil.
func (m manifest) lookup(kind byte, number uint64, name string) (*record, error) {
	value, err := m.get(m.key(kind, number, name))
	if value == nil {
		return nil, err
	}
	if kind == byIno {
		r, err := decodeRecord(value)
		return r, m.fail(err)
	}
	if len(value) != 8 {
		return nil, m.fail(errDamaged)
	}
	return m.lookup(byIno, be.Uint64(value), "")
}

// file is a record with its names.
type file struct {
	*record
	links []tree.Link
}

// files yields the files from an inode number on, in order.
func (m manifest) files(from tree.Ino) iter.Seq2[file, error] {
	return func(yield func(file, error) bool) {
		start := m.key(byIno, uint64(from), "")
		it, err := m.from.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: m.key(byIno+1, 0, "")})
		if err != nil {
			yield(file{}, m.fail(err))
			return
		}
		defer it.Close()
		for it.First(); it.Valid(); {
			var f file
			f.record, err = decodeRecord(it.Value())
			for it.Next() && len(it.Key()) >= len(start)+8 {
				link := it.Key()[len(start):]
				f.links = append(f.links, tree.Link{Parent: tree.Ino(be.Uint64(link)), Name: string(link[8:])})
			}
			if err == nil && len(f.links) == 0 {
				err = errDamaged
			}
			if err = m.fail(cmp.Or(it.Error(), err)); !yield(f, err) || err != nil {
				return
			}
		}
		if err := it.Error(); err != nil {
			yield(file{}, m.fail(err))
		}
	}
}

// path returns the path of a name that is under no more than that many directories.
func (m manifest) path(l tree.Link, depth int) (string, error) {
	if l.Parent == tree.Root {
		return l.Name, nil
	} else if depth == 0 {
		return "", errTooDeep
	}
	for parent, err := range m.files(l.Parent) {
		if err != nil {
			return "", err
		}
		dir, err := m.path(parent.links[0], depth-1)
		return dir + "/" + l.Name, err
	}
	return "", fmt.Errorf("%w: its snapshot was released", driver.ErrGone)
}
