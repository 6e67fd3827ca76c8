package lease

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	// stallAfter leaves time for a renewal to bring news of the source.
	stallAfter = 3 * time.Second
	// busyAfter is longer, since a burst has such waits while nothing is wrong.
	busyAfter = 10 * time.Second
)

// Wait is what a call to the destination waits for.
type Wait int

// The kinds of wait.
const (
	ForPin Wait = iota
	ForListing
	ForContents
	// ForSweep is a prefetch of listings, or a walk by `warm`. No job is blocked on it.
	ForSweep
)

var (
	waitSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "farsnap_view_wait_seconds", Help: "Waits for what the worker's cache lacked, counted when they end.",
		Buckets: pb.WaitBuckets,
	}, []string{"for"})
	waitsOf = [...]prometheus.Observer{
		ForPin: waitSeconds.WithLabelValues("pin"), ForListing: waitSeconds.WithLabelValues("listing"),
		ForContents: waitSeconds.WithLabelValues("contents"), ForSweep: waitSeconds.WithLabelValues("sweep"),
	}
)

type wait struct {
	lease *Lease
	what  Wait
	since time.Time
	over  bool // guarded by Manager.mu
}

// Waiting marks a call to the destination under this lease, until done. If the call
// is slow because the pin has ended, Ended shows that within seconds. Stall gives other causes.
func (l *Lease) Waiting(what Wait) (done func()) {
	m, w := l.manager, &wait{lease: l, what: what, since: time.Now()}
	slow := time.AfterFunc(slowCall, func() {
		m.mu.Update(func() {
			if !w.over {
				m.slow[w] = true
			}
		})
	})
	return func() {
		waitsOf[what].Observe(time.Since(w.since).Seconds())
		if !slow.Stop() {
			m.mu.Update(func() { w.over = true; delete(m.slow, w) })
		}
	}
}

// Stall says why calls under this lease are waiting, or returns nil if none has waited
// long. It asks nobody, so a site in trouble gets no more load. A cause always has the same words.
func (l *Lease) Stall() *pb.Problem { return l.manager.stall(l) }

var (
	noCatalog = &pb.Problem{
		What:   "no catalog node answers",
		Remedy: "the wait ends when the operator has started one, or mended the network; --read-timeout makes it fail instead",
	}
	noStore = &pb.Problem{
		What:   "no store answers",
		Remedy: "the wait ends when the operator has started one, or mended the network; --read-timeout makes it fail instead",
	}
	noSource = &pb.Problem{
		What:   "the source doesn't answer, so only hydrated files can be read",
		Remedy: "the wait ends when the source and the link are back; --read-timeout makes it fail instead",
	}
	slowCatalog = &pb.Problem{
		What:   "the catalog nodes are slow to give a listing",
		Remedy: "`farsnap status` shows whether they are in trouble, or only busy",
	}
	slowContents = &pb.Problem{
		What:   "the link or the stores are slow to give a file's contents",
		Remedy: "`farsnap status` shows who is using the link, and its cap; `farsnap warm` fetches a job's files before it starts",
	}
)

// IsOutage reports whether a cause from Stall is that something has failed.
func IsOutage(cause *pb.Problem) bool {
	return cause != nil && cause.What != slowCatalog.What && cause.What != slowContents.What
}

// stall takes nil for all leases.
func (m *Manager) stall(l *Lease) *pb.Problem {
	var longest [len(waitsOf)]time.Duration
	m.mu.Lock()
	for w := range m.slow {
		if l == nil || w.lease == l {
			longest[w.what] = max(longest[w.what], time.Since(w.since))
		}
	}
	sourceSilent := m.source.GetUnreachable() && !m.source.GetServesReads()
	m.mu.Unlock()
	catalogUp, storeUp := m.site.Answering()
	switch listing, contents := longest[ForListing], longest[ForContents]; {
	case listing >= stallAfter && !catalogUp, contents >= stallAfter && m.site.Latest() == nil:
		return noCatalog
	case contents >= stallAfter && !storeUp:
		return noStore
	case contents >= stallAfter && sourceSilent:
		return noSource
	case listing >= busyAfter:
		return slowCatalog
	case contents >= busyAfter:
		return slowContents
	}
	return nil
}

// logStalls is for those who have no job's stderr: the agent's mounts, and library clients.
func (m *Manager) logStalls() {
	var logged *pb.Problem
	for m.mu.Await(m.ctx, func() bool { return len(m.slow) > 0 || logged != nil }) && monitor.Sleep(m.ctx, time.Second) {
		cause := m.stall(nil)
		if cause != nil && !IsOutage(cause) {
			continue
		}
		if cause != nil && cause != logged {
			slog.Warn("reads are waiting", "why", cause.What)
		} else if cause == nil && logged != nil {
			slog.Info("reads are no longer waiting")
		}
		logged = cause
	}
}

// farBehind is the lag at which the operator's alert fires too.
const farBehind = 30 * time.Minute

// Behind says how the pin's snapshot was far behind the source when the lease was
// granted, or returns "" if it wasn't.
func (l *Lease) Behind() string { return l.behind }

func behind(reply *pb.PinReply, now time.Time) string {
	own, newest := reply.Pin.Snapshot.Tree(), reply.Source.GetNewest().Tree()
	age := now.Sub(own.Taken).Round(time.Minute)
	var why string
	switch {
	case reply.Source.GetUnreachable() && age >= farBehind:
		why = "the source doesn't answer, so it may have newer ones"
	case reply.Source.GetPaused() && age >= farBehind:
		why = "the operator has paused replication"
	case newest.Number > own.Number && newest.Taken.Sub(own.Taken) >= farBehind:
		why = fmt.Sprintf("the source has snapshot %d, which is %v newer", newest.Number, newest.Taken.Sub(own.Taken).Round(time.Minute))
	default:
		return ""
	}
	return fmt.Sprintf("snapshot %d is %v old, and %s; --max-age refuses an old snapshot", own.Number, age, why)
}
