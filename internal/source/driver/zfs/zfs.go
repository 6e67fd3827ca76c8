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
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/source/driver"
)

// User properties. The operator sets the first, and the driver the rest.
const (
	excludeProperty      = "farsnap:exclude"
	ownerProperty        = "farsnap:owner"
	destinationsProperty = "farsnap:destinations"
	madeByProperty       = "farsnap:made-by"
)

const (
	versionFile  = "/sys/module/zfs/version"
	tidyPeriod   = time.Second
	closeTimeout = 30 * time.Second
)

// Driver implements driver.Driver.
type Driver struct {
	config config.ZFS
	pool   string
	// owner tells this source's holds and snapshots from those of others in the pool.
	owner   string
	device  device
	lock    io.Closer
	mounts  mounts
	catalog func(uuid.UUID) (driver.Listing, error)
	counts  counts
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	// changing is held while holds are listed, made or released. It comes before mu.
	changing sync.Mutex
	strays   []string // snapshots with names like the driver's own, and no hold

	mu       sync.Mutex
	holds    []*hold // oldest first; replaced, never changed
	going    []*hold // released, but ZFS was busy
	notes    []string
	problems []driver.Problem
	cost     driver.Space
	// freeing is the oldest release whose space may still be on its way.
	freeing, lastRelease time.Time
}

var _ interface {
	driver.Driver
	driver.Witness
	driver.CatalogUser
	driver.Troubled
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
	pool, _, _ := strings.Cut(cfg.Dataset, "/")
	return &Driver{config: cfg, pool: pool, device: device{file}, mounts: mounts{device: device{file}, open: map[uint64]*mount{}}, cost: driver.Space{Held: -1}}, nil
}

// Inspect checks all that Open and Take need, and changes nothing. It returns what an
// operator should know.
func Inspect(ctx context.Context, cfg config.ZFS) (notes []string, err error) {
	d, err := connect(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer d.device.file.Close()
	layout, err := d.survey(ctx)
	if err == nil && cfg.Follow != "" {
		_, _, err = d.newestOfSite(ctx, layout)
	}
	notes = layout.notes
	for _, p := range layout.problems() {
		notes = append(notes, p.What+"; "+p.Remedy)
	}
	return notes, err
}

// Open opens the driver.
func Open(cfg config.ZFS) (_ *Driver, err error) {
	ctx, stop := context.WithCancel(context.Background())
	d, err := connect(ctx, cfg)
	if err != nil {
		stop()
		return nil, err
	}
	d.stop = stop
	if err := d.claim(ctx); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.tasks.Go(func() {
		for monitor.Sleep(ctx, tidyPeriod) {
			d.mounts.closeIdle()
			d.changing.Lock()
			_ = d.finishReleases(ctx) // Take reports the failure.
			d.changing.Unlock()
		}
	})
	d.tasks.Go(func() { d.measureLoop(ctx) })
	return d, nil
}

// claim finds the source's holds. The owner is kept in a property, so that it survives
// a rename. It starts from the name, so that it survives the dataset's replacement.
func (d *Driver) claim(ctx context.Context) error {
	owners, err := getLocal(ctx, ownerProperty, d.config.Dataset)
	if err != nil {
		return err
	}
	fresh := fmt.Sprintf("%08x", uint32(xxh3.HashString(d.config.Dataset)))
	if d.owner = owners[d.config.Dataset]; d.owner == "" {
		d.owner = fresh
	} else if len(d.owner) != len(fresh) || strings.Trim(d.owner, "0123456789abcdef") != "" {
		return fmt.Errorf("%s of %s is %q, which farsnap didn't write; run `zfs inherit %[1]s %[2]s`", ownerProperty, d.config.Dataset, d.owner)
	}
	lock := flock.New("/run/farsnap-zfs-" + d.owner + ".lock")
	if taken, err := lock.TryLock(); err != nil {
		return err
	} else if !taken {
		return fmt.Errorf("another farsnap source is using %s; stop it, since one source serves any number of destinations", d.config.Dataset)
	}
	d.lock = lock
	if err := d.reload(ctx); err != nil || len(owners) > 0 {
		return err
	}
	_, err = run(ctx, "zfs", "set", ownerProperty+"="+d.owner, d.config.Dataset)
	return err
}

// Close implements driver.Driver.
func (d *Driver) Close() error {
	d.stop()
	d.tasks.Wait()
	d.mounts.close(func(*mount) bool { return true })
	d.tidyForClose()
	err := d.device.file.Close()
	if d.lock != nil {
		err = errors.Join(err, d.lock.Close())
	}
	return err
}

// tidyForClose destroys what would otherwise wait for a Take that may never come. A snapshot can
// still be busy with the mounts of a source that has just been killed.
func (d *Driver) tidyForClose() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	d.changing.Lock()
	defer d.changing.Unlock()
	d.sweep(ctx)
	for d.finishReleases(ctx) == nil && len(d.going) > 0 && ctx.Err() == nil {
		monitor.Sleep(ctx, tidyPeriod)
	}
}

// UseCatalog implements driver.CatalogUser.
func (d *Driver) UseCatalog(open func(uuid.UUID) (driver.Listing, error)) { d.catalog = open }

// Notes implements driver.Driver.
func (d *Driver) Notes() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append([]string(nil), d.notes...)
}

// Problems implements driver.Troubled.
func (d *Driver) Problems() []driver.Problem {
	d.mu.Lock()
	defer d.mu.Unlock()
	problems := append([]driver.Problem(nil), d.problems...)
	for _, h := range d.holds {
		if len(h.members) < h.count {
			what := fmt.Sprintf("%d of the %d datasets in the hold of %s have lost their snapshots, so jobs on it get errors there",
				h.count-len(h.members), h.count, h.snapshot().Taken.Format(time.DateTime))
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
