package serve

import (
	"errors"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/sent"
)

// StillMatch reports whether a block that was sent may stand in for another, by the permissions of the newest snapshot.
func (f *Files) StillMatch(first, other sent.Block) bool {
	err := f.Index.Find(f.Holds().Snapshots.Newest(), first.ID.Stub, func(_ tree.Link, ref driver.Ref) error {
		first.Audience = ref.Audience
		return nil
	})
	if errors.Is(err, ErrOtherVersion) { // It may have been closed before it went, so only its owner may guess at it.
		return first.Audience.Owner == other.Audience.Owner && !other.Audience.Shared
	}
	return err == nil && first.Audience.Matches(other.Audience)
}
