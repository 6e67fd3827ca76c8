package burst

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
)

const (
	// writtenSize is the longest file of a tree on a real disk, which then takes about
	// 200 KB a file.
	writtenSize = 5 << 20
	// never keeps a lab's source from taking snapshots of its own accord.
	never = config.Duration(1000 * time.Hour)
)

// CanMount says why an agent couldn't mount on this machine, if so.
func CanMount() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	fd, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return fmt.Errorf("make a FUSE mount: %w", err)
	}
	return unix.Close(fd)
}

// adopt takes the plan's namespace from the lab that was given.
func (r *run) adopt() (err error) {
	if r.cluster, err = lab.Open(r.Cluster); err != nil {
		return err
	}
	r.cluster.Options.Program, r.cluster.Options.Foreign = r.Lab.Program, r.Lab.Foreign
	r.Lab = r.cluster.Options
	if r.Lab.Synthetic == nil {
		return fmt.Errorf("the lab in %s has no synthetic source, so nothing could be checked; start one with --source synthetic:FILES", r.Cluster)
	} else if r.Mounts > r.Lab.Workers {
		return fmt.Errorf("%d mounts need an agent each, and the lab has %d; start one with more --workers", r.Mounts, r.Lab.Workers)
	}
	r.Plan.Files, r.Plan.Seed, r.Plan.Appends = r.Lab.Synthetic.Files, r.Lab.Synthetic.Seed, r.Lab.Synthetic.Appends
	return nil
}

// setUp leaves a lab whose destination has the source's newest snapshot.
func (r *run) setUp(ctx context.Context) error {
	if r.Cluster == "" {
		if err := r.createLab(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, errors.New("the first snapshot wasn't applied in time; see the logs, or raise --timeout"))
	defer cancel()
	start := time.Now()
	if r.Cluster == "" {
		if err := r.cluster.Start(ctx, lab.Sources); err != nil {
			return err
		}
	}
	scanned, err := r.cluster.AwaitStatus(ctx, r.cluster.SourceConfig(), func(s *lab.Status) bool { return s.Source.Newest.Number > 0 })
	if err != nil {
		return err
	}
	r.head = scanned.Source.Newest.Number
	if r.Cluster != "" {
		return r.awaitSite(ctx)
	}
	r.report.ScanSeconds = since(start)
	r.say("The source scanned %d entries in %v.", scanned.Source.Newest.Entries, r.report.ScanSeconds)
	return r.seed(ctx, scanned.Source.Newest.Entries)
}

// awaitSite returns once the head is applied and every node serves.
func (r *run) awaitSite(ctx context.Context) error {
	status, err := r.cluster.AwaitStatus(ctx, r.nodeConfig(), func(s *lab.Status) bool {
		return s.Head.Number >= r.head && s.Serves(r.Lab.Catalogs+r.Lab.Mirrors, r.Lab.Stores)
	})
	r.leader = status.Leader()
	return err
}

func (r *run) nodeConfig() string { return r.cluster.Config("catalog-0") }

// prepare readies the lab for a round, and fills in that round's diff.
func (r *run) prepare(ctx context.Context, plan *workload.Plan) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, errors.New("the site didn't start in time; see the logs, or raise --timeout"))
	defer cancel()
	if r.Cluster == "" {
		if err := r.freshen(ctx, plan.Variant == workload.Again); err != nil {
			return err
		}
	}
	if plan.Diff == 0 {
		return nil
	}
	plan.DiffSnapshot = r.head + 1
	if r.Cluster != "" {
		plan.Diff = 0 // The lab's own, of a size that its source will report.
	} else if r.written() {
		r.say("Changing %d files in %s.", plan.Diff, r.live)
		return r.model.At(synthetic.Clock(0).After(plan.Diff)).Update(r.live, r.model.At(0))
	}
	return nil
}

// freshen gives the lab new agents, and may restart the source and the nodes.
func (r *run) freshen(ctx context.Context, restart bool) error {
	if restart {
		r.say("Restarting both sites.")
		err := errors.Join(r.cluster.Terminate(lab.Destination), r.cluster.Terminate(lab.Sources))
		if err = errors.Join(err, r.cluster.Start(ctx, lab.Sources), r.cluster.Start(ctx, lab.Destination)); err != nil {
			return err
		}
		if r.head, err = AwaitSource(ctx, r.cluster, r.head); err != nil {
			return err
		}
		if err := AwaitPins(ctx, r.cluster, r.nodeConfig()); err != nil {
			return err
		}
	}
	if err := r.cluster.Wipe(lab.Workers); err != nil {
		return err
	}
	if err := r.cluster.Start(ctx, lab.Workers); err != nil {
		return err
	}
	return r.awaitSite(ctx)
}

// createLab makes a new lab, and starts its link.
func (r *run) createLab(ctx context.Context) (err error) {
	r.Lab.Workers, r.Lab.AgentCache, r.Lab.Interval = r.Mounts, r.CacheSize, never
	r.Lab.Cuttable = r.Fault.NeedsCgroup()
	if !r.written() {
		r.Lab.Synthetic = &config.Synthetic{Files: r.Plan.Files, Seed: r.Plan.Seed, Changes: Changes(r.Plan), Guarded: r.Guarded, Similar: r.Plan.Variant == workload.Similar}
	} else if err := r.writeTree(ctx); err != nil {
		return err
	}
	if r.cluster, err = lab.Create(filepath.Join(r.scratch, "lab"), r.Lab); err != nil {
		return err
	}
	r.Lab = r.cluster.Options
	r.later(r.cluster.Down)
	return r.cluster.Start(ctx, lab.Link)
}

func (r *run) makeSubvolume(ctx context.Context) error {
	dir, err := filepath.Abs(r.Btrfs)
	if err == nil {
		dir, err = os.MkdirTemp(dir, "farsnap-burst-")
	}
	if err != nil {
		return err
	}
	r.later(func() error { return os.RemoveAll(dir) }) // An empty subvolume goes like a directory.
	r.Lab.Btrfs = &config.Btrfs{Subvolume: filepath.Join(dir, "tree"), Snapshots: filepath.Join(dir, "snapshots")}
	if out, err := exec.CommandContext(ctx, "btrfs", "subvolume", "create", r.Lab.Btrfs.Subvolume).CombinedOutput(); err != nil {
		return fmt.Errorf("make a subvolume in %s: %w %s; --btrfs needs btrfs-progs and a directory on btrfs", r.Btrfs, err, bytes.TrimSpace(out))
	}
	r.live = r.Lab.Btrfs.Subvolume
	if r.SnapshotsBy == "" {
		return nil
	}
	folder := r.Lab.Btrfs.Snapshots
	program, err := filepath.Abs(r.SnapshotsBy)
	r.Lab.Btrfs, r.Lab.Command = nil, &config.Command{Tree: r.live, Program: []string{program, r.live, folder}}
	return errors.Join(err, os.Mkdir(folder, 0o700))
}

func (r *run) makeDataset(context.Context) error {
	r.Lab.ZFS, r.live = &config.ZFS{Dataset: r.ZFS + "/" + filepath.Base(r.scratch)}, filepath.Join(r.scratch, "tree")
	live, err := filepath.Abs(r.live)
	if err == nil {
		err = loopdisk.Run("zfs", "create", "-o", "mountpoint="+live, r.Lab.ZFS.Dataset)
	}
	if err == nil {
		dataset := r.Lab.ZFS.Dataset
		r.later(func() error { return loopdisk.Run("zfs", "destroy", "-r", dataset) })
	}
	return err
}

func (r *run) writeTree(ctx context.Context) error {
	prepare := r.makeSubvolume
	if r.ZFS != "" {
		prepare = r.makeDataset
	}
	if err := prepare(ctx); err != nil {
		return err
	}
	r.say("Writing the tree to %s.", r.live)
	if r.Plan.Variant == workload.Real {
		if out, err := exec.CommandContext(ctx, "cp", "-a", "--", r.Plan.Env+"/.", r.live).CombinedOutput(); err != nil {
			return fmt.Errorf("copy the environment: %w %s", err, bytes.TrimSpace(out))
		}
		return nil
	}
	return r.model.At(0).Write(ctx, r.live)
}

// seed times an empty destination from the start of its processes to its first
// applied snapshot.
func (r *run) seed(ctx context.Context, entries int64) error {
	start := time.Now()
	if err := r.cluster.Start(ctx, lab.Destination); err != nil {
		return err
	}
	if _, err := r.cluster.AwaitStatus(ctx, r.nodeConfig(), func(s *lab.Status) bool { return s.Serves(0, r.Lab.Stores) }); err != nil {
		return err
	}
	r.report.SeedSeconds = since(start)
	link, err := r.cluster.Link(ctx, lab.LinkStats)
	r.report.TreeBytesPerEntry = float64(link.BytesToDestination) / float64(entries)
	r.say("The empty destination was browsable after %v.", r.report.SeedSeconds)
	return err
}
