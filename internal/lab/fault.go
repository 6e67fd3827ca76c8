package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"farsnap/internal/base/monitor"
)

// A crawling process runs for crawlRun, and is stopped for crawlStop.
const crawlRun, crawlStop = 10 * time.Millisecond, 90 * time.Millisecond

// Harm is a way in which a machine fails.
type Harm string

// The harms. Slow leaves a process a tenth of its time, and Cut drops all of its packets.
const (
	Kill  Harm = "kill"
	Pause Harm = "pause"
	Slow  Harm = "slow"
	Cut   Harm = "cut"
)

// Harms lists them all.
var Harms = []Harm{Kill, Pause, Slow, Cut}

// Fault is a harm to a machine, which is named by what it does at the time.
type Fault struct {
	Harm Harm
	Role string
}

func (f Fault) String() string { return string(f.Harm) + ":" + f.Role }

// NeedsCgroup reports whether the lab must be Cuttable. The source is cut off by cutting the link.
func (f Fault) NeedsCgroup() bool { return f.Harm == Cut && f.Role != Source }

// ParseFault reads HARM:ROLE.
func ParseFault(text string, roles []string) (Fault, error) {
	harm, role, _ := strings.Cut(text, ":")
	if !slices.Contains(Harms, Harm(harm)) || !slices.Contains(roles, role) {
		return Fault{}, fmt.Errorf("%q is no fault; give kill, pause, slow or cut, a colon, and one of %s", text, strings.Join(roles, ", "))
	}
	return Fault{Harm(harm), role}, nil
}

// Strike harms a process until end is called, which returns when it serves again.
func (c *Cluster) Strike(ctx context.Context, harm Harm, name string) (end func(context.Context) error, err error) {
	switch {
	case harm == Kill:
		return func(ctx context.Context) error { return c.Start(ctx, name) }, c.Kill(name)
	case harm == Pause:
		return func(context.Context) error { return c.Resume(name) }, c.Pause(name)
	case harm == Slow:
		stop := c.Crawl(name)
		return func(context.Context) error { return stop() }, nil
	case name != Source:
		heal, err := c.CutOff(name)
		return func(context.Context) error { return heal() }, err
	}
	_, err = c.Link(ctx, LinkCut)
	return func(ctx context.Context) error {
		_, err := c.Link(ctx, LinkHeal)
		return err
	}, err
}

// Crawl leaves processes a tenth of their time, until end is called.
func (c *Cluster) Crawl(names ...string) (end func() error) {
	signal := func(signal syscall.Signal) (err error) {
		for _, name := range names {
			err = errors.Join(err, c.Signal(name, signal))
		}
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && len(names) > 0 && monitor.Sleep(ctx, crawlRun) {
			err = signal(syscall.SIGSTOP)
			monitor.Sleep(ctx, crawlStop)
			err = errors.Join(err, signal(syscall.SIGCONT))
		}
		ended <- err
	}()
	return func() error {
		stop()
		return <-ended
	}
}
