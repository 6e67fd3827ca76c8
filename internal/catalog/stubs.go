package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"

	"farsnap/internal/model/tree"
)

// Live reports for each stub whether any complete snapshot has it, and returns
// the newest snapshot that the answers take in. Stubs in inode order are the
// cheapest.
func (c *Catalog) Live(stubs []tree.Stub) (live []bool, newest tree.Snapshot, err error) {
	files, err := c.newCursor()
	if err != nil {
		return nil, newest, err
	}
	defer files.close()
	names, err := files.clone()
	if err != nil {
		return nil, newest, err
	}
	defer names.close()
	list, err := files.snapshots()
	live = make([]bool, len(stubs))
	for i := 0; i < len(stubs) && err == nil; i++ {
		live[i], err = isLive(files, names, list, stubs[i])
	}
	return live, newestOf(list), err
}

// isLive looks at every version of every name that the stub's inode has had.
func isLive(files, names *cursor, list []tree.Snapshot, stub tree.Stub) (live bool, err error) {
	var last []byte
	var malformed error
	filesErr := files.each(numbered(nil, FilesSpace, stub.Ino), numbered(nil, FilesSpace, stub.Ino+1), func(stored, _ []byte) bool {
		key, _ := splitVersion(stored)
		if bytes.Equal(key, last) {
			return true
		}
		last = append(last[:0], key...)
		k, _ := ParseKey(key)
		k.Space = NamesSpace
		err = names.versions(k.Append(nil), func(written, replaced uint64, value []byte) {
			if !live && len(value) > 0 && anyShows(list, written, replaced) {
				var a tree.Attr
				malformed = cmp.Or(malformed, decodeAttr(value, &a))
				live = holds(&a, stub)
			}
		})
		return !live && err == nil
	})
	return live, cmp.Or(filesErr, err, files.catalog.check(malformed))
}

// maxLinkedFiles bounds what ChangedFiles remembers, to some 30 MB.
const maxLinkedFiles = 1 << 20

// ChangedFiles calls fn for each regular file of older whose stub newer lacks,
// with one of its names. Among very many hard links, one may come twice. Its cost follows the changes between the two.
// A Finder tells which subtrees have such a file.
func (c *Catalog) ChangedFiles(ctx context.Context, older, newer tree.Snapshot, fn func(tree.Entry) error) error {
	r, err := c.At(newer.Version())
	if err != nil {
		return err
	}
	defer r.Close()
	var e tree.Entry
	var now tree.Attr
	linked := map[tree.Ino]bool{} // Looking at a file reads all of its names, so each is looked at once.
	return c.eachChange(ctx, older, newer, Range{}.within(NamesSpace), func(cur *cursor, ch change) error {
		before, err := cur.get(ch.key, older.Number)
		if len(before) == 0 {
			return err
		}
		if err := decodeAttr(before, &e.Attr); err != nil || !e.IsRegular() {
			return c.check(err)
		}
		if e.Nlink > 1 {
			if linked[e.Ino] {
				return nil
			} else if len(linked) == maxLinkedFiles {
				clear(linked)
			}
			linked[e.Ino] = true
		}
		if len(ch.value) == 0 || decodeAttr(ch.value, &now) != nil || now.Ino != e.Ino {
			moved, err := r.Stat(e.Ino)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			now = moved.Attr
		}
		if holds(&now, e.Stub()) {
			return nil
		}
		k, _ := ParseKey(ch.key)
		e.Link = tree.Link{Parent: k.Parent, Name: string(k.Name)}
		return fn(e)
	})
}
