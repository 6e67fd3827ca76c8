package status

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/console"
	"farsnap/internal/worker/agent"
)

// staleAfter is several of the intervals at which catalog nodes ask the source.
const staleAfter = 5 * time.Second

func newReport() *Report {
	return &Report{
		Time: time.Now().UTC(), Problems: []Problem{},
		Nodes: []Node{}, Jobs: []Job{}, Plans: []Plan{}, Inputs: []Input{}, Holds: console.HoldList{}, Views: []agent.View{},
	}
}

func (r *Report) problem(remedy, format string, args ...any) {
	r.addProblems([]*pb.Problem{{What: fmt.Sprintf(format, args...), Remedy: remedy}})
}

func (r *Report) addProblems(problems []*pb.Problem) {
	for _, p := range problems {
		if problem := (Problem{wire.Plain(p.What), p.Remedy}); !slices.Contains(r.Problems, problem) {
			r.Problems = append(r.Problems, problem)
		}
	}
}

func (r *Report) snapshot(s *pb.Snapshot) *Snapshot {
	t := s.Tree()
	if t.Number == 0 {
		return &Snapshot{}
	}
	return &Snapshot{
		Number: t.Number, UUID: t.UUID, Taken: t.Taken.UTC(), Entries: t.Entries,
		AgeSeconds: max(int64(r.Time.Sub(t.Taken).Seconds()), 0),
	}
}

// fromSource fills the report at the source. Its head is that of the destination
// that lags most.
func (r *Report) fromSource(s *pb.SourceReport) {
	if !s.ByReader {
		r.Head = &Snapshot{}
	}
	for i, d := range s.Destinations {
		if i == 0 || d.Acknowledged.GetNumber() < r.Head.Number {
			r.Head = r.snapshot(d.Acknowledged)
		}
	}
	r.addProblems(s.Problems)
	for _, hold := range s.Holds {
		for _, pin := range hold.Pins {
			if pin.Unnamed == 0 {
				r.Jobs = append(r.Jobs, Job{uid: pin.Uid, Name: pin.Job, User: pin.User, Snapshot: pin.Snapshot})
			}
		}
	}
	r.addSource(s, 0)
	r.sortJobs()
}

// addSource comes after the head and the pins.
func (r *Report) addSource(s *pb.SourceReport, age time.Duration) {
	r.Source = &Source{
		Stale: age > staleAfter, SilentSeconds: age.Seconds(), Newest: *r.snapshot(s.Newest),
		Activity: s.Activity, FilesScanned: s.FilesScanned, ChangesRead: s.ChangesRead,
		HeldSnapshots: s.HeldSnapshots, HeldBytes: s.HeldBytes, HoldBudgetBytes: s.HoldBudgetBytes,
		FreeBytes: s.FreeBytes, TotalBytes: s.TotalBytes, SecondsUntilFull: s.SecondsUntilFull,
		Destinations: []Destination{}, Notes: append([]string{}, s.Notes...), Machines: console.ListMachines(s),
	}
	if s.PausedUnix != 0 {
		r.Source.Paused, r.Source.PausedSeconds = true, max(r.Time.Unix()-s.PausedUnix, 0)
	}
	for _, d := range s.Destinations {
		r.Source.Destinations = append(r.Source.Destinations, Destination{
			Name: d.Name, Applied: d.Acknowledged.GetNumber(), Offered: d.Offer.GetNumber(), SilentSeconds: d.SilentSeconds,
		})
	}
	if newest := r.Source.Newest; r.Head != nil && r.Head.Number > 0 && newest.Number > r.Head.Number {
		r.LagSeconds = max(newest.Taken.Sub(r.Head.Taken).Seconds(), 0)
	}
	r.Holds = console.ListHolds(&pb.HoldsReply{Holds: s.Holds})
	if !r.Source.Stale {
		r.addLink(s.Link)
	}
}

func (r *Report) addLink(l *pb.LinkReport) {
	use := func(u *pb.LinkUse) Use {
		return Use{BytesPerSecond: u.WireBytesPerSecond, WireBytes: u.WireBytes, RawBytes: u.RawBytes, ReferredBytes: u.ReferredBytes, QueuedBytes: u.QueuedBytes}
	}
	r.Link = &Link{
		BytesPerSecond: l.GetBytesPerSecond(), CapBytesPerSecond: l.GetLimits().GetLinkBytesPerSecond(),
		RoundTripSeconds: float64(l.GetRoundTripMicros()) / 1e6, Classes: map[string]Use{},
	}
	r.OldestWaitSeconds = max(r.OldestWaitSeconds, float64(l.GetOldestWaitingMillis())/1e3)
	for _, class := range l.GetClasses() {
		r.Link.Classes[class.Name] = use(class)
	}
	find := r.jobFinder()
	for _, job := range l.GetJobs() {
		uid, err := strconv.ParseUint(job.Uid, 10, 32)
		if err != nil { // It is the site's own work.
			uid = pb.Anybody
		}
		find(uint32(uid), job.Name).Link = use(job)
	}
}
