package directory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"

	"farsnap/internal/base/pebbledb"
	"farsnap/internal/source/driver"
)

// manifests is the database of all the manifests. A damaged one is dropped. Its holds
// stay, and Rehold makes their manifests again from the catalog.
type manifests struct {
	dir   string
	state *stateFile

	// users is held for writing only to replace db. Nothing that overlaps mend may use db without it.
	users sync.RWMutex
	db    *pebbledb.DB
	whole sync.Map // the uuid.UUID of each manifest that has all its keys
}

func (ms *manifests) of(h *hold) manifest { return manifest{ms.db, ms.db, h.Manifest} }

// use keeps the database open until done, if h's manifest is whole.
func (ms *manifests) use(h *hold) (done func(), err error) {
	if !ms.users.TryRLock() {
		return nil, errReopening
	}
	if _, whole := ms.whole.Load(h.Manifest); !whole || ms.db.Damage() != nil {
		ms.users.RUnlock()
		return nil, fmt.Errorf("%q: %w", h.Path, driver.ErrForgotten)
	}
	return ms.users.RUnlock, nil
}

var errReopening = errors.New("the directory driver is opening its manifests again")

// check says why h's manifest can't be used, or is nil.
func (ms *manifests) check(h *hold) error {
	done, err := ms.use(h)
	if err == nil {
		done()
	}
	return err
}

// mend opens the database, unless it is open and sound.
func (ms *manifests) mend() error {
	if ms.db != nil && ms.db.Damage() == nil && ms.db.Halted() == nil {
		return nil
	}
	// One that has only halted can still be read, and opening it again takes room.
	if ms.db != nil && ms.db.Damage() == nil && ms.state.update(func(*state) {}) != nil {
		return ms.db.Halted()
	}
	ms.users.Lock()
	defer ms.users.Unlock()
	var err error
	if ms.db != nil {
		err = ms.db.Damage()
		_ = ms.shut() // It has failed already.
	}
	if err == nil {
		err = ms.open()
	}
	if errors.Is(err, pebbledb.ErrDamaged) {
		if err = os.RemoveAll(ms.dir); err == nil {
			err = ms.open()
		}
	}
	if err != nil {
		return fmt.Errorf("open the manifests in %s: %w", ms.dir, err)
	}
	return nil
}

func (ms *manifests) open() (err error) {
	ms.db, err = pebbledb.OpenOrRead("the directory driver's database", ms.dir, &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6, CacheSize: 256 << 20, MemTableSize: 32 << 20,
		// A walk reads all of the last manifest, one block after another. The later levels inherit the size.
		Levels: [7]pebble.LevelOptions{{BlockSize: 32 << 10}},
		// A walk hears of a full disk before Pebble would make it wait.
		MemTableStopWritesThreshold: 8, L0StopWritesThreshold: 1000,
	}, nil)
	if err != nil {
		return err
	}
	if err = errors.Join(ms.findWhole(), ms.deleteOrphans()); err != nil {
		_ = ms.shut()
	}
	return err
}

// findWhole is how a database that has silently gone back is noticed.
func (ms *manifests) findWhole() error {
	for _, h := range ms.state.get().Holds {
		sealed, err := ms.of(&h).get(ms.of(&h).key(lastKey, 0, ""))
		if err != nil {
			return err
		}
		if sealed != nil {
			ms.whole.Store(h.Manifest, true)
		} else if h.Ready && !h.Sealed {
			if err := ms.sealOld(&h); err != nil {
				return err
			}
		}
	}
	return nil
}

// sealOld counts the files of a manifest from before there were seals.
func (ms *manifests) sealOld(h *hold) error {
	var count int64
	for _, err := range ms.of(h).files(0) {
		if err != nil {
			return err
		}
		count++
	}
	if count != h.Files {
		return nil
	}
	if ms.seal(context.Background(), h) == nil {
		ms.state.amend(edit(h, func(h *hold) { h.Sealed = true }))
	}
	ms.whole.Store(h.Manifest, true)
	return nil
}

// seal makes a manifest durable, and known to be whole.
func (ms *manifests) seal(ctx context.Context, h *hold) error {
	if err := ms.of(h).set(ms.of(h).key(lastKey, 0, ""), []byte{1}); err != nil {
		return err
	}
	if err := ms.db.Save(ctx); err != nil {
		return err
	}
	ms.whole.Store(h.Manifest, true)
	return nil
}

// copy gives a hold the manifest of another, and seals it.
func (ms *manifests) copy(ctx context.Context, from, to *hold) error {
	m := ms.of(from)
	it, err := ms.db.NewIter(&pebble.IterOptions{LowerBound: m.id[:], UpperBound: m.key(lastKey, 0, "")})
	if err != nil {
		return m.fail(err)
	}
	defer it.Close()
	for it.First(); it.Valid() && ctx.Err() == nil; it.Next() {
		if err := ms.of(to).set(slices.Concat(to.Manifest[:], it.Key()[len(m.id):]), it.Value()); err != nil {
			return err
		}
	}
	if err := errors.Join(ctx.Err(), m.fail(it.Error()), ms.check(from)); err != nil {
		return err
	}
	return ms.seal(ctx, to)
}

// deleteOrphans repeats the deletions that a restart undid.
func (ms *manifests) deleteOrphans() error {
	it, err := ms.db.NewIter(nil)
	if err != nil {
		return ms.db.Check(err)
	}
	for it.First(); it.Valid() && len(it.Key()) > len(uuid.Nil); {
		h := &hold{Manifest: uuid.UUID(it.Key())}
		if !slices.ContainsFunc(ms.state.get().Holds, h.is) {
			ms.of(h).delete()
		}
		it.SeekGE(ms.of(h).end())
	}
	return ms.db.Check(it.Close())
}

// delete may leave the keys to the next opening.
func (ms *manifests) delete(h *hold) {
	ms.whole.Delete(h.Manifest)
	if ms.users.TryRLock() {
		defer ms.users.RUnlock()
		if ms.db != nil {
			ms.of(h).delete()
		}
	}
}

func (ms *manifests) shut() error {
	db := ms.db
	ms.db = nil
	ms.whole.Clear()
	if db == nil {
		return nil
	}
	return db.Close()
}

func (ms *manifests) close() error {
	ms.users.Lock()
	defer ms.users.Unlock()
	return ms.shut()
}
