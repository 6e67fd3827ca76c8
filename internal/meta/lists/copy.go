package lists

import (
	"context"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
)

// Followers spread their calls over all catalog nodes, and each node copies what it is
// asked for. So the lists in use outlive the home node, and nothing else is copied.

// copyTimeout lets a call reach the next home node when one is silent.
const copyTimeout = 4 * time.Second

// startCopy brings a list up to date, and keeps it so while it is live. The caller has the lock.
func (s *Service) startCopy(id uint64) {
	l := s.lists.lists[id]
	if l != nil && l.copying || s.copies == maxCopies {
		return
	} else if l == nil {
		l = s.lists.add(id, 0, time.Now())
	}
	l.copying, s.copies = true, s.copies+1
	request := &pb.FollowRequest{List: id, From: int64(len(l.blocks)), Copy: true}
	go func() {
		for request != nil {
			ctx, cancel := context.WithTimeout(context.Background(), copyTimeout)
			reply, _ := s.home.Follow(ctx, request)
			cancel()
			request = s.takeCopy(l, reply)
		}
	}()
}

// takeCopy adds what a reply has, which is nil after an error, and returns the next request, if any.
func (s *Service) takeCopy(l *readingList, reply *pb.FollowReply) *pb.FollowRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	listed := s.lists.lists[l.id] == l
	blocks, err := readsOf(reply)
	if listed && reply != nil && err == nil && reply.Node != s.id && reply.From <= int64(len(l.blocks)) {
		if len(l.blocks) == 0 {
			s.lists.charge(l, -listCost)
			l.user = reply.User
			s.lists.charge(l, listCost)
		}
		end := int(reply.From)
		for _, length := range reply.Lengths {
			if end += int(length); end > len(l.blocks) && end-int(reply.From) <= len(blocks) {
				s.lists.extend(l, blocks[len(l.blocks)-int(reply.From):end-int(reply.From)])
				l.ragged = true
			}
		}
		l.crowd = reply.Crowd
		l.setReading(reply.Reading)
		if reply.Cold {
			l.coldUntil = time.Now().Add(list.FrontLease)
		}
		s.lists.trim()
		if reply.More || reply.Live {
			return &pb.FollowRequest{List: l.id, From: int64(len(l.blocks)), Copy: true, Proved: l.kept, Reading: l.reading}
		}
	}
	l.copying, s.copies = false, s.copies-1
	l.notify()
	if len(l.blocks) == 0 && s.lists.lists[l.id] == l {
		s.lists.drop(l)
	}
	return nil
}

// readsOf returns what a reply to a catalog node has.
func readsOf(reply *pb.FollowReply) (all []read, err error) {
	ids, err := block.UnpackIDs(reply.GetBlocks())
	if err != nil {
		return nil, err
	}
	names := make([][]byte, len(reply.GetLengths()))
	copy(names, reply.GetNames())
	for i, length := range reply.GetLengths() {
		if length < 0 || int(length) > len(ids) {
			return nil, list.ErrBadSteps
		}
		reads, err := withNames(ids[:length], names[i])
		if err != nil {
			return nil, err
		}
		all, ids = append(all, reads...), ids[length:]
	}
	return all, nil
}
