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

// EndMove takes what BeginMove returned. If the pins have arrived they get their next
// hold as their hold, and otherwise they give it up. A pin whose holds have changed
// since is left alone: the source may have released what they were.
func (n *Node) EndMove(ctx context.Context, moving []*pb.Pin, arrived, lostFiles bool) error {
	for some := range slices.Chunk(moving, batch) {
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			for _, begun := range some {
				pin := getPin(tx, begun.Id)
				if pin == nil || pin.Hold != begun.Hold || pin.NextHold != begun.NextHold {
					continue
				}
				if arrived {
					// A pin that leaves its own snapshot with all of its files has lost none after all.
					pin.LostFiles = lostFiles || pin.LostFiles && pin.Hold > pin.Snapshot.GetNumber()
					pin.Hold = pin.NextHold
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
