package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/lab/synthetic"
)

// Variant is a kind of burst. The variants keep a design from fitting the plain one alone.
type Variant string

// The variants.
const (
	Plain      Variant = ""
	Mixed      Variant = "mixed"      // several programs, and loaders beside the streams
	Similar    Variant = "similar"    // Mixed, but each program has its own copy of the environment
	Again      Variant = "again"      // a second burst, after other reads and a restart
	Real       Variant = "real"       // imports from a real Python environment
	Checkpoint Variant = "checkpoint" // all workers map one large file
	Faults     Variant = "faults"     // nodes and workers fail at the peak
	Rack       Variant = "rack"       // one rack of five is lost at the peak
	Shard      Variant = "shard"      // each worker reads its shuffled part of one data set
	Epochs     Variant = "epochs"     // once ready, each job reads its slice three times
	Crowd      Variant = "crowd"      // little work for each worker, and the same at any number

	otherReads Variant = "other-reads" // between the bursts of Again
	firstEpoch Variant = "first-epoch" // before Shard: the workers read the whole data set
)

const (
	mixedPrograms = synthetic.Programs
	mixedThreads  = 8
	// shardFiles is the most small files that a loader of the Mixed variant reads:
	// four minutes' worth, if each takes a round trip of 60 ms.
	shardFiles = 4096
	// shards is how many parts the Shard variant's data set has.
	shards = 32
	// The other reads are of files up to otherSize, so that a million fit the stores.
	otherSize    = 16 << 10
	otherThreads = 64
)

// Imports is the Real variant's usual script.
const Imports = `import numpy, scipy.stats, pandas, sklearn.ensemble, matplotlib.pyplot
print(pandas.Series(scipy.stats.norm.cdf(numpy.arange(9))).sum(), sklearn.__version__)`

// Set implements pflag.Value.
func (v *Variant) Set(name string) error {
	if name == "plain" {
		name = ""
	}
	if !slices.Contains([]Variant{Plain, Mixed, Similar, Again, Real, Checkpoint, Faults, Rack, Shard, Crowd, Epochs}, Variant(name)) {
		return errors.New("choose plain, mixed, similar, again, real, checkpoint, faults, rack, crowd, shard or epochs")
	}
	*v = Variant(name)
	return nil
}

func (v Variant) String() string { return string(v) }

// Type implements pflag.Value.
func (*Variant) Type() string { return "name" }

// HasSteps reports whether the workers take the plain burst's steps, beside a diff.
// Otherwise they join a pin, do one thing, and are ready when it is done.
func (v Variant) HasSteps() bool {
	return slices.Contains([]Variant{Plain, Mixed, Similar, Again, Faults, Rack, Crowd, Epochs}, v)
}

func (v Variant) hasPrograms() bool { return v == Mixed || v == Similar }

// HasFaults reports whether nodes and workers fail at the peak.
func (v Variant) HasFaults() bool { return v == Faults || v == Rack }

// Racks returns how many racks the site names.
func (v Variant) Racks() int {
	if v == Rack {
		return 5
	}
	return 0
}

// Rounds returns the bursts that make up a plan, each for fresh workers. The last one
// counts, and the site restarts before one of the Again variant.
func (p Plan) Rounds() []Plan {
	if !p.Variant.HasSteps() {
		p.Diff = 0
	}
	first, other := p, p
	other.Variant, other.Diff, other.Spread, other.Threads = otherReads, 0, 0, otherThreads
	if p.Variant == Shard {
		other.Variant = firstEpoch
		other.Draw++ // Another split.
		return []Plan{other, p}
	} else if p.Variant != Again {
		return []Plan{p}
	}
	first.Variant = Plain
	p.Draw++ // Other jobs, of the same program.
	if p.OtherReads == 0 {
		return []Plan{first, p}
	}
	return []Plan{first, other, p}
}

// MayLookAhead is false for the rounds that only prepare the site.
func (p Plan) MayLookAhead() bool { return p.Variant != otherReads && p.Variant != firstEpoch }

// instead runs work in place of the steps after joining. It counts as the last.
func (w *worker) instead(work func() error) error {
	w.mark()
	w.mark()
	err := work()
	if err == nil {
		w.mark()
	}
	return err
}

// load makes the worker ready, and then reads small files as a data loader does.
func (w *worker) load(ctx context.Context, check *checker, large file, shard []file) error {
	start, done := context.WithCancel(ctx)
	defer done()
	isReady := false
	err := check.file(start, large.path, &large.want, func(offset int64) {
		if isReady = offset >= readyBytes; isReady {
			done()
		}
	})
	if !isReady || err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	w.mark()
	return w.readFiles(ctx, check.view, shard, 1)
}

func (w *worker) readFiles(ctx context.Context, view *View, files []file, threads int) error {
	return w.inOrder(ctx, view, threads, len(files), func(ctx context.Context, check *checker, i int) error {
		return check.file(ctx, files[i].path, &files[i].want, nil)
	})
}

// readShard reads small files in random order. Like a loader with an index, it lists
// nothing.
func (w *worker) readShard(ctx context.Context, check *checker) error {
	plan, all := w.group.plan, w.group.model.Slices()
	chosen := sample{limit: math.MaxInt, random: plan.random(^uint64(w.number))}
	var shares []string
	var mine func(*synthetic.Entry) bool
	if plan.Variant != otherReads {
		// The data set is the largest slice. Equal draws split it among the ranks.
		largest := slices.MaxFunc(all, func(a, b synthetic.Slice) int { return int(a.Files - b.Files) })
		shares = largest.Shares[:]
		split, ranks := plan.random(0), shards
		if plan.Variant == firstEpoch {
			ranks = plan.Workers
		}
		mine = func(e *synthetic.Entry) bool { return e.Size <= readyBytes && split.IntN(ranks) == w.number%ranks }
	} else {
		for i := w.number; i < len(all)*jobWorkers; i += plan.Workers {
			shares = append(shares, all[i/jobWorkers].Shares[i%jobWorkers])
		}
		readers := int64(min(plan.Workers, len(all)*jobWorkers))
		chosen.limit = int((plan.OtherReads + readers - 1) / readers)
		mine = func(e *synthetic.Entry) bool { return e.Size <= otherSize }
	}
	for _, share := range shares {
		top, err := check.tree.Lookup(share)
		if err != nil {
			return err
		}
		for name, e := range check.tree.Walk(&top) {
			if e.IsRegular() && mine(e) {
				chosen.offer(path.Dir(name), e)
			}
		}
	}
	return w.readFiles(ctx, check.view, chosen.shuffled(), plan.Threads)
}

// checkpoint returns the incompressible file in the flat directories that is nearest
// to the plan's size.
func (p Plan) checkpoint(tree synthetic.Tree) (best file) {
	top, _ := tree.Lookup(synthetic.Scratch) // Every tree has it.
	off := func(e *synthetic.Entry) int64 { return max(e.Size-p.CheckpointSize, p.CheckpointSize-e.Size) }
	for name, e := range tree.Walk(&top) {
		if e.IsRegular() && e.IsRandom() && e.Size > 0 && (best.path == "" || off(e) < off(&best.want)) {
			best = file{name, *e}
		}
	}
	return best
}

// mapped reads a file through a mapping, or plainly where the view isn't a mount.
func (c *checker) mapped(ctx context.Context, want file) error {
	if _, isMount := c.view.FS.(Dir); !isMount {
		return c.file(ctx, want.path, &want.want, nil)
	}
	f, err := c.open(want.path)
	if err != nil {
		return err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil {
		return err
	} else if info.Size() != want.want.Size {
		return wrong(want.path, "has %d bytes, not %d", info.Size(), want.want.Size)
	}
	data, err := unix.Mmap(f.(*plainFile).fd, 0, int(want.want.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", want.path, err)
	}
	defer func() { _ = unix.Munmap(data) }() // It fails only for other arguments.
	var offset int64
	for piece := range slices.Chunk(data, largeBuffer) {
		// This takes the same page faults as touching the pages would. But it takes them
		// in a system call, so that a wait doesn't stop the process's other workers.
		_, err := retry(func() (int, error) { return 0, unix.Madvise(piece, unix.MADV_POPULATE_READ) })
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("read the mapping of %s: %w", want.path, err)
		} else if !want.want.Has(piece, offset) {
			return wrong(want.path, "has wrong bytes between offsets %d and %d", offset, offset+int64(len(piece)))
		}
		offset += int64(len(piece))
		c.read.Add(int64(len(piece)))
	}
	return nil
}

// python runs the plan's script with the environment at home.
func (p Plan) python(ctx context.Context, home string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, home+"/bin/python3", "-sBc", p.Script)
	cmd.Env = append(os.Environ(), "PYTHONHOME="+home, "PYTHONPATH=", "MPLBACKEND=agg")
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", cmd.Path, err, bytes.TrimSpace(exit.Stderr))
	}
	return out, err
}

// runLocally returns what the script prints on the local disk, and how long it takes
// there with the page cache warm.
func (p Plan) runLocally() (printed []byte, took time.Duration, err error) {
	for range 2 {
		start := time.Now()
		if printed, err = p.python(context.Background(), p.Env); err != nil {
			break
		}
		took = time.Since(start)
	}
	return printed, took, err
}

func (w *worker) runScript(ctx context.Context, view *View) error {
	home, isMount := view.FS.(Dir)
	if !isMount {
		return errors.New("only a mount can run Python")
	}
	printed, err := w.group.plan.python(ctx, string(home))
	if err == nil && !bytes.Equal(printed, w.group.printed) {
		return wrong("bin/python3", "printed %.200q, and on the local disk %.200q", printed, w.group.printed)
	}
	return err
}
