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
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source"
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
	r.Lab = r.cluster.Options
	if r.Lab.Synthetic == nil {
		return fmt.Errorf("the lab in %s has no synthetic source, so nothing could be checked; start one with --source synthetic:FILES", r.Cluster)
	} else if r.Mounts > r.Lab.Workers {
		return fmt.Errorf("%d mounts need an agent each, and the lab has %d; start one with more --workers", r.Mounts, r.Lab.Workers)
	}
	r.Plan.Files, r.Plan.Seed = r.Lab.Synthetic.Files, r.Lab.Synthetic.Seed
	return nil
}

// setUp leaves a lab whose destination has the source's newest snapshot, and whose
// next snapshot will be the diff.
func (r *run) setUp(ctx context.Context) (err error) {
	if r.Cluster == "" {
		if err := r.createLab(ctx); err != nil {
			return err
		}
	}
	cfg, err := config.Load(r.cluster.SourceConfig())
	if err != nil {
		return err
	}
	if r.source, err = source.Dial(cfg); err != nil {
		return err
	}
	r.later(r.source.Close)
	newest, err := r.awaitScan(ctx)
	if err != nil {
		return err
	}
	if r.Cluster == "" {
		err = r.seed(ctx, newest)
	} else {
		err = r.cluster.AwaitSnapshot(ctx, newest.Number)
	}
	if err != nil {
		return err
	}
	if r.site, err = connect(r.cluster.WorkerConfig(0)); err != nil {
		return err
	}
	r.later(func() error { r.site.Close(); return nil })
	if r.Plan.Diff == 0 {
		return nil
	}
	r.Plan.DiffSnapshot = newest.Number + 1
	if r.Cluster != "" {
		r.Plan.Diff = 0 // The lab's own, of a size that its source will report.
	} else if r.Btrfs != "" {
		r.say("Changing %d files on btrfs.", r.Plan.Diff)
		return r.model.At(synthetic.Clock(0).After(r.Plan.Diff)).Update(r.Lab.Btrfs.Subvolume, r.model.At(0))
	}
	return nil
}

// createLab starts all of a new lab but its catalog and store nodes.
func (r *run) createLab(ctx context.Context) (err error) {
	r.Lab.Workers, r.Lab.AgentCache, r.Lab.Interval = r.Mounts, r.CacheSize, never
	if r.Btrfs == "" {
		r.Lab.Synthetic = &config.Synthetic{Files: r.Plan.Files, Seed: r.Plan.Seed, Changes: []int64{r.Plan.Diff}}
	} else if err := r.writeSubvolume(ctx); err != nil {
		return err
	}
	if r.cluster, err = lab.Create(filepath.Join(r.scratch, "lab"), r.Lab); err != nil {
		return err
	}
	r.Lab = r.cluster.Options
	r.later(r.cluster.Down)
	names, err := r.cluster.Names(lab.All)
	for _, name := range names {
		if kind := kindOf(name); err == nil && kind != "catalog" && kind != "store" {
			err = r.cluster.Start(ctx, name)
		}
	}
	return err
}

func (r *run) writeSubvolume(ctx context.Context) error {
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
	r.say("Writing the tree to btrfs.")
	return r.model.At(0).Write(ctx, r.Lab.Btrfs.Subvolume)
}

// awaitScan returns the source's newest snapshot once it has one.
func (r *run) awaitScan(ctx context.Context) (*pb.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for {
		report, err := r.source.Report(ctx)
		if err != nil {
			return nil, err
		}
		if report.Newest.GetNumber() > 0 && (r.Cluster != "" || report.LastScan != nil) {
			if scan := report.LastScan; scan != nil {
				r.report.ScanSeconds = new(workload.Seconds(scan.TakeSeconds + scan.FoldSeconds))
				r.say("The source scanned %d files in %v.", scan.Files, r.report.ScanSeconds)
			}
			return report.Newest, nil
		}
		if !monitor.Sleep(ctx, pollInterval) {
			return nil, errors.New("the source didn't finish its first scan in time; see its log, or raise --timeout")
		}
	}
}

// seed times an empty destination from the start of its processes to its first
// applied snapshot.
func (r *run) seed(ctx context.Context, first *pb.Snapshot) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, errors.New("the first snapshot wasn't applied in time; see the logs, or raise --timeout"))
	defer cancel()
	start := time.Now()
	if err := r.cluster.Start(ctx, lab.Destination); err != nil {
		return err
	}
	if err := r.cluster.AwaitSnapshot(ctx, first.Number); err != nil {
		return err
	}
	r.report.SeedSeconds = since(start)
	link, err := r.cluster.Link(ctx, lab.LinkStats)
	r.report.TreeBytesPerEntry = float64(link.BytesToDestination) / float64(first.Entries)
	r.say("The empty destination was browsable after %v.", r.report.SeedSeconds)
	return err
}
