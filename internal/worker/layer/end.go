package layer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/worker/local"
)

const (
	// stopTimeout bounds Stop's copies, which a user's lock or a dead file server could hold up for ever.
	stopTimeout = 30 * time.Second
	// releasePatience is how long a layer whose writes went elsewhere, or were given up, waits to clear its mark.
	releasePatience = 5 * time.Second
	// promptCopy is how long after a job's end nobody is expected to have edited its results by hand.
	promptCopy   = 10 * time.Second
	pollInterval = 20 * time.Millisecond
)

var errTorn = errors.New("the worker's disk was full or failed, and has lost some of the job's writes")

// jobIsOver is true only with proof.
func (s Spec) jobIsOver() bool {
	if s.JobFile != "" {
		return !exists(s.JobFile)
	}
	now, err := local.FindProcess(s.Process.PID)
	return errors.Is(err, fs.ErrNotExist) || err == nil && now != s.Process
}

// watch ends a layer whose job didn't, because it was killed or no agent ran.
func (s *Set) watch(l *layer) {
	ctx, ended := context.Background(), time.Time{}
	// A `run` that is still there asks for the end itself, and must hear how that went.
	// But it never got a layer that isn't whole, and now waits for that one's mark.
	mayAsk := len(s.matching(func(other *layer) bool { return other == l && l.whole && l.Stage != unsaved })) > 0
	if l.JobFile == "" && mayAsk && !l.jobIsOver() {
		_ = l.Process.Wait(ctx) // It fails only when its context ends.
		if ended = time.Now(); time.Since(s.opened) < time.Second && l.Since.Before(s.opened) {
			ended = time.Time{} // It was a zombie already.
		}
	}
	for l.JobFile != "" && !s.hasEnded(l) && !l.jobIsOver() {
		monitor.Sleep(ctx, jobCheckInterval)
	}
	s.markEnded(l, ended)
	s.conclude(l)
}

func (s *Set) hasEnded(l *layer) bool { return s.stateOf(l).Stage != running }

// markEnded records the end of a layer's job, once. The time is zero if nobody saw it.
func (s *Set) markEnded(l *layer, at time.Time) {
	ended := slices.MaxFunc([]time.Time{at, l.lastSeenRunning()}, time.Time.Compare)
	s.update(l, func(now *state) {
		if now.Stage == running {
			now.Stage, now.Ended, now.Late = ending, ended, at.IsZero()
		}
	})
}

// awaitEarlier comes before a job's start. It ends the layers that the job takes the place of, and waits for
// this worker's last copies to its directory, whose layers' room the job may need.
func (s *Set) awaitEarlier(ctx context.Context, spec Spec) error {
	// A later step reads nothing of the directory.
	hasLayer := spec.JobFile != "" && len(s.matching(func(l *layer) bool {
		return l.UID == spec.UID && l.Job() == spec.Job() && l.whole && l.Stage == running
	})) > 0
	for _, l := range s.matching(func(l *layer) bool { return l.UID == spec.UID && l.whole }) {
		sharesDir := !hasLayer && spec.isKept() && bytes.Equal(l.Keep, spec.Keep)
		if sharesDir {
			s.adopt(ctx, l)
		}
		// A `run` asks again if the agent died before its answer.
		replaced := l.JobFile == spec.JobFile && (l.Run != spec.Run || spec.JobFile == "" && l.Process == spec.Process)
		if replaced {
			s.markEnded(l, time.Time{})
			go s.conclude(l)
		} else if !sharesDir || !s.hasEnded(l) && !l.jobIsOver() {
			continue
		}
		for len(s.matching(func(other *layer) bool { return other == l && l.Stage != unsaved })) > 0 {
			if !monitor.Sleep(ctx, pollInterval) {
				return fmt.Errorf("an earlier job's writes are still being copied to %q: %w", l.Keep, ctx.Err())
			}
		}
	}
	return nil
}

// conclude copies out and removes a layer whose job has ended. It leaves an unsaved one alone.
func (s *Set) conclude(l *layer) {
	l.busy.Lock()
	defer l.busy.Unlock()
	if !l.gone && s.stateOf(l).Stage == ending {
		unreadable, _ := s.end(l, target{}) // The state has its failure.
		l.unreadable.Store(unreadable)
	}
}

// end needs the layer to be busy. An empty target is the layer's own directory.
func (s *Set) end(l *layer, to target) (unreadable int64, err error) {
	defer s.release(l.id)
	ctx, stop := s.interruptible(l)
	defer stop()
	var out outcome
	if !s.stateOf(l).Done || to.Path != nil {
		out, err = s.save(ctx, l, to, true)
	}
	if err == nil {
		s.update(l, func(now *state) { now.Done = true })
		l.letGoOfAll(ctx, to)
	}
	if err == nil || !l.isKept() && !l.isOrphan() {
		err = cmp.Or(s.remove(l), err)
	} else {
		err = errors.Join(err, unmount(l.path(topDir)))
	}
	if err != nil {
		slog.Warn("a job's layer wasn't saved", "layer", l.id, "uid", l.UID, "error", err)
		s.update(l, func(now *state) { now.Stage, now.Failure = unsaved, describe(err) })
	}
	return out.Unreadable, err
}

// letGoOfAll follows the last copy.
func (l *layer) letGoOfAll(ctx context.Context, to target) {
	if to.Path != nil {
		l.letGo(ctx, to.Path)
		l.letGoSoon(releasePatience)
	} else if l.isKept() {
		l.letGo(ctx, l.Keep)
	}
}

// interruptible returns the context of a busy layer's copy, which `farsnap layers` can end.
func (s *Set) interruptible(l *layer) (_ context.Context, stop func()) {
	ctx, interrupt := context.WithCancelCause(s.saving)
	s.mu.Lock()
	defer s.mu.Unlock()
	l.interrupt = interrupt
	return ctx, func() { interrupt(nil) }
}

func describe(err error) string { return strings.ToValidUTF8(err.Error(), "?") }

// save copies a busy layer's changes out.
func (s *Set) save(ctx context.Context, l *layer, to target, last bool) (out outcome, err error) {
	l.noteProgress()
	now := s.stateOf(l)
	order := saveOrder{Spec: l.Spec, Self: l.asHolder(), At: now.Ended, Last: last, Unmarked: !now.Marked, Named: to.Path != nil}
	order.Late = last && (now.Late || now.Stage == unsaved || time.Since(now.Ended) > promptCopy)
	if order.Named {
		order.Keep, order.Elsewhere = to.Path, !bytes.Equal(to.Path, l.Keep)
	}
	if !order.isKept() {
		if copiesOnWrite(l.dir) && isMounted(l.path(diskDir)) && syncFileSystem(l.path(diskDir)) != nil {
			err = errTorn
		}
		return out, err
	}
	checkDisk := func() (torn bool) { return false }
	if err = l.mountDisk(); err == nil {
		var disk *os.File // syncfs tells of a lost write once on each descriptor that was open by then.
		if disk, err = os.Open(l.path(diskDir)); err == nil {
			defer disk.Close()
		}
		checkDisk = func() bool {
			lost := disk != nil && l.flush(disk) != nil
			s.update(l, func(now *state) { now.Torn = now.Torn || lost })
			return s.stateOf(l).Torn
		}
	}
	if err == nil && (!checkDisk() || order.Elsewhere) {
		out, err = l.copyOut(ctx, order, to.proof)
	}
	torn := checkDisk()
	host, _ := os.Hostname()
	remedy := fmt.Sprintf("on %s, `farsnap layers save %s --to DIR` copies the job's files to a new directory, and `farsnap layers discard %[2]s` gives them up", host, l.id)
	switch {
	case err != nil:
		err = fmt.Errorf("the job's writes can't be copied to %q: %w; they stay on %s, so mend that and run `farsnap layers save %s` there, or add --to DIR", order.Keep, err, host, l.id)
	case torn && order.Elsewhere:
		err = fmt.Errorf("%w; what is left is in %q, so check it, and run `farsnap layers discard %s`", errTorn, order.Keep, l.id)
	case torn:
		err = fmt.Errorf("%w; %s", errTorn, remedy)
	case out.Refusal != "":
		err = fmt.Errorf("the job's writes aren't copied to %q, since %s; %s", order.Keep, out.Refusal, remedy)
	case out.Overtaken > 0:
		err = fmt.Errorf("%q has changed since, so %d of the job's files, such as %q, were left out, and all else was copied; %s", order.Keep, out.Overtaken, out.Example, remedy)
	}
	return out, err
}

// Stop ends all layers in agentDir, where no agent may be running, and leaves no mount. One that
// can't be saved stays on disk for the next agent.
func Stop(agentDir string) error {
	s, err := Open(agentDir, 0, func(string) {})
	if err != nil {
		return err
	}
	var cancel context.CancelFunc
	s.saving, cancel = context.WithTimeout(s.saving, stopTimeout)
	defer cancel()
	var concluding sync.WaitGroup
	all := s.matching(func(*layer) bool { return true })
	for _, l := range all {
		if !s.hasEnded(l) && !l.jobIsOver() {
			s.markEnded(l, time.Now())
			_ = l.noteRun() // Only an earlier release's layer lacks that.
		}
		s.markEnded(l, time.Time{})
		concluding.Go(func() { s.conclude(l) })
	}
	concluding.Wait()
	for _, l := range all {
		err = errors.Join(err, l.unmountAll())
	}
	return err
}

func (s *Set) remove(l *layer) error {
	defer s.release(l.id)
	if err := s.withdraw(l); err != nil {
		return err
	}
	if err := l.destroyMounts(); err != nil {
		return err
	}
	if err := os.RemoveAll(l.dir); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.gone = true
	delete(s.layers, l.id)
	return nil
}
