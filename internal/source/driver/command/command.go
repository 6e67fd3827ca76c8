// Package command is the driver for a file system whose snapshots a site's program takes, lists,
// releases and compares. The program names a superset of the changes, or has the driver walk.
// All attributes are read here.
// docs/formats/command.md has the protocol.
package command

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// slipShownFor is how long the status shows a wrong list of changes.
const slipShownFor = time.Hour

// Driver runs the program.
type Driver struct {
	driver.Defaults
	program          []string
	live, owner, dir string
	auditInterval    time.Duration
	answerBytes      int // zero for the usual limit
	shelter          driver.Folder
	catalog          func(uuid.UUID) (driver.Listing, error)
	audit            driver.Audit
	steps, walks     atomic.Int64

	// listing serialises the calls of `list`, and the changes to holds. It comes before mu.
	listing sync.Mutex

	mu        sync.Mutex
	holds     map[uuid.UUID]hold // replaced, never changed
	listedAt  time.Time
	slip      error
	slippedAt time.Time
	nested    map[uuid.UUID]*sync.Map // see nestedIn
}

var _ driver.Fallible = (*Driver)(nil)

// Open returns a driver that keeps its record in dir. It leaves alone the snapshots of other owners.
func Open(cfg config.Command, dir, owner string, shelter driver.Folder) (*Driver, error) {
	d := &Driver{
		program: cfg.Program, live: cfg.Tree, owner: "farsnap_" + owner + "_", dir: dir, shelter: shelter,
		auditInterval: time.Duration(cfg.AuditInterval), audit: noAudit{}, nested: map[uuid.UUID]*sync.Map{},
	}
	return d, d.load()
}

// Inspect checks the live tree, and that the program answers. It changes nothing.
func Inspect(ctx context.Context, cfg config.Command) error {
	t, err := openTop(cfg.Tree)
	if err != nil {
		return err
	}
	t.Close()
	_, err = (&Driver{program: cfg.Program, owner: "farsnap_inspect_"}).list(ctx, identity{})
	return err
}

// UseCatalog implements driver.Driver.
func (d *Driver) UseCatalog(open func(uuid.UUID) (driver.Listing, error)) { d.catalog = open }

// UseAudit implements driver.Fallible.
func (d *Driver) UseAudit(a driver.Audit) { d.audit = a }

type noAudit struct{}

func (noAudit) Suspect(uuid.UUID)     {}
func (noAudit) Doubts() driver.Doubts { return driver.Doubts{} }

// AuditInterval implements driver.Fallible.
func (d *Driver) AuditInterval() time.Duration { return d.auditInterval }

// Home implements driver.Driver.
func (d *Driver) Home() string { return "the command driver on " + d.live }

// Ways implements driver.Driver.
func (d *Driver) Ways(context.Context, uuid.UUID) (tree.Ways, error) { return driver.WaysTo(d.live) }

// Space implements driver.Driver.
func (d *Driver) Space(context.Context) (driver.Space, error) { return driver.SpaceOf(d.live) }

// Shelter implements driver.Driver.
func (d *Driver) Shelter(ctx context.Context, create bool, use func(string) error) error {
	return d.shelter.Shelter(ctx, create, use)
}

func (d *Driver) noteSlip(err error) {
	slog.Warn("the program's list of changes is wrong", "error", err)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slip, d.slippedAt = err, time.Now()
}

// Problems implements driver.Driver.
func (d *Driver) Problems() []driver.Problem {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.slippedAt) > slipShownFor {
		return nil
	}
	const what = "a list of changes was wrong, so the source audits its catalog"
	return []driver.Problem{{
		What: what + ": " + d.slip.Error(), Public: what,
		Remedy: "mend source.command.program, and test it with `farsnap conform`; this shows for an hour",
	}}
}

// Notes implements driver.Driver.
func (*Driver) Notes() []string { return nil }

// Close implements driver.Driver.
func (*Driver) Close() error { return nil }
