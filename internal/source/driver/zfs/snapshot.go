package zfs

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// snapshot is one in the pool, whatever its name. Another can get its object once it is
// destroyed, and a received copy has its guid.
type snapshot struct{ object, guid, txg uint64 }

// snapshotProperties are what row.snapshot needs.
const snapshotProperties = "name,objsetid,guid,createtxg"

func (r row) snapshot() snapshot {
	return snapshot{r.number("objsetid"), r.number("guid"), r.number("createtxg")}
}

var (
	errDestroyed = fmt.Errorf("%w: a dataset's snapshot was destroyed", driver.ErrGone)
	errPoolAway  = errors.New("the pool is not available")
	errRenamed   = errors.New("a snapshot was renamed meanwhile")
)

// renameTries is far more than renames can outrun, since each takes a transaction.
const renameTries = 100

// pool finds snapshots by their objects. A search by name can miss one that is being renamed,
// and so proves no loss.
type pool struct {
	device
	name string
	guid uint64 // of its root dataset
}

// present fails unless this very pool is imported.
func (p pool) present() error {
	guid, _, err := p.stat(p.name)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errPoolAway, err)
	case guid == 0:
		return fmt.Errorf("%w: %s isn't imported", errPoolAway, p.name)
	case guid != p.guid:
		return fmt.Errorf("%w: another pool has the name %s; import the first, or restart the source to do without it", errPoolAway, p.name)
	}
	return nil
}

// nameOf answers errDestroyed only on proof: the pool is there, and twice in a row the object is
// free or another's.
func (p pool) nameOf(s snapshot) (string, error) {
	missed, other := false, ""
	for range renameTries {
		name, err := p.objectName(p.name, s.object)
		found := snapshot{object: s.object}
		if err == nil && name != "" {
			found.guid, found.txg, err = p.stat(name)
		}
		if err != nil || found == s {
			return name, err
		}
		if err := p.present(); err != nil {
			return "", err
		}
		renamed := name != "" && found.guid == 0
		if missed && !renamed && name == other {
			return "", errDestroyed
		}
		missed, other = !renamed, name
	}
	return "", errRenamed
}

// withNames runs a request that takes the names of snapshots, and again if one was renamed meanwhile.
func (p pool) withNames(ctx context.Context, request func(names []string) error, snapshots ...snapshot) (err error) {
	for try := range renameTries {
		names := make([]string, len(snapshots))
		for i, s := range snapshots {
			if names[i], err = p.nameOf(s); err != nil {
				return err
			}
		}
		err = request(names)
		// A name that has gone and come back shows only in the request's error.
		again := errors.Is(err, unix.ENOENT) && try < 2 || errors.Is(err, errRenamed)
		for i, s := range snapshots {
			if name, failed := p.nameOf(s); failed != nil {
				return failed
			} else if name != names[i] {
				again, err = true, errRenamed
			}
		}
		if !again {
			return err
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return err
}

// tagsOf returns a snapshot's name, and a map whose keys are the tags of its holds.
func (p pool) tagsOf(ctx context.Context, s snapshot) (name string, tags map[string][]byte, err error) {
	err = p.withNames(ctx, func(names []string) (err error) {
		name = names[0]
		tags, err = p.run(iocGetHolds, name, nvlist{})
		return err
	}, s)
	return name, tags, err
}
