package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The kinds of source. The directory driver follows snapshots of btrfs that the checker makes.
const (
	syntheticSource = "synthetic"
	btrfsSource     = "btrfs"
	directorySource = "directory"
	zfsSource       = "zfs"
)

// Sources lists the kinds of source.
var Sources = []string{syntheticSource, btrfsSource, directorySource, zfsSource}

// Options describe a run.
type Options struct {
	Seed   uint64
	Source string // one of Sources
	// Small is for a slow machine: one node of each kind, a small tree, and only the faults that those survive.
	Small   bool
	Stores  int // zero: one in each rack
	Readers int // further source machines
	// For is how long faults go on. A run lasts until it has had each kind once.
	For    time.Duration
	Faults []string // kinds; none means all
	Rate   int      // calls a second of each client, at most
	// Parent gets the run's directory, which stays only if the run fails.
	Parent   string
	Program  string // the farsnap binary
	Progress io.Writer
}

// Run starts a lab, breaks it while clients read, and judges what they got. An
// error means that there is no verdict.
func Run(ctx context.Context, o Options) (*Report, error) {
	r := &rig{options: o, rand: rand.New(rand.NewPCG(o.Seed, 0)), leftOut: map[string]string{}, done: map[string]bool{}}
	if o.Stores != 0 && (o.Stores < racks || o.Stores > relayOffset/4) {
		return nil, fmt.Errorf("--stores is %d; choose from %d to %d", o.Stores, racks, relayOffset/4)
	}
	if o.Readers > relayOffset/20 {
		return nil, fmt.Errorf("--readers is %d; choose up to %d", o.Readers, relayOffset/20)
	}
	r.findLimits()
	deck, err := r.chooseFaults()
	if err != nil {
		return nil, err
	}
	r.hasCrowds = slices.ContainsFunc(deck, func(f fault) bool { return f.crowd })
	if r.dir, err = os.MkdirTemp(o.Parent, "farsnap-check-"); err != nil {
		return nil, fmt.Errorf("%w; choose another --dir", err)
	}
	if r.dir, err = filepath.Abs(r.dir); err != nil {
		return nil, err
	}
	if err = r.build(ctx); err == nil {
		err = r.exercise(ctx, deck)
	}
	err = errors.Join(err, r.dismantle())
	if ctx.Err() != nil {
		return nil, errors.Join(errors.New("interrupted"), os.RemoveAll(r.dir))
	} else if err != nil {
		return nil, fmt.Errorf("%w; the logs are in %s", err, r.dir)
	}
	records, _ := filepath.Glob(filepath.Join(r.dir, "*.record"))
	report, err := Judge(records, r.truth, 0)
	if err != nil {
		return nil, err
	}
	report.Seed, report.LeftOut = o.Seed, r.leftOut
	if !report.Passed {
		report.Evidence = r.dir
		return report, nil
	}
	return report, os.RemoveAll(r.dir)
}

// notRecovered is the lab's failure to recover. Any other error is the checker's own.
type notRecovered struct{ error }

func (r *rig) exercise(ctx context.Context, deck []fault) error {
	for _, f := range deck {
		r.record.note(event{Kind: faultPlanned, What: f.name})
	}
	for _, path := range r.plannedPaths() {
		r.record.note(event{Kind: pathPlanned, What: path})
	}
	err := r.inflict(ctx, deck)
	if err == nil {
		err = errors.Join(r.settle(ctx), r.settleStores(ctx), r.awaitCrowd(ctx))
	}
	if errors.As(err, new(notRecovered)) && ctx.Err() == nil {
		r.record.note(event{Kind: stuck, Who: "the lab", What: err.Error()})
		return nil
	} else if errors.Is(err, errBroken) {
		r.say("%v", errBroken)
		r.record.note(event{Kind: givenUp})
		return nil
	} else if err != nil {
		return err
	}
	r.say("healed; waiting for the clients, and then for holds to go")
	if err := r.finishClients(ctx); err != nil {
		return err
	}
	if err = r.await(ctx, healTimeout+pinLifetime, r.released); err == nil {
		err = r.awaitReclaiming(ctx)
	}
	if err != nil {
		r.record.note(event{Kind: leaked, Who: "the lab", What: err.Error()})
	}
	r.awaitCleanStatus(ctx)
	r.noteCrashes()
	return nil
}

// retries is how often a kind of fault that has never taken effect is tried again.
const retries = 3

// inflict deals faults from shuffled decks, a few to each round.
func (r *rig) inflict(ctx context.Context, deck []fault) error {
	var hand []fault
	for end, dealt := time.Now().Add(r.options.For), 0; time.Now().Before(end) || dealt < len(deck); {
		if len(hand) == 0 {
			for _, f := range deck {
				hand = append(hand, slices.Repeat([]fault{f}, 1+min(dealt/len(deck), 1)*f.extra)...)
			}
			r.rand.Shuffle(len(hand), func(i, j int) { hand[i], hand[j] = hand[j], hand[i] })
		}
		n, most := 1, min(1+r.rand.IntN(mostAtOnce), len(hand))
		for n < most && !slices.ContainsFunc(hand[:n], hand[n].excludes) {
			n++
		}
		if err := r.round(ctx, hand[:n]); err != nil {
			return err
		}
		hand, dealt = hand[n:], dealt+n
	}
	for _, f := range slices.Repeat(deck, retries) {
		if r.done[f.name] {
			continue
		} else if err := r.round(ctx, []fault{f}); err != nil {
			return err
		}
	}
	// Crowds must have come with look-ahead and without, and faults may have kept some from their feeds.
	if i := slices.IndexFunc(deck, func(f fault) bool { return f.crowd }); i >= 0 {
		for range 2 {
			if err := r.round(ctx, deck[i:i+1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *rig) say(format string, args ...any) {
	line := fmt.Sprintf("%s %s\n", clock(time.Now()), fmt.Sprintf(format, args...))
	_, _ = io.WriteString(io.MultiWriter(r.faultLog, r.options.Progress), line) // The record has what counts.
}
