package command

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/google/uuid"

	"farsnap/internal/source/driver"
)

// maxChanges bounds a comparison's memory, to about 4 GB.
const maxChanges = 5_000_000

var (
	errOmission = errors.New("the program left out a change")
	errTooMany  = fmt.Errorf("%w: over %d files have changed", driver.ErrNoDiff, maxChanges)
)

// Changes implements driver.Driver. It emits nothing until the whole difference is consistent.
func (d *Driver) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	var files []driver.File
	err := d.within(ctx, older, func(from *top) error {
		return d.within(ctx, newer, func(to *top) (err error) {
			files, err = d.compare(ctx, pair{older, newer, from, to})
			return err
		})
	})
	if err != nil {
		return err
	}
	batch := driver.NewBatch(ctx, emit)
	for _, f := range files {
		if err := batch.Add(f); err != nil {
			return err
		}
	}
	return batch.Flush()
}

// pair is two open snapshots.
type pair struct {
	older, newer uuid.UUID
	from, to     *top
}

// compare goes by the program's list, and walks if it has none, or one that can't be right.
func (d *Driver) compare(ctx context.Context, p pair) ([]driver.File, error) {
	doubts := d.audit.Doubts()
	if !doubts.All {
		files, err := d.compareByList(ctx, p, doubts)
		switch {
		case errors.Is(err, errOmission): // The fault may lie in a list that was published.
			d.noteSlip(err)
			d.audit.Suspect(p.older)
		case errors.Is(err, errNoList):
			slog.Debug("walking the snapshot", "why", err)
		default:
			return files, err
		}
	}
	d.walks.Add(1)
	c := d.newComparison(p, claims{}, doubts)
	c.walks = true
	files, err := c.run(ctx)
	if errors.Is(err, errOmission) { // No list is at fault, so the file system's link counts are.
		return nil, fmt.Errorf("%w: %s", driver.ErrNoDiff, err.Error())
	} else if err == nil && c.stumbled != "" && !doubts.All {
		d.noteSlip(fmt.Errorf("%w to %.300q earlier", errOmission, c.stumbled))
		d.audit.Suspect(p.older)
	}
	return files, err
}

func (d *Driver) compareByList(ctx context.Context, p pair, doubts driver.Doubts) ([]driver.File, error) {
	records, err := d.ask(ctx, changesLimit, "changes", d.known()[p.older].Name, d.known()[p.newer].Name)
	if err != nil {
		return nil, err
	}
	said, err := p.to.parse(records)
	if err != nil {
		return nil, err
	}
	c := d.newComparison(p, said, doubts)
	files, err := c.run(ctx)
	if isMissing(err) {
		return nil, fmt.Errorf("%w: %s", errOmission, err.Error())
	} else if err == nil && c.stumbled != "" {
		d.noteSlip(fmt.Errorf("%w to %.300q", errOmission, c.stumbled))
		d.audit.Suspect(p.older)
		d.audit.Suspect(p.newer)
	}
	return files, err
}

// Steps implements driver.Driver.
func (d *Driver) Steps() int64 { return d.steps.Load() }

// Walks returns how many comparisons have had no list to go by.
func (d *Driver) Walks() int64 { return d.walks.Load() }
