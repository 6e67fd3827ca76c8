package catalog

import (
	"bytes"
	"cmp"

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
