package transfer

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/rpc/wire"
)

const spoolPrefix = "segments-"

// spool keeps the segments of one unfinished transfer, a file each, named by
// request. A resumed transfer asks the same questions again and finds their
// answers here. It is only a cache: a file that fails its checksum is fetched
// again, so nothing is synced.
type spool struct {
	fs  vfs.FS
	dir string
}

// openSpool opens a transfer's spool below dir, and removes any other's.
func openSpool(fs vfs.FS, dir string, transfer requestID) (spool, error) {
	own := spoolPrefix + hex.EncodeToString(transfer[:])
	s := spool{fs, fs.PathJoin(dir, own)}
	if err := fs.MkdirAll(s.dir, 0o700); err != nil {
		return s, err
	}
	names, err := fs.List(dir)
	for _, name := range names {
		if name != own && strings.HasPrefix(name, spoolPrefix) {
			err = cmp.Or(err, fs.RemoveAll(fs.PathJoin(dir, name)))
		}
	}
	return s, err
}

func (s spool) path(id requestID) string { return s.fs.PathJoin(s.dir, hex.EncodeToString(id[:])) }

// load returns a segment, or nil if it is missing or damaged.
func (s spool) load(id requestID) []byte {
	file, err := s.fs.Open(s.path(id))
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() > wire.MaxMessageSize {
		return nil
	}
	segment := make([]byte, info.Size())
	if _, err := io.ReadFull(file, segment); err != nil || !id.matches(segment) {
		return nil
	}
	return segment
}

func (s spool) save(id requestID, segment []byte) error {
	file, err := s.fs.Create(s.path(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(segment)) // A vfs.File may alter what it writes.
	return cmp.Or(err, file.Close())
}

// clear removes the spool. What it can't remove, the next transfer will.
func (s spool) clear() { _ = s.fs.RemoveAll(s.dir) }
