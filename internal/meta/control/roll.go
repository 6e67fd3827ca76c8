package control

import (
	"context"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// rollKey has the source's list of destinations, which some sources can lose with their directories.
const rollKey = quorum.Quiet + "roll"

// Roll returns what KeepRoll was last given.
func (n *Node) Roll(ctx context.Context) ([]string, error) {
	kept := &pb.SyncReply{}
	err := n.member.Do(ctx, func(tx *quorum.Tx) error { tx.Get(rollKey, kept); return nil })
	return kept.Roll, err
}

// KeepRoll takes the roll of a pb.SyncReply.
func (n *Node) KeepRoll(ctx context.Context, roll []string) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error { tx.Put(rollKey, &pb.SyncReply{Roll: roll}); return nil })
}
