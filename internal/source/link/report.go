package link

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

const (
	// maxJobs bounds the jobs that are reported by name. The rest count as one.
	maxJobs     = 4096
	otherJobs   = "(others)"
	jobIdleTime = 10 * time.Minute
)

var classNames = [...]string{
	pb.Class_CLASS_BACKGROUND: "background", pb.Class_CLASS_AHEAD: "ahead", pb.Class_CLASS_LOOK_AHEAD: "look-ahead",
	pb.Class_CLASS_WAITED: "waited", pb.Class_CLASS_TREE: "tree",
}

var (
	classBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "farsnap_link_bytes_total", Help: "Bytes sent, by class: raw, and on the wire.",
	}, []string{"class", "form"})
	jobBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "farsnap_link_job_bytes_total", Help: "Bytes sent, by the job's pin: raw, and on the wire.",
	}, []string{"pin", "form"})
	queuedRequests = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "farsnap_link_queued_requests", Help: "Blocks or tree segments waiting at the source.",
	}, []string{"class"})
	oldestWaiting = gauge("oldest_waiting_seconds", "Age of the oldest queued read that a reader waits for.")
	roundTrip     = gauge("round_trip_seconds", "Smoothed round trip of a block, with queueing.")
	sendRate      = gauge("bytes_per_second", "Bytes sent in the last second.")
	windowBytes   = gauge("window_bytes", "Bytes that may be in flight.")
	storeCount    = gauge("stores", "Stores connected to the source.")
	readErrors    = promauto.NewCounter(prometheus.CounterOpts{
		Name: "farsnap_link_read_errors_total", Help: "Blocks that the source failed to read.",
	})
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "farsnap_link_" + name, Help: help})
}

// account is one class's or job's use of the link.
type account struct {
	name, user          string
	raw, wire, referred int64
	queued, queuedBytes int64
	sorted              time.Time     // when a turn of the job last came to a stream's block that had queued long
	sortedBlock         block.ID      // the block that last took such a turn, until the turn is given back
	sortedTo            uint64        // the session that it went to
	outright            *atomic.Int32 // see sentAfterMiss; it needs no lock

	// As of the last measurement.
	measuredRaw, measuredWire int64
	rate                      int64
	active                    time.Time
}

// ledger has all accounts. Server.mu guards it.
type ledger struct {
	classes  [len(classNames)]account
	jobs     map[owner]*account
	measured time.Time
}

func newLedger() ledger {
	l := ledger{jobs: map[owner]*account{}, measured: time.Now()}
	for class, name := range classNames {
		l.classes[class].name = name
	}
	return l
}

func (l *ledger) job(o owner) *account {
	if l.jobs[o] == nil && len(l.jobs) >= maxJobs {
		o = owner{job: otherJobs}
	}
	if l.jobs[o] == nil {
		l.jobs[o] = &account{name: o.job, user: o.user, outright: new(atomic.Int32)}
	}
	l.jobs[o].active = l.measured
	return l.jobs[o]
}

// queue counts a request into the queue, or with a sign of -1 out of it.
func (l *ledger) queue(r *request, sign int64) {
	for _, a := range [...]*account{&l.classes[r.class], r.job} {
		if a != nil {
			a.queued += sign
			a.queuedBytes += sign * r.cost
		}
	}
}

func (l *ledger) sent(r *request, raw, wire int64) {
	for _, a := range [...]*account{&l.classes[r.class], r.job} {
		if a != nil {
			a.raw += raw
			a.wire += wire
		}
	}
}

func (l *ledger) referred(r *request, wire int64) {
	l.sent(r, 0, wire)
	l.classes[r.class].referred += int64(r.id.Len())
	r.job.referred += int64(r.id.Len())
}

// rate returns the bytes a second that were sent before the last measurement.
func (l *ledger) rate() (sum int64) {
	for _, class := range l.classes {
		sum += class.rate
	}
	return sum
}

func (a *account) measure(now time.Time, elapsed time.Duration, bytes *prometheus.CounterVec) {
	a.rate = int64(float64(a.wire-a.measuredWire) / elapsed.Seconds())
	if a.wire > a.measuredWire || a.queued > 0 {
		bytes.WithLabelValues(a.name, "raw").Add(float64(a.raw - a.measuredRaw))
		bytes.WithLabelValues(a.name, "wire").Add(float64(a.wire - a.measuredWire))
		a.measuredRaw, a.measuredWire, a.active = a.raw, a.wire, now
	}
}

func (a *account) use() *pb.LinkUse {
	return &pb.LinkUse{
		Name: a.name, Uid: a.user, RawBytes: a.raw, WireBytes: a.wire, WireBytesPerSecond: a.rate,
		QueuedRequests: a.queued, QueuedBytes: a.queuedBytes, ReferredBytes: a.referred,
	}
}

// measure brings the rates and the metrics up to date, and forgets idle jobs.
func (s *Server) measure(now time.Time) {
	s.mu.Lock()
	l := &s.ledger
	elapsed := now.Sub(l.measured)
	l.measured = now
	for class := range l.classes {
		l.classes[class].measure(now, elapsed, classBytes)
	}
	for o, job := range l.jobs {
		job.measure(now, elapsed, jobBytes)
		if now.Sub(job.active) > jobIdleTime {
			delete(l.jobs, o)
			jobBytes.DeleteLabelValues(o.job, "raw")
			jobBytes.DeleteLabelValues(o.job, "wire")
		}
	}
	s.mu.Unlock()

	report := s.Report()
	for _, class := range report.Classes {
		queuedRequests.WithLabelValues(class.Name).Set(float64(class.QueuedRequests))
	}
	oldestWaiting.Set(float64(report.OldestWaitingMillis) / 1e3)
	roundTrip.Set(float64(report.RoundTripMicros) / 1e6)
	sendRate.Set(float64(report.BytesPerSecond))
	windowBytes.Set(float64(report.WindowBytes))
	storeCount.Set(float64(report.Stores))
}

// Report returns the scheduler's state.
func (s *Server) Report() *pb.LinkReport {
	s.mu.Lock()
	defer s.mu.Unlock()
	report := &pb.LinkReport{
		Limits: s.limitsLocked(), Stores: int32(len(s.sessions)),
		RoundTripMicros: s.window.smoothed.Microseconds(), BaseRoundTripMicros: s.window.base.Microseconds(),
		WindowBytes: s.window.size, InFlightBytes: s.inFlight, BytesPerSecond: s.ledger.rate(),
	}
	for _, se := range s.sessions {
		report.Connections += int32(len(se.lanes))
	}
	for _, class := range slices.Backward(s.ledger.classes[:]) {
		report.Classes = append(report.Classes, class.use())
	}
	for _, job := range s.ledger.jobs {
		report.Jobs = append(report.Jobs, job.use())
	}
	slices.SortFunc(report.Jobs, busiestFirst)
	now := time.Now()
	for _, sh := range [...]share{shareWaited, shareExpress, shareStream} {
		s.flow(sh).Fronts(func(r *request) {
			if r.class == pb.Class_CLASS_WAITED {
				report.OldestWaitingMillis = max(report.OldestWaitingMillis, now.Sub(r.since).Milliseconds())
			}
		})
	}
	return report
}
