package synthetic

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

var _ driver.Sharer = (*Driver)(nil)

// UseFence implements driver.Sharer. The state stands for a shared file system's holds, so the taker
// keeps it where the next finds it, and where a deposed one can't change it.
func (d *Driver) UseFence(fence driver.Fence) {
	d.fence = fence
	var inherited state
	if durable.Load(d.sharedPath(), stateFormat, &inherited) == nil { // The first taker has only its own.
		d.state = inherited
	}
}

func (d *Driver) sharedPath() string { return filepath.Join(d.fence.Folder(), "synthetic", stateFile) }

func (d *Driver) saveShared(s state) error {
	if d.fence == nil {
		return nil
	}
	_ = os.Mkdir(filepath.Dir(d.sharedPath()), 0o700) // It is there, or the saving fails.
	return durable.Save(d.sharedPath(), stateFormat, s)
}

// Share implements driver.Sharer.
func (d *Driver) Share() ([]byte, error) { return json.Marshal(d.current()) }

// Export implements driver.Sharer. A snapshot's UUID says all about it.
func (d *Driver) Export(context.Context, uuid.UUID, func([]byte) error) error { return nil }

// Unfinished implements driver.Sharer. A hold here is taken in one step.
func (d *Driver) Unfinished() ([]byte, error) { return nil, nil }

// Finish implements driver.Sharer.
func (d *Driver) Finish([]byte) error { return nil }

// Mirror implements driver.Sharer.
func (d *Driver) Mirror(_ context.Context, shared []byte, _ func(uuid.UUID, func([]byte) error) error) error {
	var theirs state
	if err := json.Unmarshal(shared, &theirs); err != nil {
		return err
	} else if err := theirs.check("the taker's state", d.model.spec); err != nil {
		return err
	}
	return d.update(func(s *state) { *s = theirs })
}

// RenewHolds implements driver.Sharer. No release here goes by a name.
func (d *Driver) RenewHolds(context.Context) {}

// Recheck implements driver.Sharer. No hold here is ever in doubt.
func (d *Driver) Recheck(context.Context) {}
