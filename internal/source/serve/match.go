package serve

import (
	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/sent"
)

// StillMatch reports whether one block may stand in for the other, by the permissions of the newest snapshot.
func (f *Files) StillMatch(a, b sent.Block) bool { return f.audienceNow(a).Matches(f.audienceNow(b)) }

// audienceNow leaves a version that the newest snapshot lacks to its owner alone, since it may have been closed before it went.
func (f *Files) audienceNow(b sent.Block) access.Audience {
	audience := access.Audience{Known: b.Audience.Known && b.Audience.Guards == 0, Owner: b.Audience.Owner}
	if held := f.Holds().Snapshots; len(held) > 0 {
		_ = f.Index.Find(held[len(held)-1], b.ID.Stub, func(_ tree.Link, ref driver.Ref) error { audience = ref.Audience; return nil })
	}
	return audience
}
