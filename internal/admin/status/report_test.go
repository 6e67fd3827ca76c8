package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

func snapshotAt(number uint64, taken time.Duration) *pb.Snapshot {
	return &pb.Snapshot{Number: number, TakenUnixNanos: int64(taken)}
}

func surveyed(reports ...*pb.ReplicaReport) *Report {
	survey := &pb.SiteSurvey{}
	for _, report := range reports {
		survey.Catalogs = append(survey.Catalogs, &pb.CatalogAnswer{Member: &pb.Member{}, Report: report})
	}
	r := newReport()
	r.fromSurvey(survey)
	return r
}

func TestTheMajoritysHeadAndTheFreshestWordOfTheSourceCount(t *testing.T) {
	cutOff := &pb.ReplicaReport{Leading: true, Head: snapshotAt(3, 0), Source: &pb.SourceReport{Newest: snapshotAt(9, 100*time.Second)}}
	sound := &pb.ReplicaReport{
		Control: &pb.ControlReport{Available: true}, Head: snapshotAt(7, 60*time.Second),
		Source: &pb.SourceReport{Newest: snapshotAt(8, 70*time.Second)}, SourceAgeSeconds: 30,
	}
	r := surveyed(cutOff, sound)
	assert.EqualValues(t, 7, r.Head.Number)
	assert.EqualValues(t, 40, r.LagSeconds)
	assert.Contains(t, r.Facts(), Fact{"Lag", "40s behind snapshot 9"})

	r = surveyed(sound)
	assert.Contains(t, r.Facts(), Fact{"Lag", "unknown"}, "the source's word is old")
	assert.Nil(t, r.Link)
}

func TestANodeThatHasNotReadTheHeadDoesNotCallItZero(t *testing.T) {
	assert.Nil(t, surveyed(&pb.ReplicaReport{}).Head)
	assert.Equal(t, &Snapshot{}, surveyed(&pb.ReplicaReport{Control: &pb.ControlReport{Available: true}}).Head)
}

// An operator who restarts the nodes in turn goes on when there is no problem.
func TestANodeWithoutAVoteIsAProblem(t *testing.T) {
	node := func(name, state string, available bool) *pb.ReplicaReport {
		return &pb.ReplicaReport{
			Node: name, Catalogs: []*pb.CatalogNodeReport{{}},
			Control: &pb.ControlReport{Available: available, Catalogs: []*pb.CatalogHealth{{Name: name, State: state}}},
		}
	}
	leader := node("a", Leader, true)
	assert.Empty(t, surveyed(leader, node("b", "follower", true)).Problems)
	for _, state := range []string{"waiting", "joining", ""} {
		problems := surveyed(leader, node("b", state, false)).Problems
		require.Len(t, problems, 1, state)
		assert.Contains(t, problems[0].What, `"b" has no vote`)
	}
	assert.Empty(t, surveyed(node("a", "waiting", false), node("b", "waiting", false)).Problems, "the nodes' own reports say why")
}

func TestTimeLeftDiscountsWhatWasResumed(t *testing.T) {
	// Half is done, and this attempt brought a tenth in 10 s.
	transfer := &pb.TransferReport{To: 1, Bytes: 100, ResumedBytes: 400, Records: 50, TotalRecords: 100, Seconds: 10}
	r := surveyed(&pb.ReplicaReport{Node: "a", Transfer: transfer})
	require.NotNil(t, r.Transfer)
	assert.InDelta(t, 50, r.Transfer.SecondsLeft, 0.001)
	assert.Contains(t, r.Transfer.text(), "50%, about 50s left")

	transfer.TotalRecords = 0
	assert.EqualValues(t, -1, describeTransfer("a", transfer).SecondsLeft)
}

func TestTextHasNoControlCharactersAndFitsAScreen(t *testing.T) {
	const name = "a\x1b[2J\u009b\n\tz"
	source := &pb.SourceReport{
		Notes: []string{name}, Problems: []*pb.Problem{{What: name, Remedy: name}}, TotalBytes: 1 << 30, SecondsUntilFull: 5400,
		Destinations: []*pb.DestinationReport{{Name: name}}, Link: &pb.LinkReport{},
	}
	for i := range 300 {
		source.Link.Jobs = append(source.Link.Jobs, &pb.LinkUse{Name: fmt.Sprint(name, i), WireBytesPerSecond: int64(i)})
	}
	r := newReport()
	r.fromSource(source)
	var text strings.Builder
	r.Print(&text)
	assert.NotRegexp(t, "[\x1b\u009b\t]|\nz", text.String())
	assert.Contains(t, text.String(), `"a\x1b[2J\u009b\n\tz299"`, "the busiest job")
	assert.Contains(t, text.String(), "and 290 more")
	assert.Contains(t, text.String(), "full in about 1h30m")
}

func TestTwoUsersJobsOfOneNameKeepTheirFigures(t *testing.T) {
	r := newReport()
	r.fromSource(&pb.SourceReport{
		Holds: []*pb.Hold{{Pins: []*pb.Claim{{Job: "trial", User: "alice", Uid: 1}, {Job: "trial", User: "bob", Uid: 2}}}},
		Link:  &pb.LinkReport{Jobs: []*pb.LinkUse{{Name: "trial", Uid: "1", WireBytes: 10}, {Name: "trial", Uid: "2", WireBytes: 20}}},
	})
	sent := map[string]int64{}
	for _, job := range r.Jobs {
		sent[job.User] = job.Link.WireBytes
	}
	assert.Equal(t, map[string]int64{"alice": 10, "bob": 20}, sent)
}

func TestAMirrorThatIsRefusedAsAVoterSaysWhy(t *testing.T) {
	refused := &pb.Problem{What: `catalog node "m" can't join the others: it has been retired`}
	r := newReport()
	r.fromSurvey(&pb.SiteSurvey{Mirrors: []*pb.CatalogAnswer{{Member: &pb.Member{Name: "m"}, Report: &pb.ReplicaReport{
		Catalogs: []*pb.CatalogNodeReport{{Name: "m"}},
		Control:  &pb.ControlReport{Catalogs: []*pb.CatalogHealth{{Name: "a"}}, Problems: []*pb.Problem{{What: "no majority yet"}, refused}},
	}}}})
	assert.Equal(t, "joining", r.Nodes[0].State)
	assert.Equal(t, []Problem{{What: refused.What}}, r.Problems)
}

func TestASlowNodeIsNotOneToGiveUp(t *testing.T) {
	late := &pb.CatalogAnswer{Member: &pb.Member{Name: "c"}, Error: "timed out", Slow: true}
	r := newReport()
	r.fromSurvey(&pb.SiteSurvey{
		Catalogs: []*pb.CatalogAnswer{late}, Mirrors: []*pb.CatalogAnswer{late},
		Stores: []*pb.StoreAnswer{{Member: late.Member, Error: late.Error, Slow: true}},
	})
	assert.Len(t, r.Problems, 3)
	for i, node := range r.Nodes {
		assert.Equal(t, Slow, node.State)
		assert.NotContains(t, r.Problems[i].Remedy, "retire")
	}
}

func TestAStoreWhoseCertificateLacksTheRoleIsNotCalledDown(t *testing.T) {
	site := wiretest.NewSite(t)
	address, _ := site.Serve(site.Identity(pki.Catalog).NewServer())
	err := wire.Ping(t.Context(), site.Dial(address, pki.Worker, pki.Store))
	require.Error(t, err)
	r := newReport()
	r.addStores([]*pb.StoreAnswer{{Member: &pb.Member{}, Error: err.Error()}}, nil)
	assert.Contains(t, r.Problems[0].Remedy, "section back")
}
