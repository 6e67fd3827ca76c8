package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	reportInterval = time.Second
	reportTimeout  = 5 * time.Second
	bareLimit      = 10 * time.Second // A node that takes the first tree with the others is a little behind.
)

var (
	headNumber = gauge("head_snapshot", "Number of the head.")
	headTaken  = gauge("head_timestamp_seconds", "When the head was taken.")
	ownNewest  = gauge("newest_snapshot", "Number of the newest snapshot on this catalog node.")
	lagSeconds = gauge("lag_seconds", "How much older the head is than the source's newest snapshot.")
	sourceUp   = gauge("source_up", "Whether the source answered this node's last call.")

	receivedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "farsnap_replica_received_bytes_total", Help: "Bytes of finished tree transfers.",
	}, []string{"from"})
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "farsnap_replica_" + name, Help: help})
}

// sourceReport is the last that this node got. Workers can't dial the source.
type sourceReport struct {
	*pb.SourceReport
	asked time.Time
}

// transfers is the record of this node's transfers. Its reports are immutable.
type transfers struct {
	current, last, seed *pb.TransferReport
	began, ended        time.Time
	fromSource          tree.Snapshot
}

func (t *transfers) begin(base tree.Snapshot, s step) {
	t.current, t.began = &pb.TransferReport{From: base.Number, To: s.fetch.Number, Sender: s.sender}, time.Now()
	if base.Number == 0 || s.whole {
		t.current.TotalRecords = 2 * s.fetch.Entries
	}
	if s.sender == "" {
		t.fromSource = s.fetch
	}
}

func (t *transfers) soFar(progress transfer.Progress) *pb.TransferReport {
	report := proto.CloneOf(t.current)
	if report != nil {
		report.Seconds = time.Since(t.began).Seconds()
		if progress.To.Number == report.To {
			report.Bytes, report.ResumedBytes, report.Records = progress.Bytes, progress.ResumedBytes, progress.Records
		}
	}
	return report
}

func (t *transfers) end(progress transfer.Progress, finished bool) {
	if finished {
		t.last = t.soFar(progress)
		if t.last.From == 0 {
			t.seed = t.last
		}
		from := "neighbour"
		if t.last.Sender == "" {
			from = "source"
		}
		receivedBytes.WithLabelValues(from).Add(float64(t.last.Bytes))
	}
	t.current, t.fromSource, t.ended = nil, tree.Snapshot{}, time.Now()
}

func (r *Replica) watchSource(ctx context.Context) {
	for ok := true; ok; ok = monitor.Sleep(ctx, reportInterval) {
		_, err := r.askForReport(ctx)
		if ctx.Err() != nil {
			return
		}
		servesReads := r.noteLink(err)
		sourceUp.Set(1)
		if err != nil {
			sourceUp.Set(0)
		}
		r.mu.Lock()
		head := r.headLocked()
		r.reachesSource = err == nil
		if head.Number == 0 || len(r.history) > 0 {
			r.bareSince = time.Time{}
		} else if r.bareSince.IsZero() {
			r.bareSince = time.Now()
		}
		headNumber.Set(float64(head.Number))
		if head.Number > 0 {
			headTaken.Set(float64(head.Taken.Unix()))
		}
		ownNewest.Set(float64(r.history.Newest().Number))
		lagSeconds.Set(r.lagLocked().Seconds())
		if r.mirrored == nil {
			wrong := r.omissions.all()
			r.control.NoteSource(&pb.SourceNews{
				Newest: r.report.GetNewest(), Unreachable: err != nil, ServesReads: servesReads, Paused: r.report.GetPausedUnix() != 0,
				Audits: r.report.GetAudits(), Omissions: wrong, LastFound: pb.LastFound(wrong),
			})
		}
		r.mu.Unlock()
	}
}

func (r *Replica) askForReport(ctx context.Context) (*pb.SourceReport, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	asked := time.Now()
	report, err := pb.NewSourceClient(r.source.calls()).Report(ctx, &pb.SourceReportRequest{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && asked.After(r.report.asked) {
		r.report = sourceReport{report, asked}
		r.treePath.note(report.TreePath)
		r.omissions.note(report.Omissions, r.history)
	}
	return report, err
}

func (r *Replica) headLocked() tree.Snapshot {
	if r.state == nil {
		return tree.Snapshot{}
	}
	return r.state.Head
}

// lagLocked compares two times of the source's clock.
func (r *Replica) lagLocked() time.Duration {
	head, newest := r.headLocked(), r.report.GetNewest().Tree()
	if head.Number == 0 || newest.Number <= head.Number {
		return 0
	}
	return max(newest.Taken.Sub(head.Taken), 0)
}

// Status implements pb.ReplicaServer.
func (r *Replica) Status(ctx context.Context, _ *pb.Empty) (*pb.ReplicaReport, error) {
	control := &pb.ControlReport{}
	if r.mirrored == nil {
		control = r.control.Report(ctx)
	}
	var plans []*pb.PlanReport
	var inputs []*pb.InputReport
	if r.plans != nil {
		plans, inputs = r.plans(), r.inputs()
	}
	progress := r.receiver.Progress()
	r.mu.Lock()
	defer r.mu.Unlock()
	report := &pb.ReplicaReport{
		Node: r.cfg.Node.Name, Leading: r.leading, Head: cmp.Or(control.Head, pb.FromSnapshot(r.headLocked())), LagSeconds: r.lagLocked().Seconds(),
		Transfer: r.transfers.soFar(progress), LastTransfer: r.transfers.last, Seed: r.transfers.seed,
		Source: r.report.SourceReport, Control: control, TreePath: r.treePath.known.Load(), Slow: r.echoes.slow(), Plans: plans, Inputs: inputs,
		Problems: slices.Concat(control.Problems, r.linkFailure.List(), r.readerFailure.List(), r.ownProblemsLocked(), r.missingLocked(), r.report.GetProblems()),
	}
	if report.Source != nil {
		report.SourceAgeSeconds = time.Since(r.report.asked).Seconds()
	}
	for _, n := range r.neighbours {
		report.Catalogs = append(report.Catalogs, describeNode(n.holdings, n.address, n.up))
		report.Problems = append(report.Problems, n.problems...)
	}
	slices.SortFunc(report.Catalogs, func(a, b *pb.CatalogNodeReport) int { return cmp.Compare(a.Name, b.Name) })
	report.Catalogs = slices.Insert(report.Catalogs, 0, describeNode(holdings{name: r.cfg.Node.Name, snapshots: r.history}, r.cfg.Node.Advertise, true))
	report.Catalogs[0].Disk = r.growth.Latest()
	return report, nil
}

// ownProblemsLocked are those that neighbours repeat.
func (r *Replica) ownProblemsLocked() []*pb.Problem {
	problems := slices.Concat(r.failures.List(), r.id.Problems(), r.growth.Problems(fmt.Sprintf("node %q", r.cfg.Node.Name), "node.dir"))
	if r.slowDisk != nil {
		problems = append(problems, r.slowDisk)
	}
	for _, more := range r.others {
		problems = append(problems, more()...)
	}
	if len(r.history) == 0 && !r.bareSince.IsZero() && time.Since(r.bareSince) > bareLimit {
		problems = append(problems, &pb.Problem{
			What:   fmt.Sprintf("catalog node %q has no copy of the tree yet", r.cfg.Node.Name),
			Remedy: "it fetches one by itself; until then, keep the other catalog nodes and their disks",
		})
	}
	return problems
}

func describeNode(h holdings, address string, up bool) *pb.CatalogNodeReport {
	all := h.snapshots.With(h.doubtful...)
	return &pb.CatalogNodeReport{Name: h.name, Address: address, Reachable: up, Newest: all.Newest().Number, Snapshots: int64(len(all))}
}

// missingLocked reports pinned snapshots that this node has had to pass by, and
// that no other has.
func (r *Replica) missingLocked() (problems []*pb.Problem) {
	live, known := r.liveLocked()
	for _, want := range r.ownWantsLocked() {
		has := func(n holdings) bool { return n.snapshots.Has(want) }
		if known && want.Number < r.history.Newest().Number && !r.history.Has(want) && !slices.ContainsFunc(live, has) {
			problems = append(problems, &pb.Problem{
				What:   fmt.Sprintf("no catalog node that is up has snapshot %d, which is pinned", want.Number),
				Remedy: "start the catalog nodes that are down; failing that, end its pins and restart their jobs",
			})
		}
	}
	return problems
}
