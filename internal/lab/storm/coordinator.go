package storm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

// lead is how far ahead the start is set. The fresh agents connect meanwhile.
const lead = 1500 * time.Millisecond

// coordinator takes all machines through their steps.
type coordinator struct {
	*Options
	barrier *barrier
	// phases has how long each step took, and mark is when the last one ended.
	phases []Phase
	mark   time.Time
}

// gather waits for a step, and notes its time.
func (c *coordinator) gather(ctx context.Context, s step, limit time.Duration, strict bool) (map[int]arrival, error) {
	arrivals, err := c.barrier.gather(ctx, s, limit, strict)
	c.note(s)
	return arrivals, err
}

func (c *coordinator) note(s step) {
	took := workload.Seconds(time.Since(c.mark).Seconds())
	c.phases, c.mark = append(c.phases, Phase{string(s), took}), time.Now()
	fmt.Fprintf(c.Progress, "%v %s\n", took, s)
}

// pass holds a barrier before the start, and lets the machines go on.
func (c *coordinator) pass(ctx context.Context, s step, limit time.Duration) error {
	_, err := c.gather(ctx, s, limit, true)
	if err == nil {
		c.barrier.tell(release{Step: s, Present: c.barrier.machines()})
	}
	return err
}

func (c *coordinator) run(ctx context.Context) (report *Report, err error) {
	c.mark = time.Now()
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return nil, err
	}
	if err := c.setUp(ctx); err != nil || c.SeedOnly {
		return nil, err
	}
	var earlier []*workload.Report
	for _, plan := range c.Plan.Rounds() {
		if report != nil {
			earlier = append(earlier, report.Report)
		}
		if report, err = c.round(ctx, plan); err != nil {
			return nil, err
		}
		report.Earlier, report.Phases = earlier, c.phases
		c.breakDown(report)
		// It is saved at once, since the rest can fail.
		if err := report.save(c.Options); err != nil {
			return report, err
		}
		if len(earlier) < len(c.Plan.Rounds())-1 && report.Report.Err() != nil {
			return report, errors.New("an earlier round failed")
		}
		c.barrier.tell(release{Step: reported})
	}
	err = c.finish(ctx, report)
	report.Phases = c.phases
	c.breakDown(report)
	return report, errors.Join(err, report.save(c.Options))
}

// setUp admits the machines, and has them seed unless all that need one have saved the
// same seed.
func (c *coordinator) setUp(ctx context.Context) error {
	arrivals, err := c.gather(ctx, arrived, c.Wait, true)
	if err != nil {
		return err
	}
	own, seed := arrivals[c.Source], c.Reseed
	for machine, a := range arrivals {
		if a.Options != own.Options {
			return fmt.Errorf("%s has other flags than the source's machine; give all the same but for --index and the directories", c.host(machine))
		}
		role, _ := c.roleOf(machine)
		seed = seed || hasTree(role) && (a.SavedID == "" || a.SavedID != own.SavedID)
	}
	if !seed {
		c.barrier.tell(release{Step: arrived})
		return nil
	}
	c.barrier.tell(release{Step: arrived, SeedID: uuid.NewString()})
	if err := c.pass(ctx, seeded, c.Timeout); err != nil {
		return err
	}
	return c.pass(ctx, saved, c.Timeout)
}

func (c *coordinator) round(ctx context.Context, plan workload.Plan) (*Report, error) {
	// A step that reads or rewrites the tree may take as long as a burst.
	for _, s := range []step{stopped, nodesUp} {
		if err := c.pass(ctx, s, c.Timeout); err != nil {
			return nil, err
		}
	}
	arrivals, err := c.gather(ctx, siteServes, 2*c.Wait, true)
	if err != nil {
		return nil, err
	}
	head, leader := arrivals[c.Source].Head, arrivals[c.Catalogs[0]].Leader
	c.barrier.tell(release{Step: siteServes, Head: head})
	if plan.Diff != 0 {
		plan.DiffSnapshot = head + 1
	}
	peak := burst.Peak(plan)
	if _, err := c.gather(ctx, prepared, c.Wait+c.Touch, true); err != nil {
		return nil, err
	}
	clear(c.barrier.progress) // The last round's
	start := time.Now().Add(lead)
	c.barrier.tell(release{Step: prepared, Start: start, Now: time.Now()})
	killed, err := c.watch(ctx, plan, start, leader, peak)
	if err != nil {
		return nil, err
	}
	c.barrier.tell(release{Step: running})
	c.note(running)
	// The source's machine reports once the diff is applied or overdue.
	if arrivals, err = c.gather(ctx, reported, max(time.Until(start.Add(c.Timeout)), 0)+2*c.Wait, false); err != nil {
		return nil, err
	}
	report, err := c.merge(plan, start, arrivals)
	if err == nil {
		report.Killed = killed
	}
	return report, err
}

// watch returns once every worker is ready or never will be, or the time is up.
func (c *coordinator) watch(ctx context.Context, plan workload.Plan, start time.Time, leader string, peak int64) (killed *burst.Killed, _ error) {
	b, show := c.barrier, burst.NewTicker(c.Progress, start)
	ticks, timeout := time.Tick(heartbeat/2), time.After(time.Until(start.Add(c.Timeout)))
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			return killed, nil
		case e := <-b.events:
			b.take(e)
			continue
		case <-ticks:
		}
		var p workload.Progress
		for _, machine := range c.Workers {
			if _, count := c.workersOn(machine); b.gone[machine] != "" {
				p.Lost += count
			} else {
				p = p.Add(b.progress[machine])
			}
		}
		show(p)
		if plan.Variant.HasFaults() && killed == nil && p.SharedFiles >= peak {
			killed = &burst.Killed{Victims: burst.ChooseVictims(plan, len(c.Catalogs), len(c.Stores), leader, p.Front), Seconds: workload.Seconds(time.Since(start).Seconds())}
			b.tell(release{Victims: &killed.Victims})
		}
		// One wrong answer voids the run, so the rest would only cost time.
		if p.Settled() == plan.Workers || p.Wrong > 0 {
			return killed, nil
		}
	}
}

// finish collects the logs and profiles, and adds the network's floor.
func (c *coordinator) finish(ctx context.Context, report *Report) error {
	arrivals, err := c.gather(ctx, down, c.Timeout, false)
	if err != nil {
		return err
	}
	if err := c.saveAttachments(arrivals); err != nil {
		return err
	}
	report.Floor = c.savedFloor()
	measure := c.Floor || report.Floor == nil
	c.barrier.tell(release{Step: down, Floor: measure, Present: c.barrier.machines()})
	if !measure {
		return nil
	}
	if arrivals, err = c.gather(ctx, measured, floorWarmUp+floorTime+c.Wait, false); err != nil {
		return err
	}
	c.barrier.tell(release{Step: measured})
	report.Floor, err = c.saveFloor(arrivals)
	return err
}
