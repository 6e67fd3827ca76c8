package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

const (
	// budgetTime is how long a space budget stays, so that other faults meet it.
	budgetTime = 25 * time.Second
	tinyBudget = 1000
	// An old job reads at most so many changed files, and so many others.
	oldJobReads = 50
	// It waits for so many to change, which takes a few snapshots.
	leastChanged = 8
)

// oldJob is a pin that the head has left behind. Ordinary clients seldom need a
// snapshot's hold, as the stores have nearly all that they read.
type oldJob struct {
	*rig
	view    *viewEntry
	subject subject
	// Regular files that the head has overwritten or deleted, and others.
	changed, others []string
	closeView       func()
}

// startOldJob returns once the head lacks some of a new pin's contents.
func (r *rig) startOldJob(ctx context.Context, subtree string) (*oldJob, error) {
	j := &oldJob{rig: r, view: &viewEntry{Client: "probe", Pin: fmt.Sprint("old-", time.Now().UnixNano()), Subtree: subtree, Timeout: healTimeout}}
	if err := j.open(ctx); err != nil {
		return nil, err
	}
	if err := r.await(ctx, healTimeout, j.findChanged); err != nil {
		j.end(ctx)
		return nil, void(err)
	}
	return j, nil
}

// open gives the job a new view of its pin.
func (j *oldJob) open(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	if j.subject, j.closeView = openView(ctx, j.worker, j.record, j.view); j.subject == nil {
		return notRecovered{errors.New(j.view.Err)}
	}
	return nil
}

func (j *oldJob) end(ctx context.Context) {
	j.closeView()
	j.unpin(ctx, j.view.Pin)
}

// findChanged sorts the job's files anew, and fails if the head has changed too few.
func (j *oldJob) findChanged(ctx context.Context) error {
	head, closeHead, err := openLibrary(ctx, j.worker, &viewEntry{Subtree: j.view.Subtree, Timeout: healTimeout})
	if err != nil {
		return err
	}
	defer closeHead()
	then, now := map[tree.Stub]string{}, map[tree.Stub]string{}
	if err := errors.Join(addContents(then, j.subject, "."), addContents(now, head, ".")); err != nil {
		return err
	}
	j.changed, j.others = nil, nil
	for stub, at := range then {
		if now[stub] == "" {
			j.changed = append(j.changed, at)
		} else {
			j.others = append(j.others, at)
		}
	}
	if len(j.changed) < leastChanged {
		return fmt.Errorf("only %d files of snapshot %d have changed", len(j.changed), j.view.Number)
	}
	return nil
}

// addContents finds a path for each file below dir that isn't empty.
func addContents(paths map[tree.Stub]string, s subject, dir string) error {
	children, err := s.list(dir)
	for i := 0; i < len(children) && err == nil; i++ {
		at := path.Join(dir, children[i].name)
		var a tree.Attr
		if children[i].kind.IsDir() {
			err = addContents(paths, s, at)
		} else if a, err = s.stat(at); a.IsRegular() && a.Size > 0 {
			paths[a.Stub()] = at
		}
	}
	return err
}

// readCold evicts the job's files and then reads some, so that only a hold or an
// evacuated copy can answer. It returns how many reads failed.
func (j *oldJob) readCold(ctx context.Context) (failures int, err error) {
	if err := j.evict(ctx, j.view.Pin, "/"); err != nil {
		return 0, err
	}
	w := j.newProbe()
	w.enter(j.view.ID, j.subject)
	defer w.flush()
	for _, files := range [][]string{j.changed, j.others} {
		for _, i := range w.rand.Perm(len(files))[:min(len(files), oldJobReads)] {
			w.ask(question{Verb: read, Path: files[i]})
		}
	}
	j.say("read %d changed files of snapshot %d and some others; %d failed", min(len(j.changed), oldJobReads), j.view.Number, w.failures)
	return w.failures, nil
}

// evict takes a pin's files at or below a path from the stores, but for evacuated ones.
func (r *rig) evict(ctx context.Context, pin, path string) error {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	if err := lab.Program(r.options.Program).Run(ctx, r.lab.Config("catalog-0"), nil, "evict", path, "--pin", pin); err != nil {
		return notRecovered{err}
	}
	return nil
}

// unpin ends a probe's pin, which otherwise lapses.
func (r *rig) unpin(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, _ = r.site.Control().Unpin(ctx, &pb.UnpinRequest{Name: name, Caller: lease.OwnerOf(uint32(os.Getuid()))})
}

// breakHolds gives up the oldest hold, or all but the newest. It counts only if it
// costs a job a read.
func (r *rig) breakHolds(ctx context.Context, _ string) (func() error, error) {
	// Under a budget the job would be evacuated, and need no hold.
	if err := r.setBudget(ctx, 0); err != nil {
		return nil, err
	}
	job, err := r.startOldJob(ctx, "")
	if err != nil {
		return nil, err
	}
	defer job.end(ctx)
	e := event{Kind: holdBroken, At: time.Now()}
	reply, err := r.source().Break(ctx, &pb.BreakRequest{All: r.rand.IntN(3) > 0 || !r.done["break-holds"]})
	if len(reply.GetHolds()) == 0 {
		return nil, void(errors.Join(errors.New("no hold could be broken"), err))
	}
	for _, hold := range reply.Holds {
		e.Number = max(e.Number, hold.Number)
	}
	r.record.note(e)
	failures, err := job.readCold(ctx)
	if err == nil && failures == 0 {
		err = void(errors.New("no read needed the holds"))
	}
	return nil, err
}

// evacuate returns once a pin of its own has been evacuated. Healing reads under that pin.
func (r *rig) evacuate(ctx context.Context, _ string) (func() error, error) {
	stores := r.named("store")
	shrink := func() error { return r.resize(ctx, storeCapacity, stores...) }
	if err := r.resize(ctx, roomyStore, stores...); err != nil { // for the whole tree
		return nil, err
	}
	subtree := ""
	if r.options.Source == syntheticSource { // Its large files can overfill even those stores' share.
		subtree = smallTree
	}
	job, err := r.startJobToEvacuate(ctx, subtree)
	if err != nil {
		return shrink, err
	}
	return func() error { return errors.Join(job.finish(ctx), shrink()) }, job.evacuate(ctx)
}

// startEvacuatedJob takes a subtree without large files, which would overfill the stores' share.
func (r *rig) startEvacuatedJob(ctx context.Context) (*oldJob, error) {
	job, err := r.startJobToEvacuate(ctx, smallTree)
	if err != nil {
		return nil, err
	} else if err := job.evacuate(ctx); err != nil {
		job.end(ctx)
		return nil, err
	}
	return job, nil
}

func (r *rig) startJobToEvacuate(ctx context.Context, subtree string) (*oldJob, error) {
	if r.options.Source == directorySource { // Free space must fall after the pin is made.
		if err := r.setBallast(false); err != nil {
			return nil, err
		}
	}
	return r.startOldJob(ctx, subtree)
}

// evacuate puts the source over its budget, and waits until the job's hold has moved. The
// budget goes at the first restart of the source after budgetTime.
func (j *oldJob) evacuate(ctx context.Context) error {
	if err := j.setBudget(ctx, tinyBudget); err != nil {
		return err
	}
	j.budgetEnds = time.Now().Add(budgetTime)
	err := j.await(ctx, healTimeout, func(ctx context.Context) error {
		reply, err := j.site.Control().Pins(ctx, &pb.PinsRequest{})
		if err == nil && slices.ContainsFunc(reply.Pins, func(pin *pb.Pin) bool { return pin.Hold == j.view.Number }) {
			err = fmt.Errorf("snapshot %d wasn't evacuated: %s", j.view.Number, j.catalogProblems(ctx))
		}
		return err
	})
	switch {
	case err == nil:
		return nil
	case strings.Contains(err.Error(), "has filled its share"): // the only reason for which a move may not end
		return void(err)
	}
	return notRecovered{err}
}

// finish reads under an evacuated pin, and ends it.
func (j *oldJob) finish(ctx context.Context) error {
	defer j.end(ctx)
	// Files that have changed since the evacuation must last too.
	if err := j.await(ctx, healTimeout, j.findChanged); err != nil {
		return notRecovered{err}
	}
	_, err := j.readCold(ctx)
	return err
}

func (r *rig) catalogProblems(ctx context.Context) (problems []*pb.Problem) {
	for _, node := range r.catalogs {
		report, _ := node.Status(ctx, &pb.Empty{})
		problems = append(problems, report.GetProblems()...)
	}
	return problems
}

// setBudget takes zero for the default.
func (r *rig) setBudget(ctx context.Context, budget config.Size) error {
	if r.options.Source == directorySource {
		return r.setBallast(budget > 0)
	}
	return r.restartWith(ctx, r.taker(), func(cfg *config.Config) { cfg.Source.HoldBudget = budget })
}

func (r *rig) endBudget() error {
	if r.budgetEnds.IsZero() || time.Now().Before(r.budgetEnds) {
		return nil
	}
	r.budgetEnds = (time.Time{})
	if r.options.Source == directorySource {
		return r.setBallast(false)
	}
	var err error
	for _, name := range r.machines() {
		err = errors.Join(err, r.configure(name, func(cfg *config.Config) { cfg.Source.HoldBudget = 0 }))
	}
	return err
}
