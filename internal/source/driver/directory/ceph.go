package directory

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// cephInodeBits is how much of an inode number is the file's. In the rest ceph-fuse numbers the snapshots
// in the order in which it meets them, which differs between machines, and after each mount.
const cephInodeBits = 48

// cephSnapshotTime returns, in nanoseconds, when the CephFS snapshot that has a directory was taken, or zero if it is in none.
func cephSnapshotTime(fd int) (int64, error) {
	var text [32]byte
	n, err := unix.Fgetxattr(fd, "ceph.snap.btime", text[:])
	if err == unix.ENODATA || err == unix.ENOTSUP { //nolint:errorlint // It is a bare errno.
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var seconds, nanos int64
	_, err = fmt.Sscanf(string(text[:n]), "%d.%d", &seconds, &nanos)
	return seconds*1e9 + nanos, err
}

// steady returns the part of an inode number in the snapshot that is the same wherever it is seen.
func (a identity) steady(inode uint64) uint64 {
	if a.CephSnapshot != 0 {
		return inode & (1<<cephInodeBits - 1)
	}
	return inode
}

// carry gives a file of a CephFS snapshot the checksums that it had in the last one, if it is the same inode and had
// long been still by then. A ctime in the future, which CephFS keeps through later writes, doesn't pass that test.
func (s *summer) carry(last manifest, taken int64, r *record) (bool, error) {
	was, err := last.lookup(byIno, uint64(r.Ino), "")
	if was == nil || !r.IsRegular() || was.inode != r.inode || was.Size != r.Size || was.Mtime != r.Mtime || was.Ctime != r.Ctime ||
		!r.Ctime.Time().Before(time.Unix(0, taken).Add(-driver.DoubtTime)) {
		return false, err
	}
	whole, err := last.fileSum(r.Ino)
	if !isChecksum(whole) {
		return false, err
	} else if own, err := s.manifest.fileSum(r.Ino); own != nil || err != nil { // It has another name.
		return true, err
	}
	it, err := last.db.NewIter(&pebble.IterOptions{LowerBound: last.blockKey(r.Ino, 0), UpperBound: last.key(sums, uint64(r.Ino)+1, "")})
	if err != nil {
		return false, last.fail(err)
	}
	defer it.Close()
	var sum tree.Digest
	for it.First(); it.Valid() && err == nil; it.Next() {
		sum = sum.Add(tree.DigestOf(it.Key()[len(last.id):], it.Value()))
		err = s.manifest.set(s.manifest.blockKey(r.Ino, int64(be.Uint64(it.Key()[len(it.Key())-8:]))), it.Value())
	}
	if err = cmp.Or(err, last.fail(it.Error())); err != nil || sum.String() != string(whole) { // That snapshot may just have been released.
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = s.all.Add(sum)
	return true, s.manifest.set(s.manifest.key(sums, uint64(r.Ino), ""), whole)
}
