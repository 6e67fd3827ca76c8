package agent

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"farsnap/internal/model/list"
	"farsnap/internal/reader/view"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/loader"
	"farsnap/internal/worker/mounts"
)

const (
	// maxLoaders bounds those of an agent. Each takes about 20 MB.
	maxLoaders = 64
	// loaderRetry follows a loader that couldn't start.
	loaderRetry = time.Minute
)

var startedLoaders = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_loaders_started_total", Help: "Processes that the agent has sent ahead of jobs.",
})

// loaders is what those of all views share.
type loaders struct{ seats *semaphore.Weighted }

// newLoaders takes agent.runners, and returns nil if there are to be none.
func newLoaders(when string) *loaders {
	if when == "never" {
		return nil
	}
	go loader.ZeroesLastPages() // The first job then needn't wait for the probe.
	return &loaders{semaphore.NewWeighted(maxLoaders)}
}

// guide gives a view loaders. Each works as the user who is reading, which on a `mount` needn't be the mounter.
func (ls *loaders) guide(m *mounted, device *os.File) {
	if ls == nil || m.recorder != nil {
		return
	}
	var failed time.Time
	m.view.Guide(func(listens bool) view.Loader {
		thread, user, known := m.fs.Reader()
		if !known || time.Since(failed) < loaderRetry || !ls.seats.TryAcquire(1) {
			return nil
		}
		spec := loader.Spec{Master: m.master, User: user, Listens: listens}
		if m.writer.job != "" {
			spec.Overlay = overlayPath(thread, m.id)
		}
		spec.Top, spec.Generation = m.fs.TopHandle()
		l, err := loader.Start(spec, device)
		if err != nil {
			if failed = time.Now(); m.fs.Live().Err() == nil {
				slog.Warn("no loader can go ahead of a job, so it starts more slowly", "view", m.id, "error", err)
			}
			ls.seats.Release(1)
			return nil
		}
		startedLoaders.Inc()
		m.fs.Admit(l)
		return seatedLoader{l, m.fs, func() { ls.seats.Release(1) }}
	})
}

// overlayPath returns where this process has the layer through which a thread writes over a view, or "".
func overlayPath(thread int, view string) string {
	own, _ := mounts.Read() // It then has no layer to find.
	layers := own.LayersOver(view)
	if len(layers) == 0 {
		return ""
	}
	theirs, _ := mounts.ReadOf(thread) // The thread may have ended.
	for _, id := range theirs.LayersOver(view) {
		for _, layer := range layers {
			if own[layer].Minor == theirs[id].Minor && own[layer].Root == "/" {
				return own[layer].Mountpoint
			}
		}
	}
	return ""
}

// seatedLoader tells its mount what it pushes, and gives up its seat as it ends.
type seatedLoader struct {
	*loader.Loader
	fs    *fusefs.FS
	leave func()
}

func (l seatedLoader) Load(ctx context.Context, errands []list.Errand, fill func(list.Errand, []byte) bool) error {
	nodes := make([]uint64, 0, len(errands))
	for _, e := range errands {
		if e.Part.Len() > 0 {
			nodes = append(nodes, uint64(e.File.Ino))
		}
	}
	unlessCopied := func(e list.Errand, pages []byte) bool { return !l.fs.IsCopied(uint64(e.File.Ino)) && fill(e, pages) }
	return l.fs.Push(nodes, func() error { return l.Loader.Load(ctx, errands, unlessCopied) })
}

func (l seatedLoader) Close() {
	l.Loader.Close()
	l.leave()
}
