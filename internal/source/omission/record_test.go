package omission

import (
	"fmt"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

var names = []*pb.WrongName{{Path: []byte("a/b"), Parent: 2, Ino: 3}}

func spans(r *Record) (all []string) {
	for _, o := range r.Omissions {
		all = append(all, fmt.Sprint(o.First, o.Last, len(o.Names), o.Whole))
	}
	return all
}

func TestDoubtsLastUntilASnapshotMendsThem(t *testing.T) {
	r := &Record{Clean: 1}
	r.Failed(5, "found", []*pb.Omission{{First: 2, Last: 3}, {First: 4, Last: 5, Names: names}, {First: 6, Last: 7, Names: names}}, driver.Doubts{Inos: []tree.Ino{3}})
	found := pb.LastFound(r.Omissions)
	r.Failed(4, "again", []*pb.Omission{{First: 4, Last: 4, Names: names}}, driver.Doubts{Inos: []tree.Ino{3, 2}})
	require.Equal(t, []string{"4 7 1 false"}, spans(r))
	require.Equal(t, found, pb.LastFound(r.Omissions), "a repeat is no news")
	r.Passed(3)
	require.Equal(t, []tree.Ino{2, 3}, r.Doubts.Inos)

	r.NoteMended(8, false)
	r.Passed(3)
	require.False(t, r.Doubts.Any())
	require.NotEmpty(t, r.Found)
	r.Passed(8)
	require.Empty(t, r.Found)

	r.Failed(7, "late", nil, driver.Doubts{All: true})
	require.False(t, r.Doubts.Any(), "a later snapshot has passed")
	require.False(t, r.Forget(7))
	require.True(t, r.Forget(8))
}

func TestTheRecordIsBounded(t *testing.T) {
	r, doubts := &Record{}, driver.Doubts{}
	for ino := range tree.Ino(maxDoubts + 1) {
		doubts.Inos = append(doubts.Inos, ino)
	}
	r.Failed(1, "found", []*pb.Omission{{First: 1, Last: 1, Names: []*pb.WrongName{{Path: make([]byte, maxBytes)}}}}, doubts)
	require.Equal(t, []string{"1 1 0 true"}, spans(r))
	require.Equal(t, driver.Doubts{All: true}, r.Doubts)
}

func TestFrozenRecord(t *testing.T) {
	want := Record{
		Clean: 1, At: time.Unix(1, 2).UTC(), Found: "found", Mended: 2, Suspects: []uuid.UUID{{1}}, Doubts: driver.Doubts{Inos: []tree.Ino{2, 3}, All: true},
		Omissions: []*pb.Omission{{First: 2, Last: 3, FoundUnixNanos: 4, Names: []*pb.WrongName{{Path: []byte("a/b"), Parent: 2, Ino: 3, Below: true}}}},
	}
	r, err := Load("testdata/record-1")
	require.NoError(t, err)
	require.Equal(t, want, r)

	want.Omissions[0].Names[0].Listed = true
	frozen.Format{
		Write: func(t *testing.T, dir string) { require.NoError(t, want.Save(dir)) },
		Read: func(t *testing.T, dir string) error {
			r, err := Load(dir)
			if err == nil {
				require.Equal(t, want, r)
			}
			return err
		},
		Supersede: frozen.StateFile(recordFile, recordFormat),
	}.Test(t)
}
