package link

import (
	"encoding/binary"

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
	found := r.referable && r.class != pb.Class_CLASS_WAITED && audience.Known && len(data) >= sent.MinLength && !r.id.IsMap()
	if !found && r.digest == nil {
		return reply{}, false
	}
	digest := block.DigestOf(data)
	if r.digest != nil && digest == *r.digest {
		return reply{ticket: r.ticket, err: errSame}, true
	}
	first := block.ID{}
	first.Stub.Size, first.Stub.Version.Tag = 1<<20, binary.BigEndian.Uint64(digest[:])
	if !audience.Public {
		first.Stub.Version.Number = audience.Guards ^ uint64(audience.Owner)<<2 | 2
	}
	return reply{ticket: r.ticket, err: errReferred, referral: &block.Referral{First: first, Digest: digest}}, found
}
