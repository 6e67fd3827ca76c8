package driver

import (
	"context"

	"github.com/google/uuid"
)

// Sharer is a Driver whose snapshots several machines can see. One of them, the taker, uses it as usual.
// The others copy the taker's record of the holds, and call only Mirror, Held, Open and Close.
type Sharer interface {
	// UseFence comes before the taker's first Take.
	UseFence(Fence)
	// Share returns the taker's list of its holds. It is small, and doesn't wait for the file system.
	Share() ([]byte, error)
	// Export sends, in parts of a few megabytes at most, whatever else it takes to read one hold.
	Export(ctx context.Context, id uuid.UUID, send func([]byte) error) error
	// Mirror makes the driver's state a copy of the taker's, from which it can go on if it becomes the taker.
	// It holds and releases nothing. export calls the taker's Export. Calls don't overlap.
	Mirror(ctx context.Context, shared []byte, export func(id uuid.UUID, take func([]byte) error) error) error
}

// Fence keeps a machine that is no longer the taker from changing the holds.
type Fence interface {
	// Confirm comes before a hold is taken. It fails unless this machine is the taker.
	Confirm(ctx context.Context) error
	// Release calls release if this machine is the taker. The key names the site's snapshot, alike on
	// all machines. Calls don't overlap.
	Release(ctx context.Context, key uint64, release func() error) error
	// Barred reports whether an earlier taker may yet finish that release, which would end any new hold.
	Barred(key uint64) bool
	// Occupy comes before a Release that goes by a name which a later snapshot may get, and vacate after it.
	Occupy(ctx context.Context, name uint64) (vacate func(), err error)
	// Occupant returns the address of another machine that may yet release whatever has that name, or "".
	Occupant(name uint64) (string, error)
	// Folder returns a directory whose subdirectories the next taker inherits. Their files are few and small, and are replaced whole.
	Folder() string
}
