package drivertest

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/history"
)

// Run runs the suite, with a new Subject for each case. The cases that need Live
// or Path run if the Subject has them.
func Run(t *testing.T, subject func(*testing.T) Subject) {
	run := func(cases map[string]func(*Harness)) {
		for _, name := range slices.Sorted(maps.Keys(cases)) {
			t.Run(name, func(t *testing.T) { cases[name](New(t, subject(t))) })
		}
	}
	var s Subject
	t.Run("space", func(t *testing.T) {
		s = subject(t)
		space(New(t, s))
	})
	run(map[string]func(*Harness){
		"any two snapshots": anyTwo, "holds": holds, "released": released, "no such file": noSuchFile,
		"stopping": stopping, "all at once": allAtOnce,
	})
	if s.Live != "" {
		run(map[string]func(*Harness){"histories": Histories, "live tree": liveTree})
	}
	if s.Path != nil {
		run(map[string]func(*Harness){"deleted by hand": deleted})
	}
	if s.Path != nil && !s.ReadOnly {
		run(map[string]func(*Harness){"edited by hand": edited})
	}
}

// take makes n snapshots, with changes before each.
func (h *Harness) take(n int) (taken []*Taken) {
	h.t.Helper()
	for range n {
		if h.Live != "" {
			h.seed++
			mutator := history.NewMutator(h.Live, h.seed)
			if h.Slow {
				mutator.Fill /= 10
			}
			_, err := mutator.Mutate(60)
			require.NoError(h.t, err)
		}
		taken = append(taken, h.Take())
	}
	return taken
}

// someFile returns the path of a regular file that has bytes.
func (h *Harness) someFile(s *Taken) string {
	for _, name := range slices.Sorted(maps.Keys(s.Truth)) {
		if node := s.Truth[name]; node.IsRegular() && node.Size > 0 {
			return name
		}
	}
	h.t.Fatal("the snapshot has no file with contents")
	return ""
}

// RequireHeld checks Held.
func (h *Harness) RequireHeld(want ...*Taken) {
	h.t.Helper()
	held, err := h.Driver.Held(h.t.Context())
	require.NoError(h.t, err)
	require.Len(h.t, held, len(want))
	for i, s := range want {
		require.Equal(h.t, s.UUID, held[i].UUID)
		require.True(h.t, s.Taken.Equal(held[i].Taken), "taken at %v, then at %v", s.Taken, held[i].Taken)
	}
}

func discard([]driver.File) error { return nil }

func space(h *Harness) {
	s := h.take(2)
	space, err := h.Driver.Space(h.t.Context())
	require.NoError(h.t, err)
	require.True(h.t, 0 <= space.Free && space.Free <= space.Total && -1 <= space.Held && space.Held <= space.Total, "%+v", space)
	for id, cost := range space.Snapshots {
		require.Contains(h.t, []uuid.UUID{s[0].UUID, s[1].UUID}, id)
		require.True(h.t, 0 <= cost.Exclusive && cost.Exclusive <= cost.Referenced, "%+v", cost)
	}
}

func anyTwo(h *Harness) {
	s := h.take(4)
	h.Release(s[1])
	s = slices.Delete(s, 1, 2)
	for i, newer := range s {
		h.ReadAll(newer)
		h.Changes(newer, newer)
		for _, older := range s[:i] {
			require.NotEmpty(h.t, h.Changes(older, newer))
		}
	}
}

func holds(h *Harness) {
	h.RequireHeld()
	s := h.take(3)
	h.RequireHeld(s...)
	h.Release(s[1])
	h.Release(s[1])
	h.Release(&Taken{Snapshot: driver.Snapshot{UUID: uuid.New()}})
	h.Restart(func() {})
	require.Equal(h.t, s[0].Files, h.Scan(s[0]))
	h.RequireHeld(s[0], s[2])
	h.Release(s[2])
	h.Restart(func() {})
	next := h.take(1)[0]
	require.NotContains(h.t, []uuid.UUID{s[0].UUID, s[1].UUID, s[2].UUID}, next.UUID)
	h.RequireHeld(s[0], next)
	h.Changes(s[0], next)
	h.ReadAll(s[0])
}

// requireGone checks that nothing comes from the middle one of three snapshots,
// and that the others work. If the driver still has a record of it, that gives the exact changes since.
func (h *Harness) requireGone(s []*Taken, recorded bool) {
	ctx := h.t.Context()
	require.ErrorIs(h.t, h.Read(s[1], h.someFile(s[1])), driver.ErrGone)
	require.ErrorIs(h.t, h.Driver.Scan(ctx, s[1].UUID, discard), driver.ErrGone)
	require.ErrorIs(h.t, h.Driver.Changes(ctx, s[0].UUID, s[1].UUID, discard), driver.ErrGone)
	if recorded {
		h.Changes(s[1], s[2])
	} else {
		require.ErrorIs(h.t, h.Driver.Changes(ctx, s[1].UUID, s[2].UUID, discard), driver.ErrGone)
	}
	h.RequireHeld(s[0], s[2])
	h.Changes(s[0], s[2])
	h.ReadAll(s[0])
}

func released(h *Harness) {
	s := h.take(3)
	h.Release(s[1])
	h.requireGone(s, false)
}

func deleted(h *Harness) {
	s := h.take(2)
	path := h.Path(s[1].Snapshot)
	s = append(s, h.take(1)...)
	h.Destroy(path)
	_, keepsRecords := h.Driver.(driver.Reholder)
	h.requireGone(s, keepsRecords)
	h.Release(s[1])
	h.Changes(s[2], h.take(1)[0])
}

// edited overwrites a snapshot's file, keeping its size and mtime.
func edited(h *Harness) {
	s := h.take(1)[0]
	name := h.someFile(s)
	r, err := h.Driver.Open(h.t.Context(), s.UUID, s.Ref(name))
	require.NoError(h.t, err)
	defer r.Close()
	path := h.Path(s.Snapshot)
	if h.Unlock != nil {
		h.Unlock(path)
	}
	overwrite(h.t, path+"/"+name)
	_, err = r.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(h.t, err, driver.ErrGone)
	require.ErrorIs(h.t, h.Read(s, name), driver.ErrGone)
	h.Restart(func() {})
	require.ErrorIs(h.t, h.Read(s, name), driver.ErrGone)
	next := h.take(1)[0]
	h.ReadAll(next)
	h.Release(s)
	h.RequireHeld(next)
}

// overwrite changes a file's first byte, and puts its mtime back.
func overwrite(t *testing.T, name string) {
	info, err := os.Stat(name)
	require.NoError(t, err)
	f, err := os.OpenFile(name, os.O_RDWR, 0)
	require.NoError(t, err)
	defer f.Close()
	b := make([]byte, 1)
	_, err = f.ReadAt(b, 0)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte{b[0] + 1}, 0)
	require.NoError(t, errors.Join(err, os.Chtimes(name, info.ModTime(), info.ModTime())))
}

func noSuchFile(h *Harness) {
	ctx, s := h.t.Context(), h.take(1)[0]
	name := h.someFile(s)
	otherGeneration, otherInode := s.Ref(name), s.Ref(name)
	otherGeneration.ID.Gen++
	otherInode.ID.Ino = 1<<62 - 1
	for _, ref := range []driver.Ref{otherGeneration, otherInode, s.Ref(".")} {
		_, err := h.Driver.Open(ctx, s.UUID, ref)
		require.ErrorIs(h.t, err, driver.ErrGone)
	}
	r, err := h.Driver.Open(ctx, s.UUID, s.Ref(name))
	require.NoError(h.t, err)
	defer r.Close()
	_, err = r.ReadAt(make([]byte, 2), s.Truth[name].Size-1)
	require.Error(h.t, err, "a read past the end")
}

func stopping(h *Harness) {
	ctx, s := h.t.Context(), h.take(2)
	errStop := errors.New("stop")
	stop := func([]driver.File) error { return errStop }
	require.ErrorIs(h.t, h.Driver.Scan(ctx, s[0].UUID, stop), errStop)
	require.ErrorIs(h.t, h.Driver.Changes(ctx, s[0].UUID, s[1].UUID, stop), errStop)
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	require.ErrorIs(h.t, h.Driver.Scan(ctx, s[0].UUID, discard), context.Canceled)
	require.ErrorIs(h.t, h.Driver.Changes(ctx, s[0].UUID, s[1].UUID, discard), context.Canceled)
}

// allAtOnce uses two snapshots in every way while others come and go.
func allAtOnce(h *Harness) {
	s := h.take(2)
	name := h.someFile(s[0])
	ctx := h.t.Context()
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	for _, call := range []func() error{
		func() error { return h.Driver.Scan(ctx, s[1].UUID, discard) },
		func() error { return h.Driver.Changes(ctx, s[0].UUID, s[1].UUID, discard) },
		func() error { return h.Read(s[0], name) },
		func() error { _, err := h.Driver.Held(ctx); return err },
		func() error { h.Driver.Notes(); _, err := h.Driver.Space(ctx); return err },
	} {
		group.Go(func() (err error) {
			for err == nil && running.Err() == nil {
				began := time.Now()
				err = call()
				if h.Slow {
					time.Sleep(2 * time.Since(began))
				}
				time.Sleep(time.Millisecond)
			}
			return err
		})
	}
	defer func() {
		stop()
		require.NoError(h.t, group.Wait())
	}()
	for range 3 {
		h.Release(h.take(1)[0])
	}
}

func liveTree(h *Harness) {
	s := h.take(2)
	overwrite(h.t, h.Live+"/"+h.someFile(s[1]))
	h.ReadAll(s[1])
	entries, err := os.ReadDir(h.Live)
	require.NoError(h.t, err)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), ".farsnap") {
			err := os.RemoveAll(h.Live + "/" + e.Name())
			if mounted, _ := mountinfo.Mounted(h.Live + "/" + e.Name()); mounted {
				require.ErrorIs(h.t, err, syscall.EBUSY) // It stays, emptied.
			} else {
				require.NoError(h.t, err)
			}
		}
	}
	require.Equal(h.t, s[1].Files, h.Scan(s[1]))
	h.Changes(s[0], s[1])
	h.ReadAll(s[1])
	h.Changes(s[1], h.Take())
}
