package omission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

var names = []*pb.WrongName{{Path: []byte("a/b"), Parent: 2, Ino: 3}}

func spans(r *Record) (all []string) {
	for _, o := range r.Omissions {
		all = append(all, fmt.Sprint(o.First, o.Last, len(o.Names), o.Whole))
	}
	return all
}

func TestAnOmissionLastsUntilTheScan(t *testing.T) {
	r := &Record{Clean: 1}
	r.Failed(5, "found", []*pb.Omission{{First: 2, Last: 3}, {First: 4, Last: 5, Names: names}}, 1)
	require.True(t, r.Extend(6))
	r.Scanned(7, 8)
	require.False(t, r.Extend(9))
	require.Equal(t, []string{"4 7 1 false"}, spans(r))

	r.Failed(4, "again", []*pb.Omission{{First: 4, Last: 4, Names: names}}, 8)
	require.Nil(t, r.Unmended, "a snapshot from before the scan needs no other")
	require.False(t, r.Forget(7))
	require.Equal(t, []string{"4 7 1 false"}, spans(r))
	require.True(t, r.Forget(8))
}

func TestAScanDuringTheAuditIsSpared(t *testing.T) {
	r := &Record{}
	r.Scanned(5, 6)
	r.Failed(5, "found", []*pb.Omission{{First: 2, Last: 5, Whole: true}, {First: 6, Last: 6, Whole: true}}, 1)
	require.Equal(t, []string{"2 5 0 true"}, spans(r))
}

func TestTheNamesAreBounded(t *testing.T) {
	r := &Record{}
	r.Failed(1, "found", []*pb.Omission{{First: 1, Last: 1, Names: []*pb.WrongName{{Path: make([]byte, maxBytes)}}}}, 0)
	require.Equal(t, []string{"1 1 0 true"}, spans(r))
}

func TestFrozenRecord(t *testing.T) {
	o := &pb.Omission{First: 2, Last: 3, Names: []*pb.WrongName{{Path: []byte("a/b"), Parent: 2, Ino: 3}}}
	r, err := Load("testdata/record-1")
	require.NoError(t, err)
	require.Equal(t, Record{Clean: 1, At: time.Unix(1, 2).UTC(), Found: "found", Omissions: []*pb.Omission{o}, Unmended: o}, r)
}
