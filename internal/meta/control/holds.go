package control

import (
	"context"
	"slices"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// BeginMove sets the pins' next hold to the head, and returns them as they then
// are. The source keeps that snapshot from now on, so the move may take any time.
// Pins that have ended, or whose hold is the head, are left out.
func (n *Node) BeginMove(ctx context.Context, pins []*pb.Pin) (moving []*pb.Pin, err error) {
	for some := range slices.Chunk(pins, batch) {
		before := len(moving)
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			head := getHead(tx).Number
			moving = moving[:before]
			for _, asked := range some {
				if pin := getPin(tx, asked.Id); pin != nil && pin.Hold < head {
					pin.NextHold = head
					tx.Put(pinPrefix+pin.Id, pin)
					moving = append(moving, pin)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return moving, nil
}

// EndMove takes what BeginMove returned. The pins that have arrived get their next
// hold as their hold, and the others give it up. A pin whose holds have changed
// since is left alone: the source may have released what they were.
func (n *Node) EndMove(ctx context.Context, moving []*pb.Pin, outcome func(*pb.Pin) (arrived, lostFiles bool)) error {
	for some := range slices.Chunk(moving, batch) {
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			for _, begun := range some {
				pin := getPin(tx, begun.Id)
				if pin == nil || pin.Hold != begun.Hold || pin.NextHold != begun.NextHold {
					continue
				}
				switch arrived, lostFiles := outcome(begun); {
				case !arrived:
				case pin.Hold > pin.Snapshot.GetNumber():
					pin.Hold, pin.LostFiles = pin.NextHold, pin.LostFiles || lostFiles
				case lostFiles && !pin.LostFiles:
					// The source may only have lost sight of the snapshot, so the pin goes on
					// claiming it. It moves if the source finds it, and asks again.
					pin.LostFiles = true
				default:
					pin.Hold, pin.LostFiles = pin.NextHold, lostFiles
				}
				pin.NextHold = 0
				tx.Put(pinPrefix+pin.Id, pin)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
