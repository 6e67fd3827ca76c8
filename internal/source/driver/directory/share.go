package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"

	"farsnap/internal/source/driver"
)

// exportBytes is the size at which a part of a manifest is sent.
const exportBytes = 1 << 20

var errFenced = driver.ErrFenced

var _ driver.Sharer = (*Driver)(nil)

// UseFence implements driver.Sharer.
func (d *Driver) UseFence(fence driver.Fence) { d.fence = fence }

func (d *Driver) holdCommand(ctx context.Context, h *hold) error {
	if d.fence != nil && len(d.config.Hold) > 0 {
		if err := d.fence.CheckName(ctx, hash(string(h.Path))); err != nil {
			return fmt.Errorf("%w: %w", errFenced, err)
		}
	}
	return d.holdInTime(ctx, h)
}

// holdInTime fails if the command may have ended after the reign, and so after the next taker's release. It then leaves an unfinished hold.
func (d *Driver) holdInTime(ctx context.Context, h *hold) error {
	err := run(ctx, d.config.Hold, string(h.Path))
	if d.fence == nil || len(d.config.Hold) == 0 {
		return err
	}
	late := d.fence.Confirm(context.WithoutCancel(ctx))
	if late != nil && h.Ready {
		d.noteStray(*h)
	}
	return cmp.Or(err, late)
}

// noteStray has a sweep release h's snapshot, unless another hold stands for that.
func (d *Driver) noteStray(h hold) {
	h.Manifest, h.UUID = uuid.NewSHA1(h.Manifest, nil), none
	h.Ready, h.Inherited, h.Commanded = false, true, false
	if slices.ContainsFunc(d.state.get().Holds, h.is) {
		return
	}
	d.state.amend(func(s *state) { s.Holds = append(slices.DeleteFunc(s.Holds, h.is), h) })
	if d.accounted.Load() { // ReleaseStrays may not come again.
		d.state.amend(edit(&h, func(h *hold) { h.Inherited = false }))
	}
}

// Unfinished implements driver.Sharer.
func (d *Driver) Unfinished() ([]byte, error) {
	holds := slices.DeleteFunc(slices.Clone(d.state.get().Holds), func(h hold) bool { return !h.isUnfinished() })
	if len(holds) == 0 {
		return nil, nil
	}
	return json.Marshal(holds)
}

// Finish implements driver.Sharer.
func (d *Driver) Finish(unfinished []byte) error {
	var holds []hold
	if len(unfinished) == 0 {
		return nil
	} else if err := json.Unmarshal(unfinished, &holds); err != nil {
		return err
	}
	for _, h := range holds {
		d.noteStray(h)
	}
	return nil
}

func (d *Driver) releaseCommand(ctx context.Context, path string) (err error) {
	defer func() {
		if err != nil {
			d.state.amend(func(s *state) { s.CutShort = time.Now().UTC() })
		}
	}()
	if d.fence == nil || len(d.config.Release) == 0 {
		return run(ctx, d.config.Release, path)
	}
	// Killing the command wouldn't stop what it has begun behind ssh or sudo, so only its own end frees the name.
	return d.fence.Release(ctx, hash(path), func() error { return run(context.WithoutCancel(ctx), d.config.Release, path) })
}

// Recheck implements driver.Sharer.
func (d *Driver) Recheck(ctx context.Context) {
	d.releasing.Lock() // A reader releases nothing.
	defer d.releasing.Unlock()
	for _, h := range slices.Backward(d.state.get().Holds) {
		if h.isDevice() {
			_ = d.recheck(ctx, &h, d.check(&h)) // Held reports the doubt.
		}
	}
}

// Share implements driver.Sharer. It leaves out the holds that aren't ready, which the next taker
// would release though they may have been offered since. That one learns of them from the shelter.
func (d *Driver) Share() ([]byte, error) {
	s := *d.state.get()
	s.Holds = slices.DeleteFunc(slices.Clone(s.Holds), func(h hold) bool { return !h.Ready })
	return json.Marshal(s)
}

// Export implements driver.Sharer. Each part is a batch of the manifest's keys.
func (d *Driver) Export(ctx context.Context, id uuid.UUID, send func([]byte) error) error {
	h, err := d.find(id)
	if err != nil {
		return err
	}
	for next := h.Manifest[:]; next != nil && err == nil; {
		var part []byte
		if part, next, err = d.manifests.part(h, next); err == nil {
			err = cmp.Or(ctx.Err(), send(part))
		}
	}
	return cmp.Or(err, d.manifests.check(h))
}

// part returns some of h's keys from one on, and the next, if any. The database isn't kept in use while a slow reader takes them.
func (ms *manifests) part(h *hold, from []byte) (part, next []byte, err error) {
	done, err := ms.use(h)
	if err != nil {
		return nil, nil, err
	}
	defer done()
	m := ms.of(h)
	it, err := ms.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: m.key(lastKey, 0, "")})
	if err != nil {
		return nil, nil, m.fail(err)
	}
	defer it.Close()
	var batch pebble.Batch
	for it.First(); it.Valid() && batch.Len() < exportBytes && err == nil; it.Next() {
		err = batch.Set(it.Key(), it.Value(), nil)
	}
	if it.Valid() {
		next = slices.Clone(it.Key())
	}
	return batch.Repr(), next, m.fail(cmp.Or(err, it.Error()))
}

// Mirror implements driver.Sharer. A hold is in doubt until its manifest is whole.
func (d *Driver) Mirror(ctx context.Context, shared []byte, export func(uuid.UUID, func([]byte) error) error) error {
	var theirs state
	if err := cmp.Or(json.Unmarshal(shared, &theirs), d.manifests.mend()); err != nil {
		return err
	}
	before := d.state.get().Holds
	if !slices.Equal(shared, d.mirrored) {
		if err := d.state.update(func(s *state) { *s = theirs }); err != nil {
			return err
		}
		d.mirrored = shared
	}
	for _, h := range before {
		if !slices.ContainsFunc(theirs.Holds, h.is) {
			d.forget(&h)
		}
	}
	var failed error
	for _, h := range slices.Backward(theirs.Holds) {
		if d.manifests.check(&h) != nil {
			failed = cmp.Or(failed, d.manifests.fetch(ctx, &h, export))
		}
	}
	d.Recheck(ctx)
	return failed
}

func (ms *manifests) fetch(ctx context.Context, h *hold, export func(uuid.UUID, func([]byte) error) error) error {
	ms.delete(h) // An interrupted call leaves a part.
	err := export(h.UUID, func(part []byte) error {
		batch := ms.db.NewBatch()
		defer batch.Close()
		if err := cmp.Or(ms.db.Unwritable(), batch.SetRepr(part)); err != nil {
			return ms.of(h).fail(err)
		}
		return batch.Commit(pebble.NoSync)
	})
	if err != nil {
		return fmt.Errorf("copy the record of %q: %w", h.Path, err)
	}
	return ms.seal(ctx, h)
}
