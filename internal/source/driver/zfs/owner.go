package zfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/zeebo/xxh3"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

// Home says which source is opening the driver.
type Home struct {
	// Deployment is the same on a standby server, and differs for any other source.
	Deployment string
	// Dir is where the driver remembers its owner, which outlives a change of Deployment. It may be lost.
	Dir string
}

// HomeOf knows a deployment by its CA.
func HomeOf(files config.TLS, stateDir string) (Home, error) {
	deployment, err := driver.DeploymentOf(files)
	return Home{deployment, stateDir}, err
}

const (
	ownerFile   = "zfs.json"
	ownerFormat = 1
)

type ownerState struct {
	Owner string `json:"owner"`
}

func hashOwner(text string) string { return fmt.Sprintf("%08x", uint32(xxh3.HashString(text))) }

// claim finds the source's holds, and refuses to take another's. The owner is kept in a property, so
// that it survives a rename and the loss of source.dir. It is also kept there, and starts from the
// dataset's name, so that it survives the dataset's replacement.
func (d *Driver) claim(ctx context.Context, home Home) (err error) {
	var state ownerState
	statePath := filepath.Join(home.Dir, ownerFile)
	if err := durable.Load(statePath, ownerFormat, &state); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	name := d.config.Dataset
	owners, err := getLocal(ctx, ownerProperty, name)
	deployments, failed := getLocal(ctx, deploymentProperty, name)
	if err := cmp.Or(err, failed); err != nil {
		return err
	}
	owner, marked, fresh := owners[name], deployments[name], hashOwner(home.Deployment+" "+name)
	if owner != "" && (len(owner) != len(fresh) || strings.Trim(owner, "0123456789abcdef") != "") {
		return fmt.Errorf("%s of %s is %q, which farsnap didn't write; run `zfs inherit %[1]s %[2]s`", ownerProperty, name, owner)
	}
	switch {
	case owner == "" && state.Owner == "":
		// Before deployments were marked, an owner was a hash of the name alone. Whoever had this name
		// earlier has that owner too, but no hold on this dataset.
		var holders map[string]bool
		if holders, err = d.holders(ctx); err == nil && holders[hashOwner(name)] {
			fresh = hashOwner(name)
		}
		if err == nil {
			err = d.become(ctx, fresh)
		}
	case owner == "":
		err = d.become(ctx, state.Owner)
	case owner == state.Owner || marked == home.Deployment || marked == "":
		err = d.become(ctx, owner)
	default:
		if err = d.become(ctx, owner); err == nil && len(d.holds) > 0 {
			return fmt.Errorf("%s has the holds of another farsnap deployment, whose jobs may need them; one source serves any number of destinations. "+
				"If this source replaces that one, run `zfs set %s=%s %[1]s`", name, deploymentProperty, home.Deployment)
		} else if err == nil {
			d.tidy()
			_, err = run(ctx, "zfs", "inherit", destinationsProperty, name) // They were the other's.
		}
		if err == nil {
			err = d.become(ctx, fresh)
		}
	}
	if err == nil && (owner != d.owner || marked != home.Deployment) {
		_, err = run(ctx, "zfs", "set", ownerProperty+"="+d.owner, deploymentProperty+"="+home.Deployment, name)
	}
	if err == nil && state.Owner != d.owner {
		if err = os.MkdirAll(home.Dir, 0o700); err == nil {
			err = durable.Save(statePath, ownerFormat, ownerState{d.owner})
		}
	}
	return err
}

// become takes an owner's lock, and lists its holds.
func (d *Driver) become(ctx context.Context, owner string) (err error) {
	if d.lock != nil {
		d.lock.Close()
	}
	lock := flock.New("/run/farsnap-zfs-" + owner + ".lock")
	d.owner, d.lock, d.holds, d.strays = owner, lock, nil, map[snapshot]*leftover{}
	if locked, err := lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another farsnap source is using %s; stop it, since one source serves any number of destinations", d.config.Dataset)
	}
	d.holds, err = d.relist(ctx)
	return err
}

// holders returns the owners that have holds on the top dataset itself.
func (d *Driver) holders(ctx context.Context) (map[string]bool, error) {
	rows, err := list(ctx, snapshotProperties+",userrefs", "-t", "snapshot", "-d", "1", d.config.Dataset)
	owners := map[string]bool{}
	for _, r := range rows {
		if r.number("userrefs") == 0 {
			continue
		}
		_, tags, failed := d.pool.tagsOf(ctx, r.snapshot())
		if !errors.Is(failed, errDestroyed) {
			err = cmp.Or(err, failed)
		}
		for text := range tags {
			if f := strings.Split(text, ":"); len(f) > 2 && f[0] == tagPrefix {
				owners[f[1]] = true
			}
		}
	}
	return owners, err
}

// HasHolds reports whether any source holds a snapshot of the dataset. It changes nothing.
func HasHolds(ctx context.Context, cfg config.ZFS) (bool, error) {
	d, err := connect(ctx, cfg)
	if err != nil {
		return false, err
	}
	defer d.pool.file.Close()
	owners, err := d.holders(ctx)
	return len(owners) > 0, err
}

// topsOf returns the datasets that are, or were, the top of an owner's tree.
func (d *Driver) topsOf(ctx context.Context, owner string) (map[string]bool, error) {
	owners, err := get(ctx, "-r", "-t", "filesystem", ownerProperty, d.pool.name)
	tops := map[string]bool{d.config.Dataset: true}
	for name, value := range owners {
		tops[name] = tops[name] || value == owner
	}
	return tops, err
}
