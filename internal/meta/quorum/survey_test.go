package quorum

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"farsnap/internal/rpc/pb"
)

// Package control tests whole clusters. These tests cover the decisions.

func seats(names ...string) (all []*pb.Seat) {
	for _, name := range names {
		all = append(all, &pb.Seat{Name: name, Address: name + ":1"})
	}
	return all
}

// surveyBy is what self hears when the others answer.
func surveyBy(self *pb.Standing, listed []*pb.Seat, answers ...*pb.Standing) *survey {
	s := &survey{self: self, answers: map[string]*pb.Standing{self.Seat.Address: self}}
	for _, seat := range listed {
		s.listed = append(s.listed, seat.Address)
	}
	for _, a := range answers {
		s.answers[a.Seat.Address] = a
	}
	return s
}

func TestOnlyTheNewestLogFoundsAndOnlyIfAllHaveStopped(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := seats("a", "b", "c", "d", "e")[:rapid.IntRange(1, 5).Draw(t, "nodes")]
		var answers []*pb.Standing
		allStopped := true
		age := func(s *pb.Standing) string { return fmt.Sprint(s.Epoch, s.Term, s.Index) }
		for _, seat := range all {
			s := &pb.Standing{Seat: seat, Epoch: rapid.Int64Range(0, 2).Draw(t, "epoch")}
			if s.Epoch > 0 {
				s.Term, s.Index = rapid.Uint64Range(1, 2).Draw(t, "term"), rapid.Uint64Range(1, 3).Draw(t, "index")
				s.Roster = &pb.Roster{Seats: all}
			}
			switch rapid.IntRange(0, 11).Draw(t, "fault") {
			case 10:
				allStopped = false
				continue // silent
			case 11:
				allStopped, s.Phase = false, pb.Standing_Phase(rapid.Int32Range(1, 3).Draw(t, "phase"))
			}
			answers = append(answers, s)
		}
		founders := 0
		for _, self := range answers {
			roster := surveyBy(self, all, answers...).founding()
			if roster == nil || self.Phase != pb.Standing_PHASE_STOPPED {
				continue
			}
			founders++
			require.True(t, proto.Equal(&pb.Roster{Seats: all}, &pb.Roster{Seats: roster.Seats}))
			for _, other := range answers {
				require.GreaterOrEqual(t, age(self), age(other))
			}
		}
		require.Equal(t, map[bool]int{true: 1}[allStopped], founders)
	})
}

func TestFoundingAndTheConfig(t *testing.T) {
	abc := seats("a", "b", "c")
	empty := func(seat *pb.Seat) *pb.Standing { return &pb.Standing{Seat: seat} }
	require.Nil(t, surveyBy(empty(seats("0")[0]), abc, empty(abc[0]), empty(abc[1]), empty(abc[2])).founding(),
		"a node that is being added doesn't set the site up")

	restored := &pb.Standing{Seat: abc[0], Epoch: 1, Roster: &pb.Roster{Seats: abc[:1]}}
	require.Nil(t, surveyBy(restored, abc).founding(), "its disk is from before b and c were added")
	restored.Roster.Retired = abc[1:]
	require.NotNil(t, surveyBy(restored, abc).founding(), "the config may still list retired nodes")
}

func TestAMemberStopsOnlyOnProof(t *testing.T) {
	abc := seats("a", "b", "c")
	roster, voters := &pb.Roster{Seats: abc}, map[string]uint64{"a": 1, "b": 2, "c": 3}
	self := &pb.Standing{Seat: abc[0], Epoch: 1, MemberId: 1, Phase: pb.Standing_PHASE_SERVING}
	b, c := &pb.Standing{Seat: abc[1]}, &pb.Standing{Seat: abc[2]}
	require.NoError(t, surveyBy(self, abc).doomed(1, voters, roster), "both may be only cut off")
	require.NoError(t, surveyBy(self, abc, b).doomed(1, voters, roster), "c may be only paused")
	require.Error(t, surveyBy(self, abc, b, c).doomed(1, voters, roster))
	b.GivenUp = []string{"c"}
	require.Error(t, surveyBy(self, abc, b).doomed(1, voters, roster))
}

func TestAFounderThatFailsPassesTheTurnOn(t *testing.T) {
	abc := seats("a", "b", "c")
	old, newest := &pb.Roster{Seats: abc}, &pb.Roster{Seats: []*pb.Seat{abc[0], abc[2]}, Retired: abc[1:2], Revision: 1}
	a := &pb.Standing{Seat: abc[0], Epoch: 1, Index: 9, Roster: newest, FailedFoundings: 1}
	b, c := &pb.Standing{Seat: abc[1], Epoch: 1, Index: 8, Roster: old}, &pb.Standing{Seat: abc[2], Epoch: 1, Index: 7, Roster: old}
	require.Nil(t, surveyBy(a, abc, b, c).founding())
	require.Nil(t, surveyBy(b, abc, a, c).founding(), "the newest log has it retired")
	require.Len(t, surveyBy(c, abc, a, b).founding().GetSeats(), 2, "it founds on the newest log's roster")
	c.FailedFoundings = 1
	require.NotNil(t, surveyBy(a, abc, b, c).founding())
}

func TestTheNodeThatTheRestartedWaitForIsNamed(t *testing.T) {
	abc := seats("a", "b", "c")
	stopped := func(i int) *pb.Standing {
		return &pb.Standing{Seat: abc[i], Epoch: 1, Roster: &pb.Roster{Seats: abc, Revision: 1}}
	}
	for _, leading := range []bool{false, true} {
		hung := stopped(2)
		hung.Phase, hung.OutOfTouch, hung.Leading = pb.Standing_PHASE_SERVING, true, leading
		problems := (&Member{}).reportOn(surveyBy(stopped(0), abc, stopped(1), hung)).Problems
		require.Len(t, problems, 1)
		require.Contains(t, problems[0].Remedy, "retire --dead c")
	}
}

func TestARetiredNodeThatRunsAndIsListedIsNamed(t *testing.T) {
	ab := seats("a", "b")
	a := &pb.Standing{Seat: ab[0], Epoch: 1, Phase: pb.Standing_PHASE_SERVING, Leading: true, Roster: &pb.Roster{Seats: ab[:1], Retired: ab[1:], Revision: 2}}
	b := &pb.Standing{Seat: ab[1], Epoch: 1, Roster: &pb.Roster{Seats: ab, Revision: 1}, Failure: errRetired("b").Error()}
	require.Empty(t, (&Member{}).reportOn(surveyBy(a, ab)).Problems)
	problems := (&Member{}).reportOn(surveyBy(a, ab, b)).Problems
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].What, `"b" has been retired`)
}
