package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
	"farsnap/internal/source/driver/command"
	"farsnap/internal/source/driver/directory"
	"farsnap/internal/source/driver/zfs"
	"farsnap/internal/worker/agent"
)

// attemptTime bounds one look at whether a process serves.
const attemptTime = time.Second

// Start starts those of who that aren't running, and returns when all serve.
func (c *Cluster) Start(ctx context.Context, who string) error {
	names, err := c.Names(who)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, name := range names {
		if c.PID(name) == 0 {
			if err := c.spawn(name); err != nil {
				return err
			}
		}
		group.Go(func() error {
			ping, err := c.pinger(name)
			if err != nil {
				return err
			}
			return c.poll(ctx, []string{name}, ping)
		})
	}
	return group.Wait()
}

// poll repeats try until it succeeds, or one of the named processes stops.
func (c *Cluster) poll(ctx context.Context, names []string, try func(context.Context) error) error {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, attemptTime)
		err := try(attempt)
		cancel()
		if err == nil {
			return nil
		}
		for _, name := range names {
			if err := c.exited(name); err != nil {
				return err
			}
		}
		monitor.Sleep(ctx, pollInterval)
	}
	return context.Cause(ctx)
}

// pinger returns a call that succeeds if the process serves.
func (c *Cluster) pinger(name string) (func(context.Context) error, error) {
	if name == Link {
		return func(ctx context.Context) error {
			_, err := c.Link(ctx, LinkStats)
			return err
		}, nil
	}
	if c.Options.Foreign {
		return c.dialer(name)
	}
	cfg, err := config.Load(c.Config(name))
	if err != nil {
		return nil, err
	} else if cfg.Agent != nil {
		return func(ctx context.Context) error { return agent.Ping(ctx, cfg) }, nil
	}
	address := c.address(sourcePort)
	if cfg.Node != nil {
		address = cfg.Node.Listen
	} else if KindOf(name) == Reader {
		address = cfg.Source.Listen
	}
	id, err := wire.LoadIdentity(cfg.TLS)
	return func(ctx context.Context) error {
		conn, err := id.Dial(address, roleOf(name))
		if err != nil {
			return err
		}
		defer conn.Close()
		return wire.Ping(ctx, conn)
	}, err
}

// dialer returns a call that succeeds if the process listens. It ignores the config's
// other keys, which may be of another release.
func (c *Cluster) dialer(name string) (func(context.Context) error, error) {
	var cfg struct {
		Source, Node, Agent struct{ Listen, Socket string }
	}
	text, err := os.ReadFile(c.Config(name))
	if err == nil {
		err = toml.Unmarshal(text, &cfg)
	}
	network, address := "tcp", cmp.Or(cfg.Source.Listen, cfg.Node.Listen)
	if address == "" {
		network, address = "unix", cfg.Agent.Socket
	}
	return func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return err
		}
		return conn.Close()
	}, err
}

// Connect returns the site of a config file.
func Connect(path string) (*site.Site, error) {
	cfg, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	return site.FromConfig(cfg)
}

// AwaitSnapshot returns once that snapshot or a later one is applied, and every
// store has joined the site. It fails if a process of the lab has stopped.
func (c *Cluster) AwaitSnapshot(ctx context.Context, number uint64) error {
	s, err := Connect(c.WorkerConfig(0))
	if err != nil {
		return err
	}
	defer s.Close()
	names, _ := c.Names(All)
	return c.poll(ctx, names, func(ctx context.Context) error {
		if _, err := s.Control().Head(ctx, &pb.HeadRequest{AtLeast: number}); err != nil {
			return err
		} else if len(s.Latest().GetStores()) < c.Options.Stores {
			return errors.New("a store hasn't joined yet")
		} else if len(s.Latest().GetMirrors()) < c.Options.Mirrors {
			return errors.New("a mirror hasn't joined yet")
		}
		return nil
	})
}

// Wipe kills who and empties their disks. A worker loses its mounts too. A
// synthetic source keeps its driver's directory, which stands for the file system.
func (c *Cluster) Wipe(who string) error {
	if err := c.Stop(who); err != nil {
		return err
	}
	names, err := c.Names(who)
	for _, name := range names {
		entries, _ := os.ReadDir(c.Data(name))
		for _, entry := range entries {
			if name != Source || entry.Name() != "driver" || c.Options.Synthetic == nil {
				err = errors.Join(err, os.RemoveAll(filepath.Join(c.Data(name), entry.Name())))
			}
		}
	}
	return err
}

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

// releaseByCommand finds only the lab's own snapshots, since their names have its deployment.
func (c *Cluster) releaseByCommand() error {
	cfg, err := config.Load(c.Config(Source))
	if err != nil {
		return err
	}
	deployment, err := driver.DeploymentOf(cfg.TLS)
	if err != nil {
		return err
	}
	d, err := command.Open(*c.Options.Command, filepath.Join(c.Data(Source), "driver"), deployment, "")
	if err != nil {
		return err
	}
	return d.ReleaseAll(context.Background())
}

func (c *Cluster) releaseHolds() error {
	if c.Options.Directory != nil {
		return c.removeShelter()
	} else if c.Options.Command != nil {
		return c.releaseByCommand()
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

// Stop kills who. A worker loses its mounts too.
func (c *Cluster) Stop(who string) error {
	names, err := c.Names(who)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, name := range slices.Backward(names) {
		group.Go(func() error {
			err := c.Kill(name)
			if KindOf(name) == "worker" {
				err = cmp.Or(err, c.stopAgent(name))
			}
			return err
		})
	}
	return group.Wait()
}

func (c *Cluster) stopAgent(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), deathWait)
	defer cancel()
	cfg, err := config.Load(c.Config(name))
	if c.Options.Foreign {
		err = c.Program().Run(ctx, c.Config(name), nil, "agent", "--stop")
	} else if err == nil {
		err = agent.Stop(ctx, cfg)
	}
	if err != nil {
		return fmt.Errorf("end the mounts of %s: %w", name, err)
	}
	return nil
}
