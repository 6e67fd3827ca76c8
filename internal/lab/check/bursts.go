package check

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

// A crawling process runs for a moment, and then stands for a little less than the silence
// after which a child leaves its parent.
const crawlRun, crawlStop = 5 * time.Millisecond, 250 * time.Millisecond

// crowdProcess is a running Crowd, with what it has said.
type crowdProcess struct {
	monitor.Monitor
	late  io.Closer // lets its latecomers start
	said  []string
	ended bool
}

// startCrowd turns look-ahead on for every second crowd.
func (r *rig) startCrowd(program uint64, flags ...string) error {
	r.crowds++
	name, lookAhead := fmt.Sprint("crowd-", r.crowds), r.crowds%2 == 0
	r.say("  %s reads order %d; look-ahead: %v", name, program, lookAhead)
	served := r.served()
	lines, out := io.Pipe()
	cmd := r.helper(append([]string{"crowd", r.dir, filepath.Join(r.dir, name+".record"),
		fmt.Sprint("--program=", program), fmt.Sprint("--look-ahead=", lookAhead)}, flags...)...)
	cmd.Stdout = out
	late, err := cmd.StdinPipe()
	if err == nil {
		err = r.startHelper(name, cmd)
	}
	if err != nil {
		return err
	}
	var dismantled atomic.Bool
	r.undo(func() error { dismantled.Store(true); _ = cmd.Process.Kill(); return nil }) // It may have ended.
	c := &crowdProcess{late: late}
	r.crowd = c
	go func() {
		if err := cmd.Wait(); err != nil && !dismantled.Load() {
			r.record.note(event{Kind: crashed, Who: name, What: err.Error()})
		}
		out.Close()
	}()
	go func() {
		for scanner := bufio.NewScanner(lines); scanner.Scan(); {
			c.Update(func() { c.said = append(c.said, scanner.Text()) })
		}
		for who, bytes := range r.served() {
			r.record.note(event{Kind: pathUsed, Who: who, What: byWorkers, Number: uint64(max(bytes-served[who], 0))})
		}
		c.Update(func() { c.ended = true })
	}()
	return nil
}

// awaitCrowd waits until the last crowd has ended.
func (r *rig) awaitCrowd(ctx context.Context) error {
	if c := r.crowd; c != nil && !c.AwaitFor(ctx, healTimeout, func() bool { return c.ended }) {
		return notRecovered{fmt.Errorf("crowd-%d didn't end within %v", r.crowds, healTimeout)}
	}
	return nil
}

// burst starts a crowd, which runs on through this round's faults and the next.
func (r *rig) burst(ctx context.Context, _ string) (func() error, error) {
	const startTime = 3 * time.Second
	if err := r.startCrowd(r.rand.Uint64N(programs)); err != nil {
		return nil, err
	}
	r.awaitFollowers(ctx, startTime) // An earlier fault of this round may hold them up.
	return nil, nil
}

func (r *rig) awaitFollowers(ctx context.Context, limit time.Duration) bool {
	c := r.crowd
	return c.AwaitFor(ctx, limit, func() bool { return slices.Contains(c.said, crowdFollows) })
}

// badFront spoils the agent that leads a new program, as the others start to follow it.
func (r *rig) badFront(ctx context.Context, _ string) (func() error, error) {
	if err := r.startNewProgram(ctx); err != nil {
		return nil, err
	}
	agents, _ := crowdMembers(r.lab)
	return r.spoilMember(ctx, agents[crowdFront])
}

// badParent spoils an agent as soon as it is seen to feed another.
func (r *rig) badParent(ctx context.Context, _ string) (func() error, error) {
	before := r.served()
	if err := r.startNewProgram(ctx); err != nil {
		return nil, err
	}
	for c := r.crowd; ctx.Err() == nil; {
		for who, bytes := range r.served() {
			if bytes > before[who] {
				return r.spoilMember(ctx, who)
			}
		}
		if c.AwaitFor(ctx, surveyPause, func() bool { return len(c.said) > 1 }) {
			break
		}
	}
	return nil, void(errors.New("no worker fed another"))
}

func (r *rig) startNewProgram(ctx context.Context) error {
	if err := r.startCrowd(r.rand.Uint64()); err != nil {
		return err
	} else if !r.awaitFollowers(ctx, healTimeout) {
		return notRecovered{fmt.Errorf("crowd-%d didn't start within %v", r.crowds, healTimeout)}
	}
	return nil
}

// spoil kills, pauses or slows agents. A crawl lasts until stop is called.
func (r *rig) spoil(ctx context.Context, agents ...string) (how string, stop func(), heal func() error, err error) {
	// In turn, so that three faults have all three.
	r.spoiled++
	how = []string{"killed", "paused", "crawling"}[(r.options.Seed+r.spoiled)%3]
	var stops []func()
	for _, who := range agents {
		switch how {
		case "killed":
			err = errors.Join(err, r.kill(who))
		case "paused":
			err = errors.Join(err, r.lab.Pause(who))
		default:
			stops = append(stops, r.crawl(ctx, who))
		}
	}
	stop = func() {
		for _, stop := range stops {
			stop()
		}
	}
	return how, stop, func() error { return r.lab.Resume(lab.Workers) }, err
}

// spoilMember spoils an agent, and leaves it so until the rest of its crowd has finished.
func (r *rig) spoilMember(ctx context.Context, who string) (func() error, error) {
	defer r.renewFor(ctx, who)()
	how, stop, heal, err := r.spoil(ctx, who)
	defer stop()
	if err != nil {
		return nil, err
	}
	agents, libraries := crowdMembers(r.lab)
	began := time.Now()
	if err := r.awaitMembers(ctx, slices.DeleteFunc(slices.Concat(agents, libraries), func(name string) bool { return name == who })); err != nil {
		r.record.note(event{Kind: heldUp, Who: who, What: fmt.Sprintf("it was %s, and %v", how, err)})
	}
	r.say("  %s is %s; the others took %.1f s", who, how, time.Since(began).Seconds())
	return heal, nil
}

// awaitMembers waits until those of the last crowd have read everything.
func (r *rig) awaitMembers(ctx context.Context, waiting []string) error {
	if c := r.crowd; !c.AwaitFor(ctx, healTimeout, func() bool {
		waiting = slices.DeleteFunc(waiting, func(name string) bool { return slices.Contains(c.said, name) })
		return len(waiting) == 0
	}) {
		return fmt.Errorf("%v hadn't finished after %v", waiting, healTimeout)
	}
	return nil
}

// renewFor keeps an agent's pins from lapsing until stop is called, as its job's other workers
// would. The rest of its crowd may take longer than a pin's lifetime.
func (r *rig) renewFor(ctx context.Context, who string) (stop func()) {
	var views []agent.View
	if cfg, err := config.Load(r.lab.Config(who)); err == nil {
		// Without them, a lapse shows as failed calls.
		_ = withAgent(cfg, func(c *agent.Client) (err error) { views, err = c.Views(ctx); return err })
	}
	return goUntilStopped(ctx, func(ctx context.Context) {
		for monitor.Sleep(ctx, pinLifetime/4) {
			reply, _ := r.site.Control().Pins(ctx, &pb.PinsRequest{})
			pins := slices.DeleteFunc(reply.GetPins(), func(pin *pb.Pin) bool {
				return !slices.ContainsFunc(views, func(v agent.View) bool { return v.Pin.ID == pin.Id })
			})
			_, _ = r.site.Control().Renew(ctx, &pb.RenewRequest{Pins: pins}) // likewise
		}
	})
}

func goUntilStopped(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	return func() { cancel(); running.Wait() }
}

// crawl lets a process run only now and then, until stop is called.
func (r *rig) crawl(ctx context.Context, who string) (stop func()) {
	return goUntilStopped(ctx, func(ctx context.Context) {
		for r.lab.Pause(who) == nil && monitor.Sleep(ctx, crawlStop) && r.lab.Resume(who) == nil {
			time.Sleep(crawlRun)
		}
	})
}

// served returns how many bytes each of the crowd's agents has passed on since it started.
func (r *rig) served() map[string]int64 {
	agents, _ := crowdMembers(r.lab)
	return r.counters("farsnap_neighbour_served_bytes_total", agents)
}
