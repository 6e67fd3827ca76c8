package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// Two stores find what one of them lacks in three steps, each on what the last has left:
//
//  1. They compare the groups' digests, which are in memory.
//  2. They read through a group's IDs, and compare the digests of its parts. A minute of streaming
//     changes every group a little, so without this step a restart would cost a look-up for each block.
//  3. The one offers the blocks of a part, and the other looks each up.
const (
	partBlocks = 16
	maxParts   = place.Groups // in one call
)

// cut is a group, and into how many parts it is divided.
type cut struct {
	group place.Group
	parts int
}

func (c cut) partOf(id block.ID) int { return int(disk.Hash(id) % uint64(c.parts)) }

func (s *commons) digests(c cut) ([]disk.Digest, error) {
	if c.parts == 1 {
		return []disk.Digest{s.disk.Digest(c.group)}, nil
	}
	digests := make([]disk.Digest, c.parts)
	return digests, s.disk.WalkGroup(c.group, func(ids []block.ID) error {
		for _, id := range ids {
			part := &digests[c.partOf(id)]
			part.Count, part.Sum = part.Count+1, part.Sum+disk.Hash(id)
		}
		return nil
	})
}

func (v service) Digests(_ context.Context, request *pb.DigestsRequest) (*pb.DigestsReply, error) {
	if err := v.isMeant(request.Store); err != nil {
		return nil, err
	} else if v.s.disk.Stats().Indexing {
		return nil, status.Error(codes.Aborted, disk.ErrIndexing.Error())
	}
	reply := &pb.DigestsReply{}
	for i, g := range request.Groups {
		if g >= place.Groups || i >= len(request.Parts) || request.Parts[i] == 0 || len(reply.Sums)+int(request.Parts[i]) > maxParts {
			return nil, status.Errorf(codes.InvalidArgument, "ask for some parts of each group, and at most %d in all", maxParts)
		}
		digests, err := v.s.digests(cut{place.Group(g), int(request.Parts[i])})
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		for _, d := range digests {
			reply.Counts, reply.Sums = append(reply.Counts, d.Count), append(reply.Sums, d.Sum)
		}
	}
	return reply, nil
}

// digests returns those of all the parts, end to end.
func (p *peer) digests(ctx context.Context, cuts []cut) (digests []disk.Digest, _ error) {
	ctx, done := p.whileAnswering(ctx)
	defer done()
	request, parts := &pb.DigestsRequest{Store: p.name}, 0
	for _, c := range cuts {
		request.Groups, request.Parts, parts = append(request.Groups, uint32(c.group)), append(request.Parts, uint32(c.parts)), parts+c.parts
	}
	reply, err := p.client.Digests(ctx, request)
	switch {
	case status.Code(err) == codes.Aborted:
		return nil, disk.ErrIndexing
	case err != nil:
		return nil, err
	case len(reply.Counts) != parts || len(reply.Sums) != parts:
		return nil, errors.New("it sent the wrong number of digests")
	}
	for i, count := range reply.Counts {
		digests = append(digests, disk.Digest{Count: count, Sum: reply.Sums[i]})
	}
	return digests, nil
}

// differences gives fn those of this store's blocks in some groups that another store may lack.
// The groups of which it lacks the most come first, since it may not have room for all.
func (rep *repair) differences(ctx context.Context, p *peer, groups []place.Group, fn func([]block.ID) error) error {
	cuts := make([]cut, len(groups))
	for i, g := range groups {
		cuts[i] = cut{g, 1}
	}
	theirs, err := p.digests(ctx, cuts)
	if err != nil {
		return err
	}
	cuts, has := cuts[:0], map[place.Group]float64{}
	for i, g := range groups {
		if own := rep.disk.Digest(g); own != theirs[i] && own.Count > 0 {
			cuts = append(cuts, cut{g, min(1+int(min(own.Count, theirs[i].Count))/partBlocks, maxParts)})
			has[g] = float64(theirs[i].Count) / float64(own.Count)
		}
	}
	slices.SortStableFunc(cuts, func(a, b cut) int { return cmp.Compare(has[a.group], has[b.group]) })
	for len(cuts) > 0 && err == nil {
		n := 0
		for parts := 0; n < len(cuts) && parts+cuts[n].parts <= maxParts; n++ {
			parts += cuts[n].parts
		}
		err, cuts = rep.partDifferences(ctx, p, cuts[:n], fn), cuts[n:]
	}
	return err
}

func (rep *repair) partDifferences(ctx context.Context, p *peer, cuts []cut, fn func([]block.ID) error) error {
	theirs, err := p.digests(ctx, cuts)
	if err != nil {
		return err
	}
	var found []block.ID
	for _, c := range cuts {
		own, err := rep.digests(c)
		if err != nil {
			return err
		}
		err = rep.disk.WalkGroup(c.group, func(ids []block.ID) (err error) {
			found = append(found, slices.DeleteFunc(ids, func(id block.ID) bool { part := c.partOf(id); return own[part] == theirs[part] })...)
			if len(found) >= pb.MaxCallBlocks/2 {
				err, found = fn(found), nil
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return err
		}
		theirs = theirs[c.parts:]
	}
	if len(found) == 0 {
		return nil
	}
	return fn(found)
}
