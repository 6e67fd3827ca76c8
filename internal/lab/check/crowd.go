package check

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
)

const (
	// The first four workers of each tree take a feed from the stores, and a file needs eight
	// readers at once to get one. Only those after the first have workers for parents.
	crowdAgents, crowdLibraries = 14, 10
	// With agents, fewer of the library's clients fill a crowd.
	crowdLibrariesBesideAgents = 4

	crowdFiles    = 300
	crowdFileSize = 1 << 20  // at most
	popularSize   = 34 << 20 // a little more than the shortest file that gets a feed
	// crowdPace makes a burst last for seconds, so that faults meet it.
	crowdPace = 120 // reads a second
	// The front reads so many files before the others start.
	headStart = 30
	// Crowds run so many programs, so that some find a list that an earlier one left on an older snapshot.
	programs = 3
	// burstPeriod is the time between bursts where no lab starts them.
	burstPeriod = 20 * time.Second
	// In a crowd with latecomers, so many agents finish first. They have every seat near the top of each feed.
	earlyAgents = 12
)

// What a crowd prints, besides the name of each member that has finished.
const (
	crowdFollows = "following"
	crowdParents = "parents have finished"
	// crowdFront is the member that starts first: the first agent, if there are any.
	crowdFront = 0
)

// Crowd describes a burst: many views at once, each on its own pin, that read the same small
// files in one order and then stream one large file. It runs in a process of its own, since
// a mount whose agent is paused can hold up all of a Go program.
type Crowd struct {
	Program   uint64 // chooses the order
	LookAhead bool
	Pin       string // for all members, or else each has its own
	// Late, if not nil, holds back all but the first agents until it ends.
	Late io.Reader
}

// crowdMembers returns the names of a lab's crowd. An agent's is its worker's.
func crowdMembers(c *lab.Cluster) (agents, libraries []string) {
	all, _ := c.Names(lab.Workers)
	agents = all[min(workers, len(all)):]
	count := crowdLibraries
	if len(agents) > 0 {
		count = crowdLibrariesBesideAgents
	}
	for i := range count {
		libraries = append(libraries, fmt.Sprint("library-", i))
	}
	return agents, libraries
}

// Run writes a record of the burst to a new file, and its progress to out.
func (o Crowd) Run(ctx context.Context, c *lab.Cluster, path string, out io.Writer) error {
	agents, libraries := crowdMembers(c)
	if o.Late != nil && len(agents) <= earlyAgents {
		return fmt.Errorf("latecomers need over %d agents; start a lab with more workers", earlyAgents)
	}
	names, configs := slices.Concat(agents, libraries), map[string]*config.Config{}
	for i, name := range names {
		file := c.WorkerConfig(0)
		if i < len(agents) {
			file = c.Config(name)
		}
		var err error
		if configs[name], err = config.Load(file); err != nil {
			return err
		}
	}
	record, err := newRecorder(path)
	if err != nil {
		return err
	}
	var running, planning, early sync.WaitGroup
	led, released := make(chan struct{}), make(chan struct{})
	if o.Late != nil {
		early.Add(earlyAgents)
		go func() {
			early.Wait()
			fmt.Fprintln(out, crowdParents)
			_, _ = io.Copy(io.Discard, o.Late) // An error ends it too.
			close(released)
		}()
	}
	// The library's clients are quicker than mounts, and could all be among the file's first readers, who take no feed.
	// So the last waits until enough others have read it.
	streamed := make(chan struct{}, len(names))
	planning.Add(len(names))
	for i, name := range names {
		running.Go(func() {
			v := &viewEntry{Client: name + "/crowd", Mount: i < len(agents), LookAhead: o.LookAhead, Pin: o.Pin, Crowd: true}
			if v.Late = o.Late != nil && i >= earlyAgents; o.Late != nil && !v.Late {
				defer early.Done()
			}
			s, closeView := openView(ctx, configs[name], record, v)
			defer closeView()
			w := &walker{record: record, pace: rate.NewLimiter(rate.Inf, 0)}
			var p plan
			w.enter(v.ID, s)
			if s != nil {
				p = o.plan(w.files("."))
			}
			planning.Done()
			planning.Wait()
			w.pace = rate.NewLimiter(crowdPace, 1)
			if i == crowdFront {
				p.readSmall(w, headStart)
				fmt.Fprintln(out, crowdFollows)
				close(led)
			}
			<-led
			if v.Late {
				<-released
			}
			p.readSmall(w, crowdFiles)
			for ahead := min(earlyAgents, len(names)-2); i == len(names)-1 && ahead > 0; ahead-- {
				<-streamed
			}
			p.streamPopular(w, v)
			streamed <- struct{}{}
			fmt.Fprintln(out, name)
			record.usedHints(ctx, configs[name], v, s)
		})
	}
	running.Wait()
	return record.close()
}

// joinBursts starts a job whenever the clock reaches a burstPeriod, so that the clients of
// all machines form a crowd without talking.
func (c *reader) joinBursts(ctx, limit context.Context) {
	for {
		start := time.Now().Truncate(burstPeriod).Add(burstPeriod)
		if !monitor.Sleep(ctx, time.Until(start)) {
			return
		}
		burst := uint64(start.UnixNano() / int64(burstPeriod))
		c.joinBurst(limit, Crowd{Program: burst % programs, LookAhead: burst%2 == 0})
	}
}

// joinBurst lists only as much as it needs, since the tree may be large.
func (c *reader) joinBurst(ctx context.Context, o Crowd) {
	v := &viewEntry{Client: c.name, Mount: c.mount, LookAhead: o.LookAhead, Crowd: true}
	s, closeView := openView(ctx, c.cfg, c.record, v)
	defer closeView()
	if s == nil {
		return
	}
	w := c.walkers[0]
	w.enter(v.ID, s)
	files := w.files(smallTree)
	w.eachFile(".", func(f file) bool {
		if f.size >= popularSize {
			files = append(files, f)
		}
		return f.size < popularSize
	})
	p := o.plan(files)
	p.readSmall(w, crowdFiles)
	p.streamPopular(w, v)
	c.record.usedHints(ctx, c.cfg, v, s)
}

// plan is what a member of a crowd reads. It depends only on the tree and the program, so
// members on different snapshots have nearly the same.
type plan struct {
	small   []file
	popular file
}

func (o Crowd) plan(files []file) (p plan) {
	for _, f := range files {
		switch {
		case f.size <= crowdFileSize:
			p.small = append(p.small, f)
		case f.size >= popularSize && (p.popular.size == 0 || f.path < p.popular.path):
			p.popular = f
		}
	}
	slices.SortFunc(p.small, func(a, b file) int {
		return cmp.Compare(xxh3.HashStringSeed(a.path, o.Program), xxh3.HashStringSeed(b.path, o.Program))
	})
	p.small = p.small[:min(len(p.small), crowdFiles)]
	return p
}

// readSmall reads the next n small files, whole.
func (p *plan) readSmall(w *walker, n int) {
	n = min(n, len(p.small))
	for _, f := range p.small[:n] {
		w.stream(f.path, f.size)
	}
	p.small = p.small[n:]
}

func (p *plan) streamPopular(w *walker, v *viewEntry) {
	w.record.used(v, byStream, w.stream(p.popular.path, min(p.popular.size, popularSize)))
	w.flush()
}

// files returns the regular files below dir that aren't empty.
func (w *walker) files(dir string) (found []file) {
	w.eachFile(dir, func(f file) bool { found = append(found, f); return true })
	return found
}

// eachFile reports whether visit wanted more of those.
func (w *walker) eachFile(dir string, visit func(file) (more bool)) bool {
	for _, c := range w.ask(question{Verb: list, Path: dir}).children {
		switch at := path.Join(dir, c.name); {
		case at == hostileTree:
		case c.kind.IsDir():
			if !w.eachFile(at, visit) {
				return false
			}
		case c.kind.IsRegular():
			if size := w.ask(question{Verb: stat, Path: at}).attr.Size; size > 0 && !visit(file{at, size}) {
				return false
			}
		}
	}
	return true
}
