package link

import (
	"crypto/rand"
	"errors"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// errSame stands in for a frame whose contents the store has already.
var errSame = errors.New("the block has the request's digest")

// errReferred stands in for one whose contents the destination has been sent as another block.
var errReferred = errors.New("the block is a copy")

// errPadding stands in for a batch's worth of bytes that answer no ticket.
var errPadding = errors.New("padding")

// reply is the answer to one ticket.
type reply struct {
	ticket   uint64
	frame    mem.Buffer
	err      error
	referral *block.Referral // with errReferred
}

// size counts an error as a header, so that a flood of them also fills the window.
func (r reply) size() int64 {
	if errors.Is(r.err, errStillDoubt) {
		return 0 // Nothing is sent.
	} else if errors.Is(r.err, errPadding) {
		return batchSize
	} else if errors.Is(r.err, errReferred) {
		return block.ReferralSize
	} else if r.err != nil {
		return block.HeaderSize
	}
	return int64(r.frame.Len())
}

// replies is a pb.LinkReplies that is sent from its frames' own buffers.
type replies []reply

// Buffers implements wire.Encoded, and hands the frames over.
func (rs replies) Buffers() mem.BufferSlice {
	rest, encoded := &pb.LinkReplies{}, make(mem.BufferSlice, 0, 2*len(rs)+1)
	for _, r := range rs {
		switch {
		case r.err == nil:
			rest.Tickets = append(rest.Tickets, r.ticket)
			header := protowire.AppendVarint(protowire.AppendTag(nil, pb.LinkFramesField, protowire.BytesType), uint64(r.frame.Len()))
			encoded = append(encoded, mem.SliceBuffer(header), r.frame)
		case errors.Is(r.err, driver.ErrGone):
			rest.Gone = append(rest.Gone, r.ticket)
		case errors.Is(r.err, errPadding):
			rest.Padding = make([]byte, batchSize)
			_, _ = rand.Read(rest.Padding) // A tunnel may compress. It never fails.
		case errors.Is(r.err, errSame):
			rest.Same = append(rest.Same, r.ticket)
		case errors.Is(r.err, errReferred):
			rest.Referred, rest.Referrals = append(rest.Referred, r.ticket), r.referral.Append(rest.Referrals)
		case errors.Is(r.err, errDoubt):
			rest.Doubted = append(rest.Doubted, r.ticket)
		default:
			rest.Failed = append(rest.Failed, r.ticket)
		}
	}
	tickets, _ := proto.Marshal(rest) // only a string could fail
	return append(encoded, mem.SliceBuffer(tickets))
}
