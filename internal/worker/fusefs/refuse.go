package fusefs

import (
	"encoding/binary"

	"github.com/hanwen/go-fuse/v2/fuse"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
)

// Refuse has requests for the attributes of wrong files fail, and with them each path through one.
// The top is spared, so that it can be unmounted. Call it before Serve.
func (f *FS) Refuse(l *lease.Lease) { f.lease = l }

func (f *FS) isWrong(node uint64) bool {
	return f.lease != nil && node != topNode && !isFrame(node) && f.lease.Wrong().File(tree.Ino(node))
}

// exactListings is how many files an audited view lists without their attributes. Each that the job uses then costs a
// lookup, but a finding in any other can't fail it. See journal/command-driver.md.
const exactListings = 20_000

// mayIntroduce reports whether a listing may give the kernel an entry's attributes, which the job can then use unseen.
// If not, the kernel must look it up, and gets any error.
func (f *FS) mayIntroduce(dir tree.Ino, e *tree.Entry) bool {
	if f.lease != nil && f.lease.Audited() {
		if !e.IsDir() && f.offered.Add(1) <= exactListings {
			return false
		}
		f.lease.LookIn(dir, e.Name)
	}
	return !e.IsCovered() && !f.isWrong(uint64(e.Ino))
}

// Serving reports whether Serve has begun, as Expire and ExpireAbsence need.
func (f *FS) Serving() bool { return f.device.Load() != nil }

// Expire has the kernel forget a file's attributes and contents, or a directory's and its listing.
func (f *FS) Expire(ino tree.Ino) { f.invalidate(fuse.NotifyInvalInodeOut{Ino: f.node(ino)}) }

// ExpireAbsence has it forget that a name doesn't exist. On one that does, it would remove the mounts below.
func (f *FS) ExpireAbsence(l tree.Link) {
	notice := struct {
		fuse.OutHeader
		fuse.NotifyInvalEntryOut
	}{NotifyInvalEntryOut: fuse.NotifyInvalEntryOut{Parent: f.node(l.Parent), NameLen: uint32(len(l.Name))}}
	notice.OutHeader = fuse.OutHeader{Length: uint32(binary.Size(notice) + len(l.Name) + 1), Status: -fuse.NOTIFY_INVAL_ENTRY}
	head, _ := binary.Append(nil, binary.NativeEndian, &notice)
	_, _ = f.device.Load().Write(append(head, l.Name+"\x00"...)) // It fails if the kernel doesn't know the name.
}
