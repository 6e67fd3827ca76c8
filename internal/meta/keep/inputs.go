package keep

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// The rules that queued jobs wait for take the link one at a time, in the order in which they would end if their users
// had equal shares. So none ends later than it would then, and most end much sooner. See journal/input-queue.md.

const (
	// queueLease is how long a cluster's word lasts.
	queueLease = 30 * time.Second
	// What is under way can't be put in order, so that is only leastWindow, and what has come in the last windowTime.
	leastWindow, windowTime = 2 * batchBytes, time.Second
	// A user whose turn has brought nothing for stallTime holds up no other.
	stallTime = 15 * time.Second
	// The rate is that of the last rateSamples seconds.
	rateSamples = 30
	// maxReported bounds the inputs in `status`, maxClusters and maxInputs what the leader is told.
	maxReported, maxClusters, maxInputs = 1000, 64, 1 << 16
)

// inputs is the leader's queue. term.mu guards it.
type inputs struct {
	clusters map[string]wishes
	byKey    map[string]*input
	order    []*input // those that have something cold to fetch, the first first
	users    map[uint32]*queuer
	// even is what each user would have had by now on equal shares, and fetched what all have had.
	even, fetched int64
	samples       []sample
	recent        sample // what has been fetched, fading with windowTime
}

type wishes struct {
	inputs []*pb.Input
	until  time.Time
}

type input struct {
	*pb.Input
	key, cluster string
	place        int   // in its cluster's list
	ends         int64 // on the scale of inputs.even
	rule         *rule // as of the last ordering; nil if it has none
	hasTurn      bool  // none before it needs the link
	allowed      bool  // to start a batch
	wake         chan struct{}
}

// queuer is a user with inputs, or one who has had more than an equal share.
type queuer struct {
	had    int64     // on the scale of inputs.even
	moved  time.Time // when a batch last ended, or they last waited for another user
	queued bool
}

type sample struct {
	at      time.Time
	fetched int64
}

func (s sample) fadedTo(now time.Time) int64 {
	return int64(float64(s.fetched) * math.Exp(-float64(now.Sub(s.at))/float64(windowTime)))
}

func (s service) Queue(ctx context.Context, request *pb.InputQueue) (*pb.InputReports, error) {
	t := s.n.current.Load()
	if t == nil {
		return nil, errNotLeading
	}
	if _, current, err := t.catchUp(ctx); err != nil || !current { // No rule passes for kept that hasn't been matched against the head.
		return nil, cmp.Or(err, status.Error(codes.Unavailable, "the leader has yet to read the newest rules"))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.inputs.clusters[request.Cluster]; len(request.Inputs) > maxInputs || !known && len(t.inputs.clusters) == maxClusters {
		return nil, status.Errorf(codes.ResourceExhausted, "the queue takes %d inputs from each of %d clusters", maxInputs, maxClusters)
	}
	t.inputs.wish(request.Cluster, request.Inputs, time.Now())
	reports := slices.DeleteFunc(t.reportInputsLocked(), func(r *pb.InputReport) bool { return r.Cluster != request.Cluster })
	return &pb.InputReports{Inputs: reports, Snapshot: t.index.snapshot.Number}, nil
}

// wish replaces a cluster's inputs.
func (q *inputs) wish(cluster string, list []*pb.Input, now time.Time) {
	if q.clusters == nil {
		q.clusters, q.users = map[string]wishes{}, map[uint32]*queuer{}
	}
	if q.clusters[cluster] = (wishes{list, now.Add(queueLease)}); len(list) == 0 {
		delete(q.clusters, cluster)
	}
	byKey := map[string]*input{}
	for name, w := range q.clusters {
		for place, wished := range w.inputs {
			key := wished.RuleKey()
			in := cmp.Or(q.byKey[key], &input{key: key, wake: make(chan struct{}, 1)})
			in.Input, in.cluster, in.place, byKey[key] = wished, name, place, in
		}
	}
	for key, in := range q.byKey {
		if byKey[key] == nil {
			monitor.Signal(in.wake)
		}
	}
	q.byKey = byKey
}

func (r *rule) isCold() bool {
	return r.secured && r.coldLeft > 0 && r.report().State != pb.RuleState_RULE_STATE_KEPT
}

func (t *term) orderInputsLocked() { t.inputs.arrange(t.rules, time.Now()) }

// arrange orders the inputs, and says which may start batches.
func (q *inputs) arrange(rules map[string]*rule, now time.Time) {
	for cluster, w := range q.clusters {
		if now.After(w.until) {
			q.wish(cluster, nil, now)
		}
	}
	q.order = q.order[:0]
	for _, in := range q.byKey {
		if in.rule = rules[in.key]; in.rule != nil && in.rule.isCold() {
			q.order = append(q.order, in)
		} else {
			in.allow(in.rule != nil && in.rule.secured && in.rule.coldLeft == 0)
		}
	}
	q.sort(now)
	var out int64
	window, taken := leastWindow+q.recent.fadedTo(now), false // by an input that has more to start
	seen := map[uint32]bool{}
	for _, in := range q.order {
		u, r, free := q.users[in.Uid], in.rule, !taken && out < window
		if !seen[in.Uid] && (!free || !in.hasTurn) {
			u.moved = now
		}
		stalled := now.Sub(u.moved) > stallTime
		in.hasTurn = free
		if in.allow(free && (stalled || out+r.coldOut < window)); !stalled {
			taken, out = taken || r.feeding || len(r.unfetched) > 0, out+r.coldOut
		}
		seen[in.Uid] = true
	}
}

// sort gives each input its end, after those of its user's earlier ones.
func (q *inputs) sort(now time.Time) {
	if len(q.order) == 0 {
		clear(q.users)
		q.samples = nil
		return
	}
	slices.SortFunc(q.order, func(a, b *input) int { return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.cluster, b.cluster)) })
	ends := map[uint32]int64{}
	for _, in := range q.order {
		if _, begun := ends[in.Uid]; !begun {
			u := cmp.Or(q.users[in.Uid], &queuer{})
			if !u.queued {
				u.had, u.moved = max(u.had, q.even), now
			}
			q.users[in.Uid], ends[in.Uid] = u, u.had
		}
		ends[in.Uid] += in.rule.coldLeft
		in.ends = ends[in.Uid]
	}
	maps.DeleteFunc(q.users, func(uid uint32, u *queuer) bool {
		_, u.queued = ends[uid]
		return !u.queued && u.had <= q.even
	})
	slices.SortStableFunc(q.order, func(a, b *input) int { return cmp.Compare(a.ends, b.ends) })
	if len(q.samples) == 0 || now.Sub(q.samples[len(q.samples)-1].at) >= time.Second {
		q.samples = append(q.samples[max(len(q.samples)-rateSamples, 0):], sample{now, q.fetched})
	}
}

func (in *input) allow(allowed bool) {
	if in.allowed = allowed; allowed {
		monitor.Signal(in.wake)
	}
}

// noteFetchedLocked takes the cold bytes of a batch that has ended.
func (t *term) noteFetchedLocked(r *rule, cold int64) {
	if q := &t.inputs; cold > 0 && q.byKey[r.key] != nil {
		q.charge(r.Owner.GetUid(), cold, time.Now())
		t.orderInputsLocked()
	}
}

func (q *inputs) charge(uid uint32, cold int64, now time.Time) {
	if u := q.users[uid]; u != nil {
		u.had, u.moved = u.had+cold, now
		q.even, q.fetched = q.even+cold/int64(len(q.users)), q.fetched+cold
		q.recent = sample{now, q.recent.fadedTo(now) + cold}
	}
}

// awaitTurn returns once the feeder may start a batch, or ctx has ended.
func (f *feeder) awaitTurn(ctx context.Context) (turns *semaphore.Weighted, account string) {
	for r := f.rule; ; {
		f.mu.Lock()
		in, q := f.inputs.byKey[r.key], queue{uid: r.Owner.GetUid(), hydratedOnly: f.hydratedOnly}
		waits := in != nil && !in.allowed && !f.hydratedOnly
		if account = r.Account(); in != nil && !f.hydratedOnly {
			account, q.awaited, q.hydratedOnly = r.InputsAccount(), true, r.cold == 0
		}
		turns = f.turnsLocked(q)
		if f.mu.Unlock(); !waits {
			return turns, account
		}
		select {
		case <-in.wake:
		case <-ctx.Done():
			return turns, account
		}
	}
}

// reportInputsLocked lists those that are being fetched in their order, and then the rest.
func (t *term) reportInputsLocked() (reports []*pb.InputReport) {
	q, now := &t.inputs, time.Now()
	q.arrange(t.rules, now)
	var rate, left float64
	if len(q.samples) > 1 {
		rate = float64(q.fetched-q.samples[0].fetched) / now.Sub(q.samples[0].at).Seconds()
	}
	for ahead, in := range q.order {
		report := in.report()
		if report.Ahead, left = int32(ahead), left+float64(in.rule.coldLeft); rate > 0 {
			report.Seconds = left / rate
		}
		reports = append(reports, report)
	}
	for _, key := range slices.Sorted(maps.Keys(q.byKey)) {
		if in := q.byKey[key]; in.rule != nil && !in.rule.isCold() {
			reports = append(reports, in.report())
		}
	}
	return reports
}

func (in *input) report() *pb.InputReport {
	r, whole := in.rule, in.rule.report()
	report := &pb.InputReport{
		Input: in.Input, Cluster: in.cluster, User: r.Owner.GetUser(), State: whole.State, Problem: whole.Problem, KeptIn: r.keptIn(), ColdBytes: r.cold,
	}
	switch {
	case r.isCold():
		report.Percent = int32(100 * float64(r.cold-r.coldLeft) / float64(r.cold))
	case whole.State == pb.RuleState_RULE_STATE_FETCHING && !r.secured:
		report.State = pb.RuleState_RULE_STATE_COUNTING
	case whole.State != pb.RuleState_RULE_STATE_COUNTING:
		report.Percent = 100
	}
	return report
}

// Inputs returns the start of the queue, if this node leads. It waits for nothing.
func (n *Node) Inputs() []*pb.InputReport {
	if t := n.current.Load(); t != nil {
		if all := t.queued.Load(); all != nil {
			return (*all)[:min(len(*all), maxReported)]
		}
	}
	return nil
}
