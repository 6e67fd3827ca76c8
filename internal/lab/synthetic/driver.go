package synthetic

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// readDelay is what a read takes, as a disk's would.
const readDelay = time.Millisecond

// Driver implements driver.Driver over a Model. Its live tree moves on only when
// a snapshot is taken.
type Driver struct {
	driver.Defaults
	model   *Model
	changes []int64
	path    string // of the state file
	shared  meter
	guarded bool
	fence   driver.Fence // nil for a single source

	saving sync.Mutex // held from reading the state to replacing it
	mu     sync.RWMutex
	state  state
}

var _ driver.Driver = (*Driver)(nil)

// Open returns a driver that keeps its holds in stateDir. Without cfg.Changes,
// each snapshot changes 1% of the files.
func Open(cfg config.Synthetic, stateDir string) (*Driver, error) {
	model, err := New(Spec{Files: cfg.Files, Seed: cfg.Seed, Appends: cfg.Appends, Similar: cfg.Similar})
	if err != nil {
		return nil, err
	}
	d := &Driver{model: model, changes: cfg.Changes, guarded: cfg.Guarded}
	if len(d.changes) == 0 {
		d.changes = []int64{cfg.Files / 100}
	}
	if slices.Min(d.changes) < 0 || slices.Max(d.changes) > maxFiles {
		return nil, fmt.Errorf("a synthetic snapshot can't make %v changes; choose from 0 to %d", d.changes, int64(maxFiles))
	}
	if err := d.load(stateDir); err != nil {
		return nil, err
	}
	return d, d.shared.open(stateDir)
}

// Model returns the oracle for the driver's snapshots.
func (d *Driver) Model() *Model { return d.model }

// Ways implements driver.Nested.
func (d *Driver) Ways(context.Context, uuid.UUID) (tree.Ways, error) {
	if !d.guarded {
		return nil, nil
	}
	return tree.Ways{{{Attr: tree.Attr{Mode: syscall.S_IFDIR | 0o750, GID: uint32(os.Getgid())}}}}, nil
}

// Take implements driver.Driver.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) {
	var taken driver.Snapshot
	if err := ctx.Err(); err != nil {
		return taken, err
	}
	err := d.update(func(s *state) {
		if s.Taken > 0 {
			s.Clock = s.Clock.After(d.changes[min(s.Taken, len(d.changes))-1])
		}
		s.Taken++
		h := held{UUID: Tree{d.model, s.Clock, s.WideText}.newUUID(), Taken: time.Now().UTC()}
		s.Held, taken = append(s.Held, h), h.snapshot()
	})
	return taken, err
}

func (h held) snapshot() driver.Snapshot {
	return driver.Snapshot{UUID: h.UUID, Taken: h.Taken, Age: driver.Age{Live: true, Time: h.Taken}}
}

// Held implements driver.Driver.
func (d *Driver) Held(context.Context) (snapshots []driver.Snapshot, _ error) {
	for _, h := range d.current().Held {
		snapshots = append(snapshots, h.snapshot())
	}
	return snapshots, nil
}

// Release implements driver.Driver.
func (d *Driver) Release(_ context.Context, id uuid.UUID) error {
	return d.update(func(s *state) {
		s.Held = slices.DeleteFunc(s.Held, func(h held) bool { return h.UUID == id })
	})
}

func (d *Driver) tree(id uuid.UUID) (Tree, error) {
	if !slices.ContainsFunc(d.current().Held, func(h held) bool { return h.UUID == id }) {
		return Tree{}, fmt.Errorf("snapshot %s: %w", id, driver.ErrGone)
	}
	return d.model.Snapshot(id)
}

// Scan implements driver.Driver.
func (d *Driver) Scan(ctx context.Context, id uuid.UUID, emit driver.Emit) error {
	t, err := d.tree(id)
	if err != nil {
		return err
	}
	return t.scan(ctx, emit)
}

// Changes implements driver.Driver.
func (d *Driver) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	from, err := d.tree(older)
	if err != nil {
		return err
	}
	to, err := d.tree(newer)
	if err != nil {
		return err
	}
	return to.changesSince(ctx, from, emit)
}

// Open implements driver.Driver.
func (d *Driver) Open(_ context.Context, id uuid.UUID, file driver.Ref) (driver.Reader, error) {
	t, err := d.tree(id)
	if err != nil {
		return nil, err
	}
	r := &reader{driver: d, snapshot: id}
	if number, i, ok := t.cellOfIno(file.ID.Ino); ok {
		h := newHome(t.dirOfCell(number))
		if c := t.cell(h.area, number); c.inodes[i].slots != 0 {
			t.setFile(&r.file, &h, &c, i)
			r.shared = h.kind == sharedArea
		}
	}
	if r.file.FileID != file.ID || !r.file.IsRegular() {
		return nil, fmt.Errorf("inode %d in snapshot %s: %w", file.ID.Ino, id, driver.ErrGone)
	}
	return r, nil
}

type reader struct {
	driver   *Driver
	snapshot uuid.UUID
	file     Entry
	shared   bool
}

func (r *reader) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at negative offset %d", offset)
	}
	time.Sleep(readDelay)
	if _, err := r.driver.tree(r.snapshot); err != nil {
		return 0, err
	}
	n, err := r.file.ReadAt(p, offset)
	if r.shared {
		r.driver.shared.count(&r.file, offset, n)
	}
	return n, err
}

func (r *reader) Close() error { return nil }

// Space implements driver.Driver, from averages: each event leaves so many bytes
// that only older snapshots have. The disk is twice the size of the tree.
func (d *Driver) Space(context.Context) (driver.Space, error) {
	s, m, meanSize := d.current(), d.model, dataSizes.mean()
	size := int64(float64(m.spec.Files) * meanSize)
	lost := func(from, to Clock) int64 {
		return min(int64(float64(to-from)*lossesPerEvent*meanSize), size)
	}
	clocks := make([]Clock, 0, len(s.Held)+1)
	for _, h := range s.Held {
		t, err := m.Snapshot(h.UUID)
		if err != nil {
			return driver.Space{}, err
		}
		clocks = append(clocks, t.clock)
	}
	clocks = append(clocks, s.Clock)

	room := 100 * size // so that only a budget starts evacuation
	space := driver.Space{Total: size + room, Snapshots: map[uuid.UUID]driver.SnapshotSpace{}}
	for i, h := range s.Held {
		last := lost(clocks[i], clocks[i+1])
		space.Held += last
		exclusive := last
		if i > 0 {
			exclusive += lost(clocks[i-1], clocks[i]) - lost(clocks[i-1], clocks[i+1])
		}
		space.Snapshots[h.UUID] = driver.SnapshotSpace{Referenced: lost(clocks[i], s.Clock), Exclusive: max(exclusive, 0), Last: last}
	}
	space.Free = max(room-space.Held, 0)
	return space, nil
}

// Notes implements driver.Driver.
func (d *Driver) Notes() []string {
	return []string{fmt.Sprintf("The source is synthetic: %d files computed from seed %d.", d.model.spec.Files, d.model.spec.Seed)}
}

// Close implements driver.Driver.
func (d *Driver) Close() error { return d.shared.file.Close() }
