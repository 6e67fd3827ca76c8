package control

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// BeginMove sets the pins' next hold to the head, and returns them as they then
// are. The source keeps that snapshot from now on, so the move may take any time.
// Pins that have ended, or whose hold is the head, are left out. A move keeps its number
// until it arrives or is abandoned, so any leader's next try finds what the last has kept.
func (n *Node) BeginMove(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error) {
	return n.beginMove(ctx, pins, false, toHead)
}

// BeginRescue is BeginMove for pins whose holds are gone. A move that a restore may have
// overtaken gets a new number, or AbandonRescue would spare all that this try adds.
func (n *Node) BeginRescue(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error) {
	return n.beginMove(ctx, pins, true, toHead)
}

func toHead(hold, head uint64) (next uint64, moves bool) { return head, hold < head }

// BeginWholeMove is BeginMove for pins on the head. They get no next hold, so the stores must keep all of their files.
func (n *Node) BeginWholeMove(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error) {
	return n.beginMove(ctx, pins, false, func(hold, head uint64) (uint64, bool) { return 0, hold == head })
}

func (n *Node) beginMove(ctx context.Context, pins []*pb.Pin, rescue bool, route func(hold, head uint64) (next uint64, moves bool)) (moving []*pb.Pin, err error) {
	// The source needs the room of a pin's own snapshot. An evacuated pin ends only if the stores lack room for it.
	if err := n.EndOverdue(ctx, slices.DeleteFunc(slices.Clone(pins), func(pin *pb.Pin) bool { return pin.Hold != pin.Snapshot.GetNumber() })); err != nil {
		return nil, err
	}
	for some := range slices.Chunk(pins, batch) {
		before := len(moving)
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			head := getHead(tx).Number
			moving = moving[:before]
			for _, asked := range some {
				pin := getPin(tx, asked.Id)
				if pin == nil {
					continue
				}
				if superseded(tx, pin) {
					end(tx, pin, false)
				} else if next, moves := route(pin.Hold, head); moves {
					if rescue && pin.Move < rememberedFrom(tx) {
						pin.Move = 0
					}
					setRoute(pin, next, revision(tx))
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

// setRoute gives a move that follows a whole one a number of its own, so that the rest of that can be freed.
func setRoute(pin *pb.Pin, next uint64, now int64) {
	pin.NextHold, pin.Move = next, cmp.Or(pin.Move, now)
	if next == 0 {
		pin.WholeMove = pin.Move
	} else if pin.Move == pin.WholeMove {
		pin.Move = now
	}
}

// EndMove takes what BeginMove returned. If the pins have arrived they get their next
// hold as their hold, and otherwise they give it up.
func (n *Node) EndMove(ctx context.Context, moving []*pb.Pin, arrived, lostFiles bool) error {
	if !arrived {
		return n.endTry(ctx, moving, func(*quorum.Tx, *pb.Pin) {})
	}
	left := map[string]*pb.Pin{} // their own snapshots, by id
	err := n.relyOnTry(ctx, moving, func(tx *quorum.Tx, pin *pb.Pin) {
		pin.KeptWhole, pin.FirstCopied, pin.FirstCopies, pin.CopiedTo = pin.NextHold == 0, false, nil, 0
		if pin.NextHold != 0 {
			if pin.WholeMove != 0 {
				pin.WholeMove, pin.Abandoned = 0, &pb.Moves{After: pin.Moved, Last: pin.Move - 1}
			}
			// A pin that leaves its own snapshot with all of its files has lost none after all.
			pin.LostFiles = lostFiles || pin.LostFiles && pin.Hold > pin.Snapshot.GetNumber()
			if pin.Hold == pin.Snapshot.GetNumber() {
				left[pin.Id] = pin
			}
			pin.Hold, pin.NextHold, pin.Move, pin.Moved = pin.NextHold, 0, 0, revision(tx)
		}
	})
	if err != nil {
		return err
	}
	for _, pin := range left {
		slog.Info("a pin was evacuated", "id", pin.Id, "name", pin.Name, "user", pin.Owner.GetUser(),
			"snapshot", pin.Snapshot.GetNumber(), "hold", pin.Hold, "lost_files", pin.LostFiles)
	}
	return nil
}

// AbandonMove is EndMove for pins that haven't arrived, and whose holds the source has just seen whole. The stores
// may then free all that any try has kept for them since they got their holds, but for what is whole.
func (n *Node) AbandonMove(ctx context.Context, moving []*pb.Pin) error {
	return n.endTry(ctx, moving, func(tx *quorum.Tx, pin *pb.Pin) { abandon(tx, pin, pin.Moved) })
}

// AbandonRescue is AbandonMove for pins whose holds are gone. It spares the moves from before what
// may have been a restore, since the pins may have forgotten that those have the only copies.
func (n *Node) AbandonRescue(ctx context.Context, moving []*pb.Pin) error {
	return n.endTry(ctx, moving, func(tx *quorum.Tx, pin *pb.Pin) { abandon(tx, pin, max(pin.Moved, rememberedFrom(tx))) })
}

func abandon(tx *quorum.Tx, pin *pb.Pin, after int64) {
	if pin.KeptWhole { // That move had a lower number.
		after = max(after, pin.Move-1)
	}
	pin.Move, pin.Abandoned = 0, &pb.Moves{After: after, Last: revision(tx)}
}

// NoteFirstCopies records that this try has one copy of all that the pins would lose. That replaces any earlier try's.
// Their other files are in the next hold, which therefore stays until a later try has done as much.
func (n *Node) NoteFirstCopies(ctx context.Context, moving []*pb.Pin) error {
	return n.relyOnTry(ctx, moving, func(tx *quorum.Tx, pin *pb.Pin) {
		pin.FirstCopied, pin.FirstCopies, pin.CopiedTo = false, &pb.Moves{After: pin.Move - 1, Last: revision(tx)}, pin.NextHold
	})
}

// NoteChangesCopied records that the pins' first copies have gained, under their own numbers, all that the next hold lacks. The try goes on.
func (n *Node) NoteChangesCopied(ctx context.Context, moving []*pb.Pin) error {
	return n.relyOnTry(ctx, moving, func(_ *quorum.Tx, pin *pb.Pin) { pin.CopiedTo = pin.NextHold })
}

// ExtendFirstCopies ends a try that has added to those copies all that the next hold lacks.
func (n *Node) ExtendFirstCopies(ctx context.Context, moving []*pb.Pin) error {
	return n.relyOnTry(ctx, moving, ending(func(tx *quorum.Tx, pin *pb.Pin) {
		extendFirstCopies(tx, pin)
		pin.Move = 0
	}))
}

// PauseFirstCopies is ExtendFirstCopies for a try that is to begin again at once. It keeps its number, and so its labels.
func (n *Node) PauseFirstCopies(ctx context.Context, moving []*pb.Pin) error {
	return n.relyOnTry(ctx, moving, ending(extendFirstCopies))
}

func extendFirstCopies(tx *quorum.Tx, pin *pb.Pin) {
	pin.FirstCopies = cmp.Or(pin.FirstCopies, &pb.Moves{After: pin.Move - 1}) // Otherwise it has inherited them.
	pin.FirstCopies.Last, pin.CopiedTo = revision(tx), pin.NextHold
}

// NoteAllCopied ends a try that has one copy of all that the pins can reach, so that they need no later snapshot.
// It replaces their earlier first copies only if it could read every block.
func (n *Node) NoteAllCopied(ctx context.Context, moving []*pb.Pin, allRead bool) error {
	return n.relyOnTry(ctx, moving, ending(func(tx *quorum.Tx, pin *pb.Pin) {
		if !allRead && pin.HasCopiedAll() { // Or each try would add its labels.
			abandon(tx, pin, max(pin.Moved, rememberedFrom(tx)))
			return
		} else if allRead || pin.FirstCopies == nil {
			pin.FirstCopies = &pb.Moves{After: pin.Move - 1}
		}
		pin.FirstCopies.Last, pin.CopiedTo, pin.Move = revision(tx), 0, 0
	}))
}

// endTry is for a change by which no pin comes to rely on labels.
func (n *Node) endTry(ctx context.Context, moving []*pb.Pin, change func(*quorum.Tx, *pb.Pin)) error {
	return inBatches(ctx, n, moving, func(tx *quorum.Tx, begun *pb.Pin) { changeIfTrying(tx, begun, ending(change)) })
}

func ending(change func(*quorum.Tx, *pb.Pin)) func(*quorum.Tx, *pb.Pin) {
	return func(tx *quorum.Tx, pin *pb.Pin) {
		change(tx, pin)
		pin.NextHold = 0
	}
}

// changeIfTrying leaves a pin alone if its holds or its move have changed since: the source
// or the stores may have released what they were.
func changeIfTrying(tx *quorum.Tx, begun *pb.Pin, change func(*quorum.Tx, *pb.Pin)) {
	if pin := getPin(tx, begun.Id); pin != nil && pin.Hold == begun.Hold && pin.NextHold == begun.NextHold && pin.Move == begun.Move {
		change(tx, pin)
		tx.Put(pinPrefix+pin.Id, pin)
	}
}
