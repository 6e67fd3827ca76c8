package driver

import (
	"context"
	"errors"
	"time"

	"github.com/google/uuid"
)

// Sharer is a Driver whose snapshots several machines can see. One of them, the taker, uses it as usual.
// The others copy the taker's record of the holds, and call only Unfinished, Mirror, Recheck, Held, Open and Close.
type Sharer interface {
	// UseFence comes before the taker's first Take.
	UseFence(Fence)
	// RenewHolds runs until ctx ends, also at a single source. It mends what a late release may do to the site's holds.
	RenewHolds(ctx context.Context)
	// Share returns the taker's list of its holds. It is small, and doesn't wait for the file system.
	Share() ([]byte, error)
	// Export sends, in parts of a few megabytes at most, whatever else it takes to read one hold.
	Export(ctx context.Context, id uuid.UUID, send func([]byte) error) error
	// Unfinished returns the holds that this machine began as the taker and didn't finish, which Mirror forgets. It is empty if there are none.
	Unfinished() ([]byte, error)
	// Finish has the taker release those of another machine, unless it holds them too.
	Finish(unfinished []byte) error
	// Mirror makes the driver's state a copy of the taker's, from which it can go on if it becomes the taker.
	// It holds and releases nothing. export calls the taker's Export. Calls don't overlap.
	Mirror(ctx context.Context, shared []byte, export func(id uuid.UUID, take func([]byte) error) error) error
	// Recheck looks into the holds that are in doubt, as after a restart. It may take a walk of each.
	Recheck(ctx context.Context)
}

// Lingering is how long a release may go on behind ssh, once its command has been killed or has failed.
const Lingering = time.Hour

var (
	// ErrFenced reports a command that the fence didn't let run.
	ErrFenced = errors.New("the command wasn't run")
	// ErrOccupied reports a name that can't be held yet.
	ErrOccupied = errors.New("a release of that name may still be running")
)

// Fence keeps a machine that is no longer the taker from changing the holds. A name is a hash of what the site's commands get.
type Fence interface {
	// Confirm fails unless this machine is the taker.
	Confirm(ctx context.Context) error
	// CheckName comes before a hold is taken. It is Confirm, but may also answer ErrOccupied.
	CheckName(ctx context.Context, name uint64) error
	// Release calls release if this machine is the taker, and otherwise answers ErrFenced. If ctx ends, release goes on alone.
	Release(ctx context.Context, name uint64, release func() error) error
	// LateReleases describes those of earlier takers that may hit a held snapshot, or may just have, and is
	// empty if there are none. The answer changes when they do. Calls don't overlap.
	LateReleases(ctx context.Context) (string, error)
	// Folder returns a directory whose subdirectories the next taker inherits. Their files are few and small, and are replaced whole.
	Folder() string
}
