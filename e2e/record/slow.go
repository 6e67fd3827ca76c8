package main

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"
)

// starve lets daemons run for about a twentieth of the time. Their silences are too short to pass for a death.
func (f *strike) starve(machines ...*machine) {
	f.take(slices.DeleteFunc(slices.Clone(machines), (*machine).inGuest)...)
	f.inFits(pick(f.rng, []time.Duration{100, 300, 900})*time.Millisecond,
		func(m *machine) { m.signal(syscall.SIGSTOP) }, func(m *machine) { m.signal(syscall.SIGCONT) })
}

// slowDisks has each write wait for a time that is too short to count as a stall.
func (f *strike) slowDisks(machines ...*machine) {
	f.take(machines...)
	freeze := func(flag string) func(*machine) {
		return func(m *machine) {
			for _, at := range m.mounts() {
				sh("fsfreeze", flag, at)
			}
		}
	}
	f.inFits(pick(f.rng, []time.Duration{200, 700, 2500})*time.Millisecond, freeze("-f"), freeze("-u"))
}

// inFits keeps stopping each machine for that long. It lasts longer than other faults, since load must build up.
func (f *strike) inFits(pause time.Duration, stop, resume func(*machine)) {
	ctx, cancel := context.WithTimeout(context.Background(), max(f.shortest(), f.longest/2)+upTo(f.rng, f.longest.Seconds()))
	defer cancel()
	var all sync.WaitGroup
	for _, m := range f.hit {
		first := time.Duration(f.rng.Int64N(int64(pause)))
		all.Go(func() {
			for running := first; sleep(ctx, running); running = pause / 20 {
				stop(m)
				sleep(ctx, pause)
				resume(m)
			}
		})
	}
	all.Wait()
}
