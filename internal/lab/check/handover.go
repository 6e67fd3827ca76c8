package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
)

const handover = "handover"

// machines returns the names of the source's machines.
func (r *rig) machines() []string {
	names, _ := r.lab.Names(lab.Sources)
	return names
}

// taker returns the name of the one that takes snapshots.
func (r *rig) taker() string { return r.machines()[r.takes.Load()] }

// source returns the operator's connection to that one.
func (r *rig) source() *console.Client { return r.consoles[r.taker()] }

// routeMachines has everyone reach each of the source's machines through a relay.
func (r *rig) routeMachines(route func(server, address string) string) (err error) {
	for _, name := range r.machines() {
		err = errors.Join(err, r.configure(name, func(cfg *config.Config) {
			if s := cfg.Source; s.Advertise != "" {
				s.Advertise, s.PeerAdvertise = route(name, s.Advertise), route(name, s.PeerAdvertise)
			}
		}))
	}
	return errors.Join(err, r.lab.FoundReign())
}

// handOver kills, pauses or cuts off the taker, or leaves it running, and makes another machine the taker.
// The first comes back only once its successor has published.
func (r *rig) handOver(ctx context.Context, _ string) (heal func() error, err error) {
	old, machines := r.taker(), r.machines()
	next := (int(r.takes.Load()) + 1 + r.rand.IntN(len(machines)-1)) % len(machines)
	harm := []string{"paused", "killed", "cut off", "running"}[r.handovers%4]
	switch r.handovers++; harm {
	case "paused":
		heal, err = func() error { return r.lab.Resume(old) }, r.lab.Pause(old)
	case "killed":
		err = r.kill(old)
	case "cut off":
		heal, err = r.cut(func(from, to string) bool { return from == old || to == old })
	}
	if err != nil {
		return nil, err
	}
	monitor.Sleep(ctx, r.upTo(shortRound))
	began := time.Now()
	var fresh uint64
	if err := r.await(ctx, healTimeout, func(ctx context.Context) error {
		if _, err := r.consoles[machines[next]].Handover(ctx, false); err != nil {
			return err
		}
		r.takes.Store(int32(next))
		reply, err := r.site.Control().Head(ctx, &pb.HeadRequest{})
		if err == nil && fresh == 0 {
			fresh = reply.Head.GetNumber() + 2 // The next may be the old taker's last offer.
		}
		if err == nil && reply.Head.GetNumber() < fresh {
			err = fmt.Errorf("the head is still %d", reply.Head.GetNumber())
		}
		return err
	}); err != nil {
		return nil, notRecovered{err}
	}
	r.say("  %s is %s, and %s published after %.1f s", old, harm, machines[next], time.Since(began).Seconds())
	return heal, nil
}
