package workload

import (
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/reader/view"
)

const (
	epochs, epochThreads = 3, 8
	// A data set that has been cut down has no file above one part in largestPart of it.
	largestPart  = 50
	barrierPause = 5 * time.Millisecond
)

// Epoch is one pass of some workers over their jobs' data.
type Epoch struct {
	Seconds   Seconds `json:"seconds"` // of the slowest
	ReadBytes int64   `json:"read_bytes"`
	DiskBytes int64   `json:"disk_bytes"`
	PoolBytes int64   `json:"pool_bytes"`
	SiteBytes int64   `json:"site_bytes"`
}

func addEpochs(sums, more []Epoch) []Epoch {
	for i, e := range more {
		if i == len(sums) {
			sums = append(sums, Epoch{})
		}
		s := sums[i]
		sums[i] = Epoch{max(s.Seconds, e.Seconds), s.ReadBytes + e.ReadBytes, s.DiskBytes + e.DiskBytes, s.PoolBytes + e.PoolBytes, s.SiteBytes + e.SiteBytes}
	}
	return sums
}

func (e Epoch) print(w io.Writer, label string) {
	Row(w, label, "%v for %s; from own disks %s, from the pool %s, from the site %s (%.1f%%)", e.Seconds, Bytes(e.ReadBytes),
		Bytes(e.DiskBytes), Bytes(e.PoolBytes), Bytes(e.SiteBytes), 100*float64(e.SiteBytes)/float64(max(e.ReadBytes, 1)))
}

// dataSet returns the first files of each of a slice's shares, up to the plan's size in all.
func (p Plan) dataSet(tree synthetic.Tree, slice synthetic.Slice) (files []file, _ error) {
	for _, share := range slice.Shares {
		top, err := tree.Lookup(share)
		if err != nil {
			return nil, err
		}
		left := p.EpochSize / jobWorkers
		for name, e := range tree.Walk(&top) {
			if left <= 0 {
				break
			} else if e.IsRegular() && e.Size <= p.EpochSize/largestPart {
				files, left = append(files, file{name, *e}), left-e.Size
			}
		}
	}
	return files, nil
}

// train reads a job's data several times, and deals the files to its workers anew each time.
func (w *worker) train(ctx context.Context, check *checker) error {
	plan, job := w.group.plan, w.number/jobWorkers
	files, err := plan.dataSet(check.tree, w.group.slices[job])
	deal, ranks := plan.random(1<<62+uint64(job)), min(jobWorkers, plan.Workers-job*jobWorkers)
	for done := 0; err == nil && done < epochs; done++ {
		deal.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		rank := w.number % jobWorkers
		w.awaitJob(ctx, done)
		err = w.readEpoch(ctx, check.view, files[rank*len(files)/ranks:(rank+1)*len(files)/ranks])
	}
	return err
}

// awaitJob returns once the job's other workers in this process are ready and have done so many epochs, or never will.
func (w *worker) awaitJob(ctx context.Context, done int) {
	behind := func(other *worker) (is bool) {
		if other.number/jobWorkers == w.number/jobWorkers {
			other.update(func(r *WorkerResult) {
				is = r.Failure+r.Wrong == "" && (len(r.Seconds) <= ready || len(r.Epochs) < done)
			})
		}
		return is
	}
	for slices.ContainsFunc(w.group.workers, behind) && ctx.Err() == nil {
		monitor.Sleep(ctx, barrierPause)
	}
}

func (w *worker) readEpoch(ctx context.Context, v *View, files []file) error {
	before, err := v.stats(ctx)
	if err != nil {
		return err
	}
	began, read := time.Now(), w.read.Load()
	if err := w.readFiles(ctx, v, files, epochThreads); err != nil {
		return err
	}
	e := Epoch{Seconds: Seconds(time.Since(began).Seconds()), ReadBytes: w.read.Load() - read}
	if err := w.inOrder(ctx, v, 1, len(files), func(_ context.Context, check *checker, i int) error { return check.dropPages(files[i].path) }); err != nil {
		return err
	}
	after, err := v.stats(ctx)
	if err == nil {
		e.DiskBytes, e.PoolBytes, e.SiteBytes = after.DiskBytes-before.DiskBytes, after.PoolBytes-before.PoolBytes, after.SiteBytes-before.SiteBytes
		w.update(func(r *WorkerResult) { r.Epochs = append(r.Epochs, e) })
	}
	return err
}

func (v *View) stats(ctx context.Context) (view.Stats, error) {
	if v.Stats == nil {
		return view.Stats{}, nil
	}
	return v.Stats(ctx)
}

// dropPages takes a mount's file out of the page cache, which a real slice would overflow.
func (c *checker) dropPages(path string) error {
	if _, isMount := c.view.FS.(Dir); !isMount {
		return nil
	}
	f, err := c.open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return unix.Fadvise(f.(*plainFile).fd, 0, 0, unix.FADV_DONTNEED)
}
