package reign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/stuck"
	"farsnap/internal/source/driver"
)

// A site's release command goes by name, and nothing can stop one that has begun. A late one hits whichever snapshot
// has that name by then. So each has a mark beside the reigns' folders. No taker holds a name while a release of it
// may be running, and the taker renews its holds for as long as one from outside its reign may hit any.

// spareFile is renamed to each mark and back. A full disk has no room for a new file, and only releases may be able to make some.
const spareFile = "spare"

const markName = "release1-%t-%x-%x-at%s" // 1 is the format

// running has the reign of each of this process's releases, by id. They outlast their reign, and die with the process.
var running sync.Map

type mark struct {
	ended    bool
	name, id uint64
	machine  string // its address
}

func (m mark) in(p Place) string {
	return filepath.Join(string(p), fmt.Sprintf(markName, m.ended, m.name, m.id, "-"+url.QueryEscape(m.machine)))
}

func (p Place) marks() (marks []mark, err error) {
	entries, err := os.ReadDir(string(p))
	for _, e := range entries {
		var m mark
		if _, bad := fmt.Sscanf(e.Name(), markName, &m.ended, &m.name, &m.id, &m.machine); bad == nil {
			m.machine, _ = url.QueryUnescape(m.machine[1:])
			marks = append(marks, m)
		}
	}
	return marks, err
}

func (p Place) end(m mark) error {
	ended := m
	ended.ended = true
	if err := os.Rename(m.in(p), ended.in(p)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Vacate ends the releases that a machine's dead processes left. Only this process may be running there.
func (p Place) Vacate(address string) error {
	marks, err := p.marks()
	for _, m := range marks {
		if _, live := running.Load(m.id); m.machine == address && !m.ended && !live {
			err = errors.Join(err, p.end(m))
		}
	}
	return err
}

// Release implements driver.Fence.
func (r *Reign) Release(ctx context.Context, name uint64, release func() error) error {
	done := make(chan error, 1)
	go func() {
		done <- r.release(ctx, mark{name: name, id: rand.Uint64(), machine: r.Machine.GetAddress()}, release)
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Reign) release(ctx context.Context, m mark, release func() error) error {
	running.Store(m.id, r)
	defer running.Delete(m.id)
	path, spare := m.in(r.place), filepath.Join(r.dir, spareFile)
	err := r.calls.Do(ctx, func() (err error) {
		if os.Rename(spare, path) != nil {
			err = r.place.withRoom(func() error { return os.WriteFile(path, nil, 0o600) })
		}
		return cmp.Or(err, durable.SyncDir(string(r.place)))
	})
	if err == nil {
		err = r.Confirm(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", driver.ErrFenced, err)
	}
	err = release()
	if ctx.Err() == nil && r.Confirm(ctx) == nil { // Otherwise Vacate ends the mark.
		_ = r.calls.Do(ctx, func() error { return os.Rename(path, spare) })
	}
	return err
}

func (r *Reign) marks(ctx context.Context) ([]mark, error) {
	return stuck.Get(ctx, r.calls, func() ([]mark, error) {
		if err := r.place.Vacate(r.Machine.GetAddress()); err != nil {
			return nil, err
		}
		return r.place.marks()
	})
}

// CheckName implements driver.Fence.
func (r *Reign) CheckName(ctx context.Context, name uint64) error {
	marks, err := r.marks(ctx)
	for _, m := range marks {
		if m.name == name && !m.ended {
			return fmt.Errorf("%w at %s", driver.ErrOccupied, m.machine)
		}
	}
	return cmp.Or(err, r.Confirm(ctx))
}

// LateReleases implements driver.Fence.
func (r *Reign) LateReleases(ctx context.Context) (string, error) {
	marks, err := r.marks(ctx)
	if err != nil {
		return "", err
	}
	var late strings.Builder
	seen := map[mark]time.Time{}
	for _, m := range marks {
		seen[m] = cmp.Or(r.seen[m], time.Now())
		if m.ended && time.Since(seen[m]) > driver.Lingering {
			err = cmp.Or(err, r.calls.Do(ctx, func() error { return r.Gate().Remove(m.in(r.place)) }))
		} else if reign, live := running.Load(m.id); m.ended || m.machine != r.Machine.GetAddress() || live && reign != r {
			late.WriteString(m.in(""))
		}
	}
	r.seen = seen
	return late.String(), err
}
