package keep

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// rule is the leader's knowledge of one rule. term.mu guards it.
type rule struct {
	*pb.Rule
	key    string
	packed []byte
	matches

	asked   time.Time // when a caller last waited for its trial; zero once it is in the state
	removed bool      // during its trial

	promised  int64    // see promise.go
	overdrawn bool     // the stores have shrunk, and have that room only in their slack
	fitted    uint64   // the last snapshot in which all of it had room
	recorded  *pb.Rule // what the state has of those two
	upTo      uint64   // unless 0, the index leaves out contents that are newer than this snapshot

	arrivals []uint32 // see arrivals.go
	omits    omission
	origin   uint64 // catalog.Reader.Origin, once it has left out allArrivals
	inNeed   bool   // see maxNamesInNeed

	indexed  int64       // its memory when it was last counted
	outgrown *pb.Problem // why it has no room for more than it had
	unfit    *pb.Problem // why it has no room
	lacked   claim       // what it had come to then
	tried    uint64      // in that snapshot
	retry    time.Time   // when a newer one may be tried
	worked   time.Duration

	ctx      context.Context // of its fetches; nil while it has no room
	stop     context.CancelFunc
	secured  bool           // what was hydrated when it got its room has been marked
	feeding  bool           // a goroutine is taking from unfetched
	sentIn   uint64         // the last snapshot of which all has been put into batches
	flying   map[uint64]int // batches, by what sentIn was when they left
	fetched  int64
	cold     int64 // the bytes that were missing when it was secured
	coldLeft int64 // the part of those that has yet to be fetched
	coldOut  int64 // and of that, what is under way
	failure  error // why some batch of this pass was left unfinished
	stalled  error // why the last try of one that is under way has failed
	again    time.Time
	lastRest time.Duration
}

// matches is a rule's part of the index.
type matches struct {
	top        *step // nil until it is begun
	todo       []*step
	unsettled  map[*sweep]bool
	total      tally
	links      links
	overflowed bool
	memory     int64
	unfetched  []piece
}

// piece is the files of a step, or of one of its entries, that the stores have yet to mark.
type piece struct {
	step        *step
	name, after string
}

// maxNamedPieces bounds the entries that wait to be fetched one by one, beside one for each step.
const maxNamedPieces = 256

func (m *matches) counted() bool { return m.top != nil && len(m.todo) == 0 }

// want queues one of a step's files, or without a name all of them.
func (m *matches) want(s *step, name string) {
	if int64(len(m.unfetched)) > maxNamedPieces+m.memory/stepBytes+s.own.files/64 {
		name = ""
	}
	if s.done && !s.unfetched && s.own.blocks > 0 {
		m.unfetched, s.unfetched = append(m.unfetched, piece{step: s, name: name}), name == ""
	}
}

// wantAll has the stores check every file again.
func (r *rule) wantAll() {
	if r.failure, r.again = nil, (time.Time{}); r.top != nil {
		r.top.walk(func(s *step) { r.want(s, "") })
	}
}

// take returns some of the rule's unfetched files, as the snapshot has them now.
func (x *index) take(r *rule) (files []file, err error) {
	found := func(e *tree.Entry) { files = append(files, file{e.Stub(), e.Holes}) }
	for began := time.Now(); len(r.unfetched) > 0 && len(files) < listedAtOnce && err == nil && time.Since(began) < slice; {
		p, ended := &r.unfetched[0], true
		if p.name == "" && p.after == "" {
			p.step.unfetched = false
		}
		switch s := p.step; {
		case s.dropped:
		case s.each == nil:
			files = append(files, s.found...)
		case p.name == "":
			p.after, ended, err = x.list(s, p.after, false, found)
		default:
			var e tree.Entry
			if e, err = entryOf(x.reader, tree.Link{Parent: s.dir, Name: p.name}); e.IsRegular() {
				err = x.visit(s, &e, found)
			}
		}
		if !ended {
			break
		}
		r.unfetched[0], r.unfetched = piece{}, r.unfetched[1:]
	}
	return files, err
}

func (r *rule) report() *pb.RuleReport {
	report := &pb.RuleReport{Rule: r.Rule, State: pb.RuleState_RULE_STATE_KEPT, Files: r.total.files, Bytes: r.distinct().bytes, FetchedBytes: r.fetched}
	switch failure := cmp.Or(r.failure, r.stalled); {
	case r.unfit != nil:
		report.State, report.Problem, report.Files, report.Bytes = pb.RuleState_RULE_STATE_UNFIT, r.unfit, 0, 0
	case r.outgrown != nil:
		report.State, report.Problem = pb.RuleState_RULE_STATE_UNFIT, r.outgrown
	case failure != nil:
		report.State, report.Problem = pb.RuleState_RULE_STATE_FAILING, r.problem(failure.Error(), "it tries again by itself; mend the stores or the source")
	case !r.counted() || r.ctx == nil:
		report.State = pb.RuleState_RULE_STATE_COUNTING
	case len(r.unfetched) > 0 || r.feeding || len(r.flying) > 0:
		report.State = pb.RuleState_RULE_STATE_FETCHING
	}
	return report
}

// reportAfter is report for a caller who has waited since that snapshot, or with 0 for one who hasn't.
func (r *rule) reportAfter(snapshot uint64) *pb.RuleReport {
	report := r.report()
	if snapshot != 0 && r.keptIn() > snapshot && report.Problem == nil {
		report.State = pb.RuleState_RULE_STATE_KEPT
	}
	return report
}

// keptIn returns the last snapshot whose files have all been marked or replaced. While
// batches outlast the interval between snapshots, that is never the head.
func (r *rule) keptIn() uint64 {
	last := r.sentIn
	for before := range r.flying {
		last = min(last, before)
	}
	return last
}

func (r *rule) problem(why, remedy string) *pb.Problem {
	return &pb.Problem{
		What:   fmt.Sprintf("uid %d's rule %.300q isn't kept: %.500s", r.Owner.GetUid(), r.Name, why),
		Public: fmt.Sprintf("a rule of uid %d isn't kept; their `farsnap keep --list` says why", r.Owner.GetUid()), Remedy: remedy,
	}
}
