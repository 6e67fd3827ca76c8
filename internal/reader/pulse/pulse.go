// Package pulse tells a catalog node what a worker's jobs are doing, for `farsnap status`.
// It looks at counters that the views keep anyway, so a read pays nothing for it.
package pulse

import (
	"sync"
	"time"

	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/feed"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// Task is a user's view, or their wait for one.
type Task struct {
	User *pb.Owner
	Pin  string // the name that was asked for, while View is nil
	// Both are nil or neither.
	View  *view.View
	Lease *lease.Lease
}

// Start sends pulses until the site is closed.
func Start(s *site.Site, tasks func() []Task) {
	looked, last := time.Now(), map[*view.View]view.Stats{}
	s.SendPulses(func() *pb.Pulse {
		passed, before, jobs := time.Since(looked), last, pb.JobSums{}
		looked, last = time.Now(), map[*view.View]view.Stats{}
		for _, t := range tasks() {
			job := &pb.JobActivity{Uid: t.User.GetUid(), User: t.User.GetUser(), Activity: pb.Activity_ACTIVITY_STARTING}
			if t.View != nil {
				last[t.View] = t.View.Stats()
				job.Name, job.Snapshot = t.View.Pin().Job(), t.View.Pin().Snapshot.GetNumber()
				job.Activity = activity(before[t.View], last[t.View], passed, t.Lease.Stall())
			} else if _, name := pb.SplitName(t.Pin, job.Uid); pb.CheckName(name) == nil {
				job.Name = name
			}
			jobs.Add(job)
		}
		return &pb.Pulse{Jobs: jobs.Top(), Supplied: takeSupplied()}
	})
}

func activity(before, now view.Stats, passed time.Duration, stall *pb.Problem) pb.Activity {
	switch waited := now.Waited.Since(before.Waited); {
	case lease.IsOutage(stall):
		return pb.Activity_ACTIVITY_OUTAGE
	case waited.Total() == 0 && now.ReadBytes == before.ReadBytes:
		return pb.Activity_ACTIVITY_RUNNING
	case 2*waited.Total() < passed:
		return pb.Activity_ACTIVITY_READING
	case 2*waited.Listings > waited.Total():
		return pb.Activity_ACTIVITY_LISTINGS
	case now.SiteBytes+now.PoolBytes == before.SiteBytes+before.PoolBytes:
		return pb.Activity_ACTIVITY_CONTENTS
	case waited.Source > waited.Site:
		return pb.Activity_ACTIVITY_LINK
	}
	return pb.Activity_ACTIVITY_STORES
}

// told is what this process has reported. Its counters also have the views that lived between two looks.
var told struct {
	sync.Mutex
	pb.Supply
}

// takeSupplied gives each byte to one pulse, however many clients the process has.
func takeSupplied() *pb.Supply {
	told.Lock()
	defer told.Unlock()
	news := view.Supplied()
	news.PassedOn = feed.PassedOn()
	news.Add(&told.Supply, -1)
	told.Add(news, 1)
	return news
}
