package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// healTimeout is how long anything may take once all faults have healed.
	healTimeout = 2 * time.Minute
	// jobPeriod is how long a named pin is used. Its name comes from the clock, so
	// clients on any machine meet without talking.
	jobPeriod = 20 * time.Second
	// smallTree is a subtree of every source that has no large files.
	smallTree   = "env"
	threads     = 4 // of a client
	readTimeout = 2 * time.Second
	lastWalks   = 25 // of each thread, in a client's last view
	streamOdds  = 24 // against a thread's reading a stream in a job
)

// Clients describes the clients of one worker.
type Clients struct {
	Name            string // of the worker
	Mounts, Library int    // how many of each kind
	Rate            int    // calls a second of each, at most
	Seed            uint64
	// Crowd has them take part in bursts, with those of all other workers, instead of walking at random.
	Crowd bool
}

// Record runs clients until ctx ends, and writes a record of them to a new file.
// Then each opens one last view, to show that the site works.
func Record(ctx context.Context, cfg *config.Config, o Clients, path string) error {
	if o.Mounts < 0 || o.Library < 0 || o.Mounts+o.Library == 0 || o.Rate <= 0 {
		return errors.New("nothing would be recorded; give at least one client, and a rate above zero")
	}
	s, err := site.FromConfig(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	record, err := newRecorder(path)
	if err != nil {
		return err
	}
	limit, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	var running sync.WaitGroup
	for i := range o.Mounts + o.Library {
		c := &reader{cfg: cfg, site: s, record: record, name: fmt.Sprintf("%s/%d", o.Name, i), mount: i < o.Mounts, rand: rand.New(rand.NewPCG(o.Seed, uint64(i)))}
		pace := rate.NewLimiter(rate.Limit(o.Rate), o.Rate)
		for range threads {
			c.walkers = append(c.walkers, &walker{record: record, pace: pace, rand: rand.New(rand.NewPCG(c.rand.Uint64(), 0))})
		}
		jobs := c.walkAtRandom
		if o.Crowd {
			jobs = c.joinBursts
		}
		running.Go(func() { c.run(ctx, limit, jobs) })
	}
	go func() { running.Wait(); giveUp() }()
	<-ctx.Done()
	monitor.Sleep(limit, healTimeout) // A thread that is stuck in a mount can't be interrupted.
	return record.close()
}

// reader is one client: it runs one job after another.
type reader struct {
	cfg     *config.Config
	site    *site.Site
	record  *recorder
	name    string
	mount   bool
	rand    *rand.Rand
	walkers []*walker
}

// run has jobs going until ctx ends, and then one more. Only limit interrupts one.
func (c *reader) run(ctx, limit context.Context, jobs func(ctx, limit context.Context)) {
	c.record.note(event{Kind: clientStarted, Who: c.name})
	defer func() {
		for _, w := range c.walkers {
			_ = w.whole.stop() // It has answered all its calls.
		}
	}()
	jobs(ctx, limit)
	for limit.Err() == nil {
		if c.job(limit, &viewEntry{}, func(walks int) bool { return walks < lastWalks }) {
			c.record.note(event{Kind: clientFinished, Who: c.name})
			return
		}
	}
}

func (c *reader) walkAtRandom(ctx, limit context.Context) {
	for jobs := c.rand.IntN(4); ctx.Err() == nil; jobs++ {
		v := &viewEntry{LookAhead: c.rand.IntN(2) == 0}
		end := time.Now().Add(time.Second + time.Duration(c.rand.Int64N(int64(4*time.Second))))
		if c.rand.IntN(5) == 0 {
			v.Timeout = readTimeout
		}
		if jobs%4 == 0 {
			v.Period = time.Now().Truncate(jobPeriod)
			v.Pin, end = fmt.Sprintf("check-%d", v.Period.Unix()), v.Period.Add(jobPeriod)
			if c.rand.IntN(2) == 0 {
				v.Pin, v.Subtree = v.Pin+"-"+smallTree, smallTree
			}
		}
		c.job(limit, v, func(int) bool { return ctx.Err() == nil && time.Now().Before(end) })
		if v.Pin != "" {
			c.record.note(event{Kind: unpinAsked, Who: v.Pin})
			// Another client may have been first.
			_, _ = c.site.Control().Unpin(limit, &pb.UnpinRequest{Name: v.Pin, Caller: lease.OwnerOf(uint32(os.Getuid()))})
		}
	}
}

// job opens a view and walks it for as long as more says. It reports whether every
// call was answered.
func (c *reader) job(ctx context.Context, v *viewEntry, more func(walks int) bool) bool {
	v.Client, v.Mount = c.name, c.mount
	s, closeView := openView(ctx, c.cfg, c.record, v)
	defer closeView()
	if s == nil {
		monitor.Sleep(ctx, retryPause)
		return false
	}
	var walking sync.WaitGroup
	for _, w := range c.walkers {
		streams := c.rand.IntN(streamOdds) == 0
		walking.Go(func() {
			w.enter(v.ID, w.readingWhole(s))
			defer w.flush()
			for walks := 0; more(walks); walks++ {
				w.walk()
				if streams && w.large.size > 0 {
					streams = false
					c.record.used(v, byStream, w.stream(w.large.path, streamSize))
				}
			}
		})
	}
	walking.Wait()
	failures := 0
	for _, w := range c.walkers {
		failures += w.failures
	}
	return failures == 0
}
