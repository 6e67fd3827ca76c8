package pb

import (
	"time"

	"farsnap/internal/model/tree"
)

// FromSnapshot converts s. The empty tree becomes nil.
func FromSnapshot(s tree.Snapshot) *Snapshot {
	if s.Number == 0 {
		return nil
	}
	return &Snapshot{
		Number: s.Number, Uuid: s.UUID[:], DigestHi: s.Digest.Hi, DigestLo: s.Digest.Lo,
		TakenUnixNanos: s.Taken.UnixNano(), Entries: s.Entries,
	}
}

// Tree converts s, which may be nil.
func (s *Snapshot) Tree() tree.Snapshot {
	if s.GetNumber() == 0 {
		return tree.Snapshot{}
	}
	t := tree.Snapshot{
		Number: s.Number, Digest: tree.Digest{Hi: s.DigestHi, Lo: s.DigestLo},
		Taken: time.Unix(0, s.TakenUnixNanos), Entries: s.Entries,
	}
	copy(t.UUID[:], s.Uuid)
	return t
}

// FromVersion converts v.
func FromVersion(v tree.Version) *Version { return &Version{Number: v.Number, Tag: v.Tag} }

// Tree converts v, which may be nil.
func (v *Version) Tree() tree.Version { return tree.Version{Number: v.GetNumber(), Tag: v.GetTag()} }

// FromEntry converts an entry that was found.
func FromEntry(e *tree.Entry) *EntryReply {
	return &EntryReply{Found: true, Parent: uint64(e.Parent), Name: []byte(e.Name), Attr: tree.AppendAttr(nil, &e.Attr, &tree.Usual)}
}

// Tree converts an entry that was found.
func (r *EntryReply) Tree() (tree.Entry, error) {
	e := tree.Entry{Link: tree.Link{Parent: tree.Ino(r.Parent), Name: string(r.Name)}}
	_, err := tree.DecodeAttr(r.Attr, &e.Attr, &tree.Usual)
	return e, err
}

// NewListRequest converts its arguments.
func NewListRequest(snapshot tree.Version, starts []tree.PageStart, detail tree.Detail, budget int) *ListRequest {
	request := &ListRequest{Snapshot: FromVersion(snapshot), Budget: int32(budget), NamesOnly: detail == tree.NamesOnly}
	for _, start := range starts {
		request.Starts = append(request.Starts, &PageStart{Dir: uint64(start.Dir), After: []byte(start.After)})
	}
	return request
}

// Tree converts s, which may be nil.
func (s *PageStart) Tree() tree.PageStart {
	return tree.PageStart{Dir: tree.Ino(s.GetDir()), After: string(s.GetAfter())}
}
