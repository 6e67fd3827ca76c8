package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
)

const (
	// Most rounds last up to shortRound. One in longOdds outlasts gRPC's keepalives.
	shortRound = 4 * time.Second
	longRound  = 23 * time.Second
	longOdds   = 25
	mostAtOnce = 6
)

// errBroken ends a run whose verdict is certain.
var errBroken = errors.New("a promise is broken, so the other faults are left out")

// round has some faults at once, each on a process of its own, and heals them.
// It leaves every process running.
func (r *rig) round(ctx context.Context, faults []fault) (err error) {
	if r.record.damned.Load() {
		return errBroken
	}
	// What one loss leaves must be copied again before the next.
	careful := slices.ContainsFunc(faults, func(f fault) bool { return f.lossy || f.alone })
	if r.rand.IntN(3) == 0 || careful {
		err = r.settle(ctx)
	}
	// The last crowd can finish only while nothing is broken.
	if err == nil && slices.ContainsFunc(faults, func(f fault) bool { return f.crowd }) {
		err = r.awaitCrowd(ctx)
	}
	taken, targets := map[string]bool{}, make([]string, len(faults))
	for i, f := range faults {
		targets[i] = r.pick(f.targets, taken)
		taken[targets[i]] = true
		if err == nil && f.lossy && r.stores[targets[i]] != nil {
			err = r.settleStores(ctx)
		}
	}
	if err != nil {
		return err
	}
	r.noteCrashes()
	r.mayEnd = map[string]bool{}
	outer := r.underWay // A fault may have rounds of its own. Theirs mustn't be recorded again, with a later end.
	r.underWay = nil
	var heals []func() error
	defer func() {
		for _, e := range r.underWay {
			e.Until = time.Now()
			r.record.note(e)
		}
		r.underWay = outer
	}()
	for i, f := range faults {
		who := targets[i]
		if who == "" {
			continue
		}
		r.say("%s %s", f.name, who)
		began := time.Now()
		heal, err := f.do(r, ctx, who)
		if errors.Is(err, errVoid) {
			r.say("%v", err)
		} else if err != nil {
			return fmt.Errorf("%s %s: %w", f.name, who, err)
		} else {
			r.done[f.name] = true
			r.underWay = append(r.underWay, event{Kind: faultDone, At: began, What: f.name, Who: who})
		}
		if heal != nil {
			heals = append(heals, heal)
		}
		monitor.Sleep(ctx, r.upTo(shortRound/8))
	}
	lasts := r.upTo(shortRound)
	if r.rand.IntN(longOdds) == 0 {
		lasts = longRound
	}
	monitor.Sleep(ctx, lasts)
	r.noteCrashes()
	r.say("heal")
	heals = append(heals, r.endBudget)
	for _, heal := range heals {
		if err := heal(); err != nil {
			return err
		}
	}
	if err := r.start(ctx, lab.All); err != nil {
		return err
	}
	r.mayEnd = map[string]bool{}
	monitor.Sleep(ctx, r.upTo(shortRound/4))
	return ctx.Err()
}

func (r *rig) upTo(d time.Duration) time.Duration { return time.Duration(r.rand.Int64N(int64(d))) }

// pick returns a process of one of those kinds that isn't taken, or "". A kind
// that is no process's stands for itself.
func (r *rig) pick(kinds []string, taken map[string]bool) string {
	var free []string
	for _, kind := range kinds {
		switch names := r.named(kind); {
		case kind == lab.Source:
			free = append(free, r.machines()...)
		case kind == "worker":
			free = append(free, names[:min(workers, len(names))]...)
		case len(names) > 0:
			free = append(free, names...)
		default:
			free = append(free, kind)
		}
	}
	if free = slices.DeleteFunc(free, func(name string) bool { return taken[name] }); len(free) == 0 {
		return ""
	}
	return free[r.rand.IntN(len(free))]
}

// named returns the processes whose names begin with prefix.
func (r *rig) named(prefix string) []string {
	all, _ := r.lab.Names(lab.All)
	return slices.DeleteFunc(all, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// kill ends processes, which then may be found dead until the round is over.
func (r *rig) kill(who string) error {
	r.noteCrashes()
	names, _ := r.lab.Names(who)
	for _, name := range names {
		r.mayEnd[name] = true
	}
	return r.lab.Kill(who)
}

// start starts what isn't running. Like a service manager, it tries a few times.
func (r *rig) start(ctx context.Context, who string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	for range 3 {
		if err = r.lab.Start(ctx, who); err == nil {
			return nil
		}
		r.say("start %s: %v", who, err)
		r.noteCrashes()
	}
	return notRecovered{err}
}

func (r *rig) noteCrashes() {
	for _, name := range r.named("") {
		if r.lab.PID(name) == 0 && !r.mayEnd[name] {
			r.mayEnd[name] = true
			log, _ := os.ReadFile(r.lab.Log(name))
			r.say("%s has crashed", name)
			r.record.note(event{Kind: crashed, Who: name, What: fmt.Sprintf("its log ends %q", log[max(len(log)-200, 0):])})
		}
	}
}
