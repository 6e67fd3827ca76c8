// Package zfs is the driver for OpenZFS. A dataset and its children are one tree, and
// a hold is one atomic snapshot of them all. All of its state is in the pool: each
// snapshot's hold tag says which hold it is part of, and where it goes in the tree.
package zfs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// User properties. The operator sets the first, and the driver the rest.
const (
	excludeProperty      = "farsnap:exclude"
	ownerProperty        = "farsnap:owner"
	deploymentProperty   = "farsnap:deployment"
	destinationsProperty = "farsnap:destinations"
	waysProperty         = "farsnap:ways-" // and a hold's UUID
	madeByProperty       = "farsnap:made-by"
)

const (
	versionFile  = "/sys/module/zfs/version"
	tidyPeriod   = time.Second
	closeTimeout = 30 * time.Second
)

// Driver implements driver.Driver.
type Driver struct {
	driver.Defaults
	config config.ZFS
	pool   pool
	// owner tells this source's holds and snapshots from those of others in the pool.
	owner   string
	lock    io.Closer
	mounts  mounts
	catalog func(uuid.UUID) (driver.Listing, error)
	// published is the age of what the source published last.
	published func() driver.Age
	counts    counts
	stop      context.CancelFunc
	tasks     sync.WaitGroup

	sheltering sync.Mutex // held while the shelter is in use

	// changing is held while holds are listed, made or released. It comes before mu.
	changing      sync.Mutex
	events        eventLog
	points        map[pointKey]handle // as of the last Take
	lastPublished string              // the rank of that snapshot, as far as this run knows
	lostTrack     bool                // of a snapshot that the last Take made, since its dataset was renamed

	mu       sync.Mutex
	holds    []*hold                // oldest first; replaced, never changed
	going    map[*hold]*leftover    // released, and still tagged
	strays   map[snapshot]*leftover // made by the driver, and not held
	suspects map[tree.FileID]suspect
	notes    []string
	foreign  []foreignMount // as of the last Take
	base     string         // where the top was mounted then
	problems []driver.Problem
	unseen   []driver.Problem // above the top, as of the last look
	cost     driver.Space
	// freeing is the oldest release whose space may still be on its way.
	freeing, lastRelease time.Time
}

var _ interface {
	driver.Driver
	driver.Witness
	driver.Driver
	driver.Driver
	driver.Driver
	driver.Driver
	driver.Driver
	driver.Rechecker
	driver.WayKeeper
	driver.Sheltering
} = (*Driver)(nil)

// connect checks the config and the machine, and changes nothing.
func connect(ctx context.Context, cfg config.ZFS) (*Driver, error) {
	if _, err := path.Match(cfg.Follow, ""); err != nil || strings.ContainsAny(cfg.Follow, "@/") {
		return nil, fmt.Errorf("follow = %q is not a pattern of snapshot names; write only what follows the @, like \"autosnap_*\"", cfg.Follow)
	}
	if cfg.Dataset == "" || strings.ContainsAny(cfg.Dataset[:1], "/-.") || strings.ContainsAny(cfg.Dataset, "@#") || strings.HasSuffix(cfg.Dataset, "/") {
		return nil, fmt.Errorf("dataset = %q is not a dataset's name; write it as `zfs list` does, like \"tank/data\"", cfg.Dataset)
	}
	version, err := os.ReadFile(versionFile)
	if err != nil {
		return nil, fmt.Errorf("%w; install OpenZFS, and load its module", err)
	}
	if err := checkVersion(string(version)); err != nil {
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, errors.New("the zfs driver mounts snapshots and opens files by handle; run it as root")
	}
	if _, err := list(ctx, "name", "-t", "filesystem", cfg.Dataset); err != nil {
		return nil, fmt.Errorf("%w; import the pool, or correct source.zfs.dataset", err)
	}
	file, err := os.OpenFile("/dev/zfs", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	p := pool{device: device{file}}
	p.name, _, _ = strings.Cut(cfg.Dataset, "/")
	if p.guid, _, err = p.stat(p.name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Driver{
		config: cfg, pool: p, events: eventLog{pool: p}, mounts: mounts{pool: p, open: map[snapshot]*mount{}},
		going: map[*hold]*leftover{}, suspects: map[tree.FileID]suspect{}, cost: driver.Space{Held: -1},
	}, nil
}

// Inspect checks all that Open and Take need, and changes nothing. It returns what an
// operator should know.
func Inspect(ctx context.Context, cfg config.ZFS) (notes []string, err error) {
	d, err := connect(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer d.pool.file.Close()
	s, err := d.survey(ctx)
	if err != nil {
		return nil, err
	}
	if cfg.Follow != "" {
		var t *draft
		if t, err = d.newestOfSite(ctx); err == nil {
			err = d.match(ctx, t)
		}
		if errors.Is(err, errChanged) { // The next snapshot will do, and this one may have been adopted in time.
			err = nil
		}
	}
	layout := s.arrange()
	notes = layout.notes
	top, ways, unseen := s.ways(ctx)
	problems := unseenProblems(unseen)
	if len(problems) == 0 {
		notes = append(notes, driver.WayNotes(top, ways)...)
	}
	for _, p := range append(problems, layout.problems()...) {
		notes = append(notes, p.What+"; "+p.Remedy)
	}
	return notes, err
}

// Open opens the driver.
func Open(cfg config.ZFS, home Home) (_ *Driver, err error) {
	ctx, stop := context.WithCancel(context.Background())
	d, err := connect(ctx, cfg)
	if err != nil {
		stop()
		return nil, err
	}
	d.stop = stop
	if err := d.claim(ctx, home); err != nil {
		clear(d.strays) // They may be another's.
		return nil, errors.Join(err, d.Close())
	}
	d.tasks.Go(func() {
		for monitor.Sleep(ctx, tidyPeriod) {
			d.mounts.closeIdle()
			d.changing.Lock()
			d.tidy()
			d.changing.Unlock()
		}
	})
	d.tasks.Go(func() { d.measureLoop(ctx) })
	return d, nil
}

// Close implements driver.Driver.
func (d *Driver) Close() error {
	d.stop()
	d.tasks.Wait()
	d.mounts.close(func(*mount) bool { return true })
	err := errors.Join(d.tidyForClose(), d.pool.file.Close())
	if d.lock != nil {
		err = errors.Join(err, d.lock.Close())
	}
	return err
}

var _ interface {
	driver.Witness
	driver.WayKeeper
	driver.Rechecker
} = (*Driver)(nil)

// TreeID implements driver.Witness. The list is on the tree itself.
func (d *Driver) TreeID() uuid.UUID { return uuid.Nil }

// Find implements driver.Witness. Held misses none of this source's holds.
func (d *Driver) Find([]uuid.UUID, func([]string) error) (bool, error) { return false, nil }

// UseGuard implements driver.Driver.
func (d *Driver) UseGuard(published func() driver.Age) { d.published = published }

// UseCatalog implements driver.Driver.
func (d *Driver) UseCatalog(open func(uuid.UUID) (driver.Listing, error)) { d.catalog = open }

// Notes implements driver.Driver.
func (d *Driver) Notes() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append([]string(nil), d.notes...)
}

// Problems implements driver.Driver.
func (d *Driver) Problems() []driver.Problem {
	d.mu.Lock()
	defer d.mu.Unlock()
	problems := slices.Concat(d.stuckProblemsLocked(), d.problems, d.unseen)
	for _, h := range d.holds {
		if !h.whole() {
			what := fmt.Sprintf("%d of the %d datasets in the hold of %s have lost their snapshots, so jobs on it get errors there",
				h.count-len(h.members), h.count, h.time().Format(time.DateTime))
			problems = append(problems, driver.Problem{What: what, Public: what, Remedy: "run those jobs on a new pin"})
		}
	}
	return problems
}

// NoteOffer implements driver.Witness. It records nothing: a pool can come back from
// an older state, or from another machine, so every hold must count as offered anyway.
func (d *Driver) NoteOffer(uuid.UUID) error { return nil }

// NeverOffered implements driver.Witness.
func (d *Driver) NeverOffered(uuid.UUID) bool { return false }

// NoteDestinations implements driver.Witness.
func (d *Driver) NoteDestinations(names []string) error {
	value, err := json.Marshal(names)
	if err == nil {
		_, err = run(context.Background(), "zfs", "set", destinationsProperty+"="+string(value), d.config.Dataset)
	}
	return err
}

// Destinations implements driver.Witness.
func (d *Driver) Destinations() (names []string, err error) {
	values, err := getLocal(context.Background(), destinationsProperty, d.config.Dataset)
	if value, ok := values[d.config.Dataset]; ok && json.Unmarshal([]byte(value), &names) != nil {
		return nil, fmt.Errorf("%s of %s is not a list of names; run `zfs inherit %[1]s %[2]s`", destinationsProperty, d.config.Dataset)
	}
	return names, err
}
