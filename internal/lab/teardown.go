package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"farsnap/internal/base/config"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
	"farsnap/internal/source/driver/directory"
	"farsnap/internal/source/driver/zfs"
)

// Down ends every process and mount of the lab, releases the snapshots that it
// holds, and deletes its data. The logs and configs stay.
func (c *Cluster) Down() error {
	if err := c.Stop(All); err != nil {
		return err
	}
	if err := c.releaseHolds(); err != nil {
		return fmt.Errorf("release the lab's snapshots: %w", err)
	}
	return errors.Join(os.RemoveAll(filepath.Join(c.Dir, "data")), c.removeCgroups())
}

// checkUnheld keeps a trial away from the holds of a real source, which may only be stopped.
func (o *Options) checkUnheld(ctx context.Context) (err error) {
	var held bool
	if o.Btrfs != nil {
		held, err = btrfs.HasHolds(*o.Btrfs)
	} else if o.ZFS != nil {
		held, err = zfs.HasHolds(ctx, *o.ZFS)
	}
	if held {
		return errors.New("another farsnap source holds snapshots there, and a lab would release them; " +
			"try the lab on a writable snapshot or clone of it, or end the lab that made them with `farsnap lab down`")
	}
	return err
}

func (c *Cluster) releaseAll(d driver.Driver, err error) error {
	if err != nil {
		return err
	}
	defer d.Close()
	if shared, err := source.SharesHolds(c.Data(Source), d.(driver.Witness)); err != nil {
		return err
	} else if shared {
		slog.Warn("another source has used the lab's snapshots since, so they stay for it to release")
		return nil
	}
	held, err := d.Held(context.Background())
	for _, snapshot := range held {
		err = errors.Join(err, d.Release(context.Background(), snapshot.UUID))
	}
	if failed := d.Shelter(context.Background(), false, source.EmptyShelter); !errors.Is(failed, driver.ErrNoShelter) {
		err = errors.Join(err, failed)
	}
	return err
}

func (c *Cluster) removeShelter() error {
	cfg, err := config.Load(c.Config(Source))
	if err != nil || cfg.Source == nil || cfg.Source.Directory == nil {
		return nil // The source can't have run with it.
	}
	deployment, err := driver.DeploymentOf(cfg.TLS)
	if err != nil {
		return nil // likewise
	}
	return directory.RemoveShelter(cfg.Source.Directory.Follow, deployment)
}

func (c *Cluster) releaseHolds() error {
	if c.Options.Directory != nil {
		return c.removeShelter()
	}
	// The catalog is made after the driver has opened.
	if _, err := os.Stat(filepath.Join(c.Data(Source), "catalog")); err != nil || c.Options.Btrfs == nil && c.Options.ZFS == nil {
		return nil
	}
	if c.Options.ZFS != nil {
		cfg, err := config.Load(c.Config(Source))
		if err != nil {
			return err
		}
		home, err := zfs.HomeOf(cfg.TLS, filepath.Join(c.Data(Source), "driver"))
		if err != nil {
			return err
		}
		return c.releaseAll(zfs.Open(*c.Options.ZFS, home))
	}
	err := c.releaseAll(btrfs.Resume(*c.Options.Btrfs, filepath.Join(c.Data(Source), "driver"), ""))
	if err != nil || c.Options.Btrfs.Snapshots != "" {
		return err
	}
	// The driver chose the place, and made a subvolume there.
	dir, err := btrfs.DefaultSnapshots(c.Options.Btrfs.Subvolume)
	if err == nil {
		err = os.Remove(dir)
	}
	if errors.Is(err, syscall.ENOTEMPTY) { // Somebody else uses it too.
		return nil
	}
	return err
}
