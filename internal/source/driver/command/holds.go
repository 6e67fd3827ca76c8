package command

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

const (
	timeLayout = "20060102T150405.000000000Z"
	// listInterval is how often Held runs the program while every hold is in sight.
	listInterval = time.Minute

	// The record only keeps a `list` that leaves out a snapshot from being believed.
	recordFile   = "command.json"
	recordFormat = 1
)

var (
	errOtherTree = errors.New("its top lacks the inode number and birth time of source.command.tree")
	errLingers   = errors.New("the program was told to release it, and it is still there")
)

// hold is a snapshot. Its name has its owner, time and UUID, so the program can't reuse an id.
type hold struct {
	Name     string    `json:"name"`
	Path     string    `json:"path"`
	Taken    time.Time `json:"taken"`
	Top      identity  `json:"top"` // of the live tree, when the hold was first listed
	Released bool      `json:"released,omitempty"`
}

// open fails unless the path leads to this very snapshot. An empty mount point doesn't.
func (h hold) open() (*top, error) {
	t, err := openTop(h.Path)
	if err == nil && t.identity != h.Top {
		t.Close()
		return nil, fmt.Errorf("%q isn't a snapshot of the tree: %w", h.Path, errOtherTree)
	}
	return t, err
}

// look is nil if the snapshot is in sight. The live tree and the other snapshots have the same top, so only the name tells them apart.
func (h hold) look() error {
	if path, err := filepath.EvalSymlinks(h.Path); err != nil {
		return err
	} else if !filepath.IsAbs(path) || !strings.Contains(path, h.Name) {
		return fmt.Errorf("the program lists it at %q, which isn't an absolute path with the snapshot's name in it", path)
	}
	t, err := h.open()
	if err == nil {
		t.Close()
	}
	return err
}

func (h hold) doubt() error {
	if h.Released {
		return errLingers
	}
	return h.look()
}

func (d *Driver) load() error {
	err := durable.Load(filepath.Join(d.dir, recordFile), recordFormat, &d.holds)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil
	}
	return err
}

func (d *Driver) known() map[uuid.UUID]hold {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holds
}

// keep needs d.listing.
func (d *Driver) keep(holds map[uuid.UUID]hold) {
	if maps.Equal(holds, d.known()) {
		return
	}
	if err := errors.Join(os.MkdirAll(d.dir, 0o700), durable.Save(filepath.Join(d.dir, recordFile), recordFormat, holds)); err != nil {
		slog.Warn("can't record the holds, so after a restart only the program knows them; check source.dir", "error", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.holds = holds
	maps.DeleteFunc(d.nested, func(id uuid.UUID, _ *sync.Map) bool { return holds[id].Name == "" })
}

// list returns this owner's snapshots, by the program's word.
func (d *Driver) list(ctx context.Context, live identity) (map[uuid.UUID]hold, error) {
	records, err := d.ask(ctx, callLimit, "list")
	holds := map[uuid.UUID]hold{}
	for _, record := range records {
		name, path, _ := strings.Cut(record, " ")
		rest, ours := strings.CutPrefix(name, d.owner)
		if !ours {
			continue
		} else if !filepath.IsAbs(path) {
			return nil, fmt.Errorf("%s lists %.300q; each record must be a name, a space and an absolute path", d.program[0], record)
		}
		when, which, _ := strings.Cut(rest, "_")
		taken, badTime := time.Parse(timeLayout, when)
		id, badID := uuid.Parse(which)
		if badTime != nil || badID != nil {
			return nil, fmt.Errorf("%s lists %q, which isn't a name that it was given", d.program[0], name)
		}
		holds[id] = hold{Name: name, Path: path, Taken: taken, Top: live}
	}
	return holds, err
}

// Listed returns the snapshots that the program names, unchecked.
func (d *Driver) Listed(ctx context.Context) ([]uuid.UUID, error) {
	holds, err := d.list(ctx, identity{})
	return slices.Collect(maps.Keys(holds)), err
}

// PathOf returns where a held snapshot shows.
func (d *Driver) PathOf(id uuid.UUID) string { return d.known()[id].Path }

// refresh asks the program. A snapshot that it leaves out is gone only if its path is gone too, while its file system is here.
func (d *Driver) refresh(ctx context.Context) error {
	d.listing.Lock()
	defer d.listing.Unlock()
	live, err := identify(d.live)
	if err != nil {
		return err
	}
	holds, err := d.list(ctx, live)
	if err != nil {
		return err
	}
	for id, h := range d.known() {
		if now, listed := holds[id]; listed && h.look() != nil {
			h.Path = now.Path
		} else if !listed && d.isGone(h) {
			continue
		}
		holds[id] = h
	}
	d.keep(holds)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.listedAt = time.Now()
	return nil
}

func (d *Driver) isGone(h hold) bool {
	before, _ := identify(d.live) // It is zero while the file system is away.
	err := h.look()
	after, _ := identify(d.live)
	absent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, errOtherTree)
	return h.Released && err != nil || absent && before == h.Top && after == h.Top
}

// find runs the program only if the snapshot isn't where it last was.
func (d *Driver) find(ctx context.Context, id uuid.UUID) (hold, error) {
	if h, held := d.known()[id]; held && h.doubt() == nil {
		return h, nil
	}
	if err := d.refresh(ctx); err != nil {
		return hold{}, err
	}
	h, held := d.known()[id]
	if !held {
		return h, fmt.Errorf("%w: snapshot %s", driver.ErrDeleted, id)
	} else if err := h.doubt(); err != nil { // The cause isn't wrapped, since it says nothing of any file.
		return h, fmt.Errorf("snapshot %s can't be seen: %s", id, err.Error())
	}
	return h, nil
}

// within calls use with a snapshot's top. Its outcome counts only if the snapshot is still there, since a removed one may list as empty.
func (d *Driver) within(ctx context.Context, id uuid.UUID, use func(*top) error) error {
	h, err := d.find(ctx, id)
	if err != nil {
		return err
	}
	t, err := h.open()
	if err == nil {
		t.nested = d.nestedIn(id)
		err = use(t)
		t.Close()
	}
	if _, away := d.find(ctx, id); away != nil {
		return away
	}
	return err
}

// Take implements driver.Driver.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) {
	id, taken := uuid.New(), time.Now().UTC()
	name := d.owner + taken.Format(timeLayout) + "_" + id.String()
	_, err := d.ask(ctx, callLimit, "take", name)
	if err == nil {
		if _, err = d.find(ctx, id); driver.IsGone(err) {
			err = fmt.Errorf("%s doesn't list the snapshot that it has just taken", d.program[0])
		}
	}
	if err != nil {
		_ = d.release(ctx, id, name) // Held finds what this leaves.
		return driver.Snapshot{}, err
	}
	return snapshotOf(id, taken), nil
}

func snapshotOf(id uuid.UUID, taken time.Time) driver.Snapshot {
	return driver.Snapshot{UUID: id, Taken: taken, Age: driver.Age{Live: true, Time: taken}}
}

// Held implements driver.Driver.
func (d *Driver) Held(ctx context.Context) ([]driver.Snapshot, error) {
	d.mu.Lock()
	fresh := time.Since(d.listedAt) < listInterval
	d.mu.Unlock()
	if held := d.lookAtAll(); fresh && !slices.ContainsFunc(held, func(s driver.Snapshot) bool { return s.Doubt != nil }) {
		return held, nil
	}
	if err := d.refresh(ctx); err != nil {
		return nil, err
	}
	return d.lookAtAll(), nil
}

func (d *Driver) lookAtAll() (held []driver.Snapshot) {
	for id, h := range d.known() {
		s := snapshotOf(id, h.Taken)
		s.Doubt = h.doubt()
		held = append(held, s)
	}
	slices.SortFunc(held, func(a, b driver.Snapshot) int { return a.Taken.Compare(b.Taken) })
	return held
}

// Release implements driver.Driver.
func (d *Driver) Release(ctx context.Context, id uuid.UUID) error {
	if _, held := d.known()[id]; !held {
		if err := d.refresh(ctx); err != nil {
			return err
		}
	}
	if h, held := d.known()[id]; held {
		return d.release(ctx, id, h.Name)
	}
	return nil
}

// ReleaseAll ends all of this owner's holds that it can.
func (d *Driver) ReleaseAll(ctx context.Context) error {
	held, err := d.Held(ctx)
	for _, s := range held {
		if failed := d.Release(ctx, s.UUID); failed != nil {
			err = fmt.Errorf("`release`: %w", failed)
		}
	}
	return err
}

// release first stops the reads, since a snapshot that is being removed can read as zeros.
func (d *Driver) release(ctx context.Context, id uuid.UUID, name string) error {
	d.listing.Lock()
	holds := maps.Clone(d.known())
	if h, held := holds[id]; held {
		h.Released = true
		holds[id] = h
		d.keep(holds)
	}
	d.listing.Unlock()
	if _, err := d.ask(ctx, callLimit, "release", name); err != nil {
		return err
	}
	if err := d.refresh(ctx); err != nil {
		return err
	} else if _, held := d.known()[id]; held {
		return errLingers
	}
	return nil
}
