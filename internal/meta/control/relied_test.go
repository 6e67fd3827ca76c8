package control

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/meta/pinset"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestWhichPinsRelyOnARange(t *testing.T) {
	const forgotten, recent = 50, 150 // moves from before the last restart, and since
	span := &pb.Span{Epoch: 100, Last: 200}
	for name, c := range map[string]struct {
		pin             *pb.Pin
		move            int64
		firstCopy       bool
		incomplete      bool
		relies, unknown bool
	}{
		"moving":                        {pin: &pb.Pin{Move: 140}, move: recent, relies: true},
		"arrived":                       {pin: &pb.Pin{Moved: 160}, move: recent, relies: true},
		"arrived, so it has two copies": {pin: &pb.Pin{Moved: 160}, move: recent, firstCopy: true},
		"at rest since before":          {pin: &pb.Pin{Moved: 140}, move: recent},
		"perhaps restored":              {pin: &pb.Pin{}, move: forgotten, relies: true},
		"of a later history":            {pin: &pb.Pin{}, move: 250, relies: true},
		"abandoned":                     {pin: &pb.Pin{Move: 170, Abandoned: &pb.Moves{Last: 160}}, move: recent},
		"but for its first copy":        {pin: &pb.Pin{Abandoned: &pb.Moves{Last: 160}, FirstCopies: &pb.Moves{Last: 155}}, move: recent, firstCopy: true, relies: true},
		"another user's":                {pin: &pb.Pin{Move: 140, Owner: &pb.Owner{Uid: 1}}, move: recent},
		"another subtree":               {pin: &pb.Pin{Move: 140, Subtree: []byte("env")}, move: recent},
		"one of its subtrees":           {pin: &pb.Pin{Move: 140, Subtree: []byte(tree.JoinSubtrees("data", "env"))}, move: recent, relies: true},
		"too new":                       {pin: &pb.Pin{Move: 140, Snapshot: &pb.Snapshot{Number: 7}}, move: recent},
		"too old":                       {pin: &pb.Pin{Move: 140, Snapshot: &pb.Snapshot{Number: 3}}, move: recent},
		"others may be missing":         {pin: &pb.Pin{}, move: recent, incomplete: true, unknown: true},
		"but not from this try":         {pin: &pb.Pin{Abandoned: &pb.Moves{Last: 160}}, move: recent, incomplete: true},
		"as they may from an older":     {pin: &pb.Pin{Abandoned: &pb.Moves{Last: 160}}, move: forgotten, incomplete: true, unknown: true},
	} {
		if c.pin.Id = "job"; c.pin.Snapshot == nil {
			c.pin.Snapshot = &pb.Snapshot{Number: 5}
		}
		if c.pin.Subtree == nil {
			c.pin.Subtree = []byte("data")
		}
		claim := &pb.RangeClaim{Subtree: tree.HashSubtree("data"), First: 4, Last: 6, Move: c.move, FirstCopy: c.firstCopy}
		reply := relied(pinset.Of(c.pin), []*pb.RangeClaim{claim}, span, !c.incomplete)
		assert.Equal(t, []uint64{map[bool]uint64{true: 5}[c.relies]}, reply.Newest, name)
		assert.Equal(t, []bool{c.unknown}, reply.Unknown, name)
	}
}
