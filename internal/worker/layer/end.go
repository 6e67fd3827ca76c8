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
	stopTimeout  = 30 * time.Second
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
	if l.JobFile == "" && s.stateOf(l).Stage != unsaved && !l.jobIsOver() {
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

// awaitEarlier comes before a job's start. It ends the layers that the job takes the place of, and waits for the copies that are due to its directory.
func (s *Set) awaitEarlier(ctx context.Context, spec Spec) error {
	// A later step reads nothing of the directory.
	hasLayer := spec.JobFile != "" && len(s.matching(func(l *layer) bool {
		return l.UID == spec.UID && l.JobFile == spec.JobFile && l.Run == spec.Run && l.whole && l.Stage == running
	})) > 0
	for _, l := range s.matching(func(l *layer) bool { return l.UID == spec.UID && l.whole }) {
		sharesDir := !hasLayer && (l.isKeptAt(spec.Keep) || l.isKeptAt(spec.Resolved))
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
		if sharesDir && len(s.matching(func(other *layer) bool { return other == l && !l.Spent })) > 0 {
			host, _ := os.Hostname()
			return fmt.Errorf("--writable=%q: it has none or only a part of an earlier job's writes; run `farsnap layers save %s` on the worker %q, or `farsnap layers discard %[2]s`", spec.Keep, l.id, host)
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
	out, err := s.save(l, to, s.stateOf(l).Ended, true)
	l.stopWitness()
	if err == nil || !l.isKept() && !l.isOrphan() {
		err = cmp.Or(s.remove(l), err)
	} else {
		err = errors.Join(err, unmount(l.path(topDir)))
	}
	if err != nil {
		slog.Warn("a job's layer wasn't saved", "layer", l.id, "uid", l.UID, "error", err)
		s.update(l, func(now *state) {
			now.Stage, now.Failure, now.Spent = unsaved, describe(err), now.Spent || now.Torn || out.Overtaken > 0 && to.Path == nil
		})
	}
	return out.Unreadable, err
}

func describe(err error) string { return strings.ToValidUTF8(err.Error(), "?") }

// save copies a busy layer's changes out, as those of a step or job that ended at that time.
func (s *Set) save(l *layer, to target, at time.Time, last bool) (out outcome, err error) {
	l.noteProgress()
	order := saveOrder{Spec: l.Spec, At: at, Last: last, Elsewhere: to.Path != nil && !bytes.Equal(to.Path, l.Keep)}
	if order.Elsewhere {
		order.Keep = to.Path
	}
	if !order.isKept() {
		if copiesOnWrite(l.dir) && isMounted(l.path(diskDir)) && syncFileSystem(l.path(diskDir)) != nil {
			err = errTorn
		}
		return out, err
	}
	ctx, interrupt := context.WithCancelCause(s.saving)
	defer interrupt(nil)
	s.mu.Lock()
	l.interrupt, order.Late = interrupt, l.Late || l.Stage == unsaved
	s.mu.Unlock()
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
	remedy := fmt.Sprintf("on %s, `farsnap layers save %s --to DIR` copies the job's files elsewhere, and `farsnap layers discard %[2]s` gives them up", host, l.id)
	switch {
	case err != nil:
		err = fmt.Errorf("the job's writes can't be copied to %q: %w; they stay on %s, so mend that and run `farsnap layers save %s` there", order.Keep, err, host, l.id)
	case torn && order.Elsewhere:
		err = fmt.Errorf("%w; what is left is in %q, so check it, and run `farsnap layers discard %s`", errTorn, order.Keep, l.id)
	case torn:
		err = fmt.Errorf("%w; %s", errTorn, remedy)
	case out.Unordered:
		err = fmt.Errorf("another node or job has changed %q too, and nothing tells which came later, so %d of the job's changes were left out of %q, and all else was copied; %s", out.Example, out.Overtaken, order.Keep, remedy)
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
	l.stopWitness()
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
