package link

import (
	"context"
	"time"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/sent"
)

// A referral that fails costs a round trip. So each that keeps a reader waiting has its job's next
// sentAfterMiss such blocks sent outright, up to maxOutright. A job that reads a rebuilt environment
// file by file, after the stores have dropped the old one, then takes a ninth longer and not twice as long.
const sentAfterMiss, maxOutright = 8, 64

// Audienced is a driver.Reader that knows who may get at its file. Any other's blocks are always sent.
type Audienced interface {
	Audience() access.Audience
}

// terms say what will do in place of a request's frame.
type terms struct {
	digest    *block.Digest // of what the store has already, if anything
	referable bool
	missed    *block.ID // to which it was referred in vain
}

func termsOf(ask *pb.LinkAsk, missed []block.ID, i int) terms {
	t := terms{referable: ask.Referable}
	if len(ask.Digests) > 0 {
		t.digest = (*block.Digest)(ask.Digests[i*block.DigestSize:])
	}
	if len(missed) > 0 {
		t.missed = &missed[i]
	}
	return t
}

// spare returns an answer without the block's bytes, if the destination should have them already.
func (s *Server) spare(r *request, data []byte, audience access.Audience) (_ reply, ok bool) {
	if block.IsZeros(data) { // Its frame is shorter than a referral.
		return reply{}, false
	}
	waited := r.class == pb.Class_CLASS_WAITED
	if waited && r.missed != nil && r.job.outright.Load() < maxOutright {
		r.job.outright.Add(sentAfterMiss)
	}
	read := sent.Block{ID: r.id, Data: data, Audience: audience, Destination: r.session.destination}
	first, found := s.sent.First(read, time.Now(), func(first block.ID) bool {
		if r.missed != nil {
			return r.referable && first != *r.missed
		} else if waited && r.job.outright.Load() > 0 {
			r.job.outright.Add(-1)
			return false
		}
		return r.referable
	})
	if found && !s.StillMatch(first, read) { // That may wait, so it isn't asked under the table's lock.
		_, found = s.sent.First(read, time.Now(), func(block.ID) bool { return false }) // This block takes its place.
	}
	if !found && r.digest == nil {
		return reply{}, false
	}
	digest := block.DigestOf(data)
	if r.digest != nil && digest == *r.digest {
		return reply{ticket: r.ticket, err: errSame}, true
	}
	return reply{ticket: r.ticket, err: errReferred, referral: &block.Referral{First: first.ID, Digest: digest}}, found
}

// Sent implements pb.LinkServer.
func (s service) Sent(ctx context.Context, request *pb.LinkNews) (*pb.LinkNews, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	notes, next := s.sent.News(ctx, request.Next)
	return &pb.LinkNews{Notes: notes, Next: next}, ctx.Err()
}

// Learn takes another machine's answer to Sent.
func (s *Server) Learn(news *pb.LinkNews) { s.sent.Learn(news.Notes) }
