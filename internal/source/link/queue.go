package link

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
)

// The queue has four levels: share, user, job, and part of a job.

// share is a division of the link. Each class is one, except that the small
// files among waited reads have their own: there a wait is all of the cost. So has the
// stores' own work, since evacuation is what keeps the source from filling. So have queued jobs' inputs.
type share int

const (
	shareBackground       = share(pb.Class_CLASS_BACKGROUND)
	shareStream           = share(pb.Class_CLASS_AHEAD)
	shareLookAhead        = share(pb.Class_CLASS_LOOK_AHEAD)
	shareWaited           = share(pb.Class_CLASS_WAITED)
	shareExpress    share = pb.BlockClasses
	shareStores           = shareExpress + 1
	shareInputs           = shareStores + 1
	shareTree             = shareInputs + 1
)

// shareWeights are percentages, and so each share's floor when all are busy. They
// fall steeply, so that each kind of work has nearly all the link beside the next.
// The stores' share is seldom in use, and comes on top.
var shareWeights = [...]float64{
	shareWaited: 55, shareExpress: 15, shareTree: 15, shareLookAhead: 13, shareStream: 1.8, shareBackground: 0.2,
	shareStores: 15,
}

// Streams can do with so low a floor only because a burst of starts is short. Allowances don't
// end one that many users keep up, or one user on a slow link. So a longer one raises the floor.
const (
	longestStart     = 30 * time.Second
	agedStreamWeight = 25
)

// On a slow link those floors would be a block in many seconds. So below fastLink, in bytes a second, the
// weights of streams and background work rise as the rate falls, until streams have nearly look-ahead's.
// The credit with which a share passes higher ones falls likewise.
const fastLink, maxSlowness = 100e6, 7

const (
	// The credits are how far a flow that has been quiet may run ahead of busy
	// ones. A job's covers the first reads of all its workers, and is also its turn.
	shareCredit, userCredit, jobCredit, partCredit = 4 << 20, 32 << 20, 32 << 20, 8 << 20
	// A job gains little from a part of its look-ahead, so a user's jobs take turns that hold an environment.
	// With equal shares, later copies and data sets would keep passing the one that sends the originals.
	lookAheadTurn = 1 << 30
	// partTurn sends a store its small files in runs, which it then syncs and copies together.
	partTurn = block.Size
	// streamArrears lets a job make up for the pause between one large file and the
	// next, in which its read-ahead starts afresh.
	streamArrears = 160 << 20
	// streamWait is how much may pass a stream before it has a block. So among hundreds,
	// each gets half of an equal share, whatever newcomers do with their credits.
	streamWait = 32 << 20
	// In the other shares, a user or job that newcomers have passed for starvedSeconds gets in line with them.
	starvedSeconds = 4
	// A stream's blocks go in the file's order once they queue for sortAfter. A shorter queue
	// isn't worth the search. Blocks that are over runGap apart may be different readers'.
	sortAfter, runGap = time.Second, 32
	// The job's new requests are then sorted too, for sortLasts. A stand-in's come all at once, in no order.
	sortLasts = 10 * time.Second
	// smallFile is the size up to which a waited file goes express.
	smallFile = 1 << 20
	// fileHead is the start of a file, which doesn't queue behind its job's streams.
	fileHead = 4 << 20
)

// request is a block that a store has asked for, or a tree segment.
type request struct {
	class pb.Class
	cost  int64     // in bytes on the wire, if it doesn't compress
	since time.Time // queued, and then started

	doubted bool // its store has been told so
	item    fair.Item[*request]

	postponed *list.Element // while it is in that list, and not in the queue

	granted chan struct{} // for the tree; the rest is for a block

	session *session
	ticket  uint64
	id      block.ID
	terms
	job    *account
	owner  owner
	urgent bool          // it ranks above streams, on its owner's allowance
	slot   int           // its index in Server.started
	took   time.Duration // its last read
	aside  bool          // it is being read without a slot
	trial  bool          // that read began after another of its file had hung
	// places lists this and the requests that hold the same ticket's place in others' queues.
	// The first to be served ends them all.
	places *[]*request
}

func (r *request) express() bool {
	return r.class == pb.Class_CLASS_WAITED && r.id.Stub.Size <= smallFile
}

func (r *request) share() share {
	switch {
	case r.class == pb.Class_CLASS_TREE:
		return shareTree
	case !r.urgent && r.owner.user == "" && r.owner.job == pb.StoresAccount:
		return shareStores
	case r.class == pb.Class_CLASS_BACKGROUND && r.owner.job == pb.InputsJob:
		return shareInputs
	case !r.urgent:
		return min(share(r.class), shareStream)
	case r.express():
		return shareExpress
	}
	return share(r.class)
}

// sequential is true of a stream's blocks, and of the start of a large file, which a sequential read asks for all at once.
func (r *request) sequential() bool {
	return r.share() == shareStream || r.share() == shareWaited && r.id.Offset() < fileHead
}

// part tells apart the flows of one job.
type part struct {
	session *session
	class   pb.Class
	head    bool
}

func (r *request) part() part { return part{r.session, r.class, r.id.Offset() < fileHead} }

func (s *Server) flow(sh share) *fair.Flow[*request] {
	return s.queue.Child(sh, s.shareWeightLocked(sh))
}

func (s *Server) shareWeightLocked(sh share) float64 {
	switch {
	case sh == shareInputs:
		return s.inputsWeightLocked()
	case sh == shareStream && s.squeezed > longestStart:
		return agedStreamWeight
	case sh == shareStream || sh == shareBackground:
		return shareWeights[sh] * max(s.slowness, 1)
	}
	return shareWeights[sh]
}

// inputsWeightLocked gives the inputs their share, whichever others are busy. Streams always count, so that background work can't take the rest.
func (s *Server) inputsWeightLocked() float64 {
	others := s.shareWeightLocked(shareStream)
	for sh := range shareTree + 1 {
		if sh != shareInputs && sh != shareStream && s.busyLocked(sh) {
			others += s.shareWeightLocked(sh)
		}
	}
	percent := float64(cmp.Or(s.InputsPercent, config.DefaultInputsPercent))
	return others * percent / (100 - percent)
}

// busyLocked counts the flows that are set aside too, since a lone store's window fills with the link's.
func (s *Server) busyLocked(sh share) bool { return s.waiting[sh] > 0 }

func (s *Server) backloggedLocked() bool { return slices.Max(s.waiting[:]) > 0 }

// ageStreamsLocked counts the time for which streams have queued behind other work, and
// forgets it at the same rate. It takes the bytes a second that were sent meanwhile. It ages the other flows too.
func (s *Server) ageStreamsLocked(elapsed time.Duration, rate int64) {
	if s.busyLocked(shareStream) && slices.ContainsFunc([]share{shareWaited, shareExpress, shareLookAhead, shareStores}, s.busyLocked) {
		s.squeezed = min(s.squeezed+elapsed, 2*longestStart)
	} else {
		s.squeezed = max(s.squeezed-elapsed, 0)
	}
	// Only a link that was full all the time shows that it is slow.
	slowness, full := min(fastLink/float64(max(rate, 1)), maxSlowness), s.backloggedLocked()
	if full && s.wasFull || slowness < s.slowness {
		s.slowness = slowness
	}
	s.wasFull = full
	s.queue.SetCredit(int64(shareCredit / max(s.slowness, 1)))
	s.flow(shareStream) // These set the weights.
	s.flow(shareBackground)
	s.flow(shareInputs)
	s.queue.Age(starvedSeconds, fileHead)
}

func (s *Server) jobFlowLocked(sh share, o owner) *fair.Flow[*request] {
	weight, users := s.weightLocked(o.job), s.flow(sh)
	user := users.Child(o.user, weight)
	if len(s.weights) > 0 {
		users.Child(o.user, max(weight, user.Heaviest()))
	}
	switch sh {
	case shareStream:
		users.SetArrears(streamArrears)
		user.SetArrears(streamArrears)
		users.SetLongestWait(streamWait)
		user.SetLongestWait(streamWait)
	case shareWaited:
		user.SetTurn(jobCredit)
	case shareLookAhead:
		user.SetTurn(lookAheadTurn)
	}
	job := user.Child(o.job, weight)
	job.SetTurn(partTurn)
	return job
}

// reweighLocked gives each job its weight, and each user that of their heaviest job.
// So a weight counts against other users too, and more jobs add nothing.
func (s *Server) reweighLocked() {
	for sh := range shareTree {
		s.flow(sh).Reweigh(func(_ any, user *fair.Flow[*request]) float64 {
			user.Reweigh(func(job any, _ *fair.Flow[*request]) float64 { return s.weightLocked(job.(string)) })
			return user.Heaviest()
		})
	}
}

func (s *Server) enqueueBlockLocked(r *request, class pb.Class, o owner, now time.Time) {
	s.enqueueBlocksLocked([]*request{r}, class, o, now)
}

// regainTurn gives a queued stream its last turn back if that went to this block, or to one just after it. Its
// reader has then had nothing from the turn: the block was with a store that failed, and this is a stand-in's request.
func (r *request) regainTurn(now time.Time) {
	last := r.job.sortedBlock
	if gap := last.Index - r.id.Index; r.share() == shareStream && last.Stub == r.id.Stub && gap >= 0 && gap < runGap && now.Sub(r.job.sorted) < sortLasts {
		r.job.sortedBlock = block.ID{}
		r.item.Flow().Charge(-r.cost)
	}
}

// regainTurnsLocked does that for the last blocks that went to a store which has stalled, where another had
// asked for them too, as after an earlier fault. No stand-in's request will come for those.
func (s *Server) regainTurnsLocked(stalled *session, now time.Time) {
	for o, job := range s.ledger.jobs {
		if job.sortedTo != stalled.id {
			continue
		}
		for _, r := range s.streamed[streamKey{o, job.sortedBlock}] {
			r.regainTurn(now)
		}
	}
}

// alsoLocked gives a block that several users or streams wait for a place in one more queue, so that none
// of them waits behind another's backlog.
func (s *Server) alsoLocked(r *request, class pb.Class, o owner, now time.Time) {
	if r.places == nil {
		r.places = &[]*request{r}
	}
	if r.postponed == nil && len(*r.places) <= pb.MaxAlso && s.queued < maxQueued/2 {
		other := &request{session: r.session, ticket: r.ticket, id: r.id, terms: r.terms, cost: r.cost, places: r.places}
		*r.places = append(*r.places, other)
		other.class, other.owner, other.job, other.urgent = class, o, s.ledger.job(o), s.isUrgentLocked(o, class, r.cost)
		s.joinFlowLocked(other, s.partFlowLocked(other), now)
	}
}

// isUrgentLocked charges the owner's allowance if it reports true.
func (s *Server) isUrgentLocked(o owner, class pb.Class, cost int64) bool {
	return class > pb.Class_CLASS_AHEAD && s.allowances.take(o, class, cost)
}

func (s *Server) partFlowLocked(r *request) *fair.Flow[*request] {
	return s.jobFlowLocked(r.share(), r.owner).Child(r.part(), 1)
}

func (s *Server) joinFlowLocked(r *request, flow *fair.Flow[*request], now time.Time) {
	s.enqueueLocked(r, flow, now)
	s.queued++
	if r.sequential() {
		key := streamKey{r.owner, r.id}
		s.streamed[key] = append(s.streamed[key], r)
	}
}

// streamKey has the job, since a restarted store may ask for one job what its stand-in has asked for another.
// Both may also ask for the same job, whose reader can then be waiting on either.
type streamKey struct {
	owner
	id block.ID
}

// earliestLocked returns the block that takes r's turn: the first of the run that its job has
// queued. Requests come through many stores in no order, and on a full link a reader would
// otherwise wait for much of its read-ahead before the block that it needs.
func (s *Server) earliestLocked(r *request, now time.Time) *request {
	if !r.sequential() {
		return r
	} else if now.Sub(r.since) >= sortAfter {
		r.job.sorted = now
	} else if now.Sub(r.job.sorted) > sortLasts {
		return r
	}
	for id, last := r.id, r.id.Index; id.Index > 0 && last-id.Index < runGap; {
		id.Index--
		for _, earlier := range s.streamed[streamKey{r.owner, id}] {
			last = id.Index
			if earlier.session.room() > 0 && earlier.session.diskRoom() > 0 {
				r = earlier
			}
		}
	}
	r.job.sortedBlock, r.job.sortedTo = r.id, r.session.id
	return r
}

func (s *Server) enqueueLocked(r *request, flow *fair.Flow[*request], now time.Time) {
	r.since, r.item = now, flow.Push(r)
	s.ledger.queue(r, 1)
	s.countWaitingLocked(r.share(), 1)
}

func (s *Server) countWaitingLocked(sh share, change int) {
	was := s.busyLocked(sh)
	if s.waiting[sh] += change; was != s.busyLocked(sh) && s.busyLocked(shareInputs) {
		s.flow(shareInputs) // This sets the weight.
	}
}

// withdrawLocked takes out a block that won't be sent from its place.
func (s *Server) withdrawLocked(r *request) {
	s.dequeueLocked(r)
	if r.urgent {
		s.allowances.refund(r.owner, r.class, r.cost)
	}
}

func (s *Server) dequeueLocked(r *request) {
	if places := r.places; places != nil {
		for _, other := range *places {
			if other.places = nil; other != r {
				s.withdrawLocked(other)
			}
		}
	}
	if r.postponed != nil {
		s.postponed.Remove(r.postponed)
		r.postponed = nil
	} else {
		r.item.Remove()
		s.countWaitingLocked(r.share(), -1)
	}
	s.ledger.queue(r, -1)
	if r.session != nil {
		delete(r.session.requests, r.ticket)
		s.queued--
	}
	if r.sequential() {
		key := streamKey{r.owner, r.id}
		if others := slices.DeleteFunc(s.streamed[key], func(other *request) bool { return other == r }); len(others) > 0 {
			s.streamed[key] = others
		} else {
			delete(s.streamed, key)
		}
	}
}
