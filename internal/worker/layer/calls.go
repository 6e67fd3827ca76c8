package layer

import (
	"errors"
	"fmt"
	"os"
	"time"

	"farsnap/internal/rpc/pb"
)

var (
	errRunning     = errors.New("that layer's job is still running; end the job first")
	errInterrupted = errors.New("`farsnap layers` has stopped the copy")
)

// find returns the layer that r names, or nil if the user has no such layer.
func (s *Set) find(uid uint32, r *pb.LayerRequest) *layer {
	found := s.matching(func(l *layer) bool {
		return (l.isOpenTo(uid) || l.isOrphan()) && (l.id == r.Id || r.JobFile != "" && l.JobFile == r.JobFile)
	})
	if len(found) == 0 {
		return nil
	}
	return found[len(found)-1] // An earlier run of a requeued job may have left one.
}

func endOf(r *pb.LayerRequest) time.Time {
	if told := time.Unix(0, r.EndedUnixNanos); r.EndedUnixNanos > 0 && told.Before(time.Now()) {
		return told
	}
	return time.Now()
}

// await reports on a layer as it was before a copy, with that copy's outcome. If the caller's patience ends first, the copy goes on.
func (s *Set) await(l *layer, report *pb.Layer, patience time.Duration, copyOut func() (unreadable int64, failure string)) *pb.Layer {
	if l.busy.TryLock() {
		l.noteProgress()
		l.busy.Unlock()
	}
	done := make(chan *pb.Layer, 1)
	go func() {
		unreadable, failure := copyOut()
		done <- &pb.Layer{Unreadable: unreadable, Failure: failure}
	}()
	for {
		select {
		case result := <-done:
			report.Unreadable, report.Failure = result.Unreadable, result.Failure
			return report
		case <-time.After(beatInterval):
		}
		if patience > 0 && time.Since(*l.progress.Load()) > patience {
			report.Failure = fmt.Sprintf("the copy of the job's writes to %q has made no progress for %v; the agent goes on with it, and `farsnap layers` lists them until then", l.Keep, patience)
			return report
		}
	}
}

// Save copies a running job's writes so far to the directory that keeps them.
func (s *Set) Save(uid uint32, r *pb.LayerRequest) *pb.Layer {
	l := s.find(uid, r)
	if l == nil {
		return &pb.Layer{Failure: errLayerEnded.Error()}
	}
	return s.await(l, s.report(l), time.Duration(r.PatienceNanos), func() (int64, string) {
		l.busy.Lock()
		defer l.busy.Unlock()
		if s.hasEnded(l) {
			return 0, errLayerEnded.Error()
		}
		ctx, stop := s.interruptible(l)
		defer stop()
		out, err := s.save(ctx, l, target{}, false)
		if err != nil {
			return out.Unreadable, describe(err)
		}
		return out.Unreadable, ""
	})
}

// End saves a layer if it is kept, and then removes it. If the save fails, the layer stays. For one
// that has gone the report is empty, so that the call can be repeated.
func (s *Set) End(uid uint32, r *pb.LayerRequest) *pb.Layer {
	l := s.find(uid, r)
	if l == nil {
		return &pb.Layer{}
	}
	report := s.report(l)
	s.markEnded(l, endOf(r))
	return s.await(l, report, time.Duration(r.PatienceNanos), func() (int64, string) {
		s.conclude(l)
		return l.unreadable.Load(), s.stateOf(l).Failure
	})
}

// takeEnded returns a layer whose job is over, which is then busy. If asked, it stops a copy that is under way, which may hang.
func (s *Set) takeEnded(uid uint32, id string, interrupt bool) (*layer, error) {
	missing := fmt.Errorf("you have no layer %.40q on this worker; `farsnap layers` lists those that aren't saved yet", id)
	l := s.find(uid, &pb.LayerRequest{Id: id})
	if l == nil || !l.isOpenTo(uid) {
		return nil, missing
	} else if !s.hasEnded(l) {
		return nil, errRunning
	}
	for ; !l.busy.TryLock(); time.Sleep(pollInterval) {
		s.mu.Lock()
		if interrupt && l.interrupt != nil {
			l.interrupt(errInterrupted)
		}
		s.mu.Unlock()
	}
	if l.gone {
		l.busy.Unlock()
		return nil, missing
	}
	return l, nil
}

// Rescue is End for a layer that has stayed. proof is r.Keep as the caller opened it.
func (s *Set) Rescue(uid uint32, r *pb.LayerRequest, proof *os.File) (*pb.Layer, error) {
	var to target
	if len(r.Keep) > 0 {
		to = target{r.Keep, proof}
	}
	l, err := s.takeEnded(uid, r.Id, to.Path != nil)
	if err != nil {
		return nil, err
	}
	defer l.busy.Unlock()
	report := s.report(l)
	if l.isOrphan() && to.Path == nil {
		return report, nil
	}
	report.Unreadable, err = s.end(l, to)
	if report.Failure = ""; err != nil {
		report.Failure = describe(err)
	}
	if to.Path != nil {
		report.Keep = to.Path
	}
	return report, nil
}

// Discard removes a layer whose job is over.
func (s *Set) Discard(uid uint32, id string) error {
	l, err := s.takeEnded(uid, id, true)
	if err != nil {
		return err
	}
	defer l.busy.Unlock()
	s.update(l, func(now *state) { // A `run` may still wait for it.
		now.Stage, now.Failure, now.Done = unsaved, "the job's layer was discarded", true
	})
	l.letGoSoon(releasePatience)
	return s.remove(l)
}
