package control

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/rpc/pb"
)

func TestWhichStoresAreWitnesses(t *testing.T) {
	for _, c := range []struct {
		why                   string
		stores                string // each is its rack, its machine and a number; "-" is no rack
		voters, failing, lost string
		want                  string
	}{
		{why: "all of a few", stores: "-a1 -a2 -b1", want: "-a1 -a2 -b1"},
		{why: "a rack each", stores: "Aa1 Ab1 Bc1 Cd1 De1 Ef1", want: "Aa1 Bc1 Cd1 De1 Ef1"},
		{why: "two racks of three have a majority", stores: "Aa1 Ab1 Ac1 Bd1 Be1 Bf1 Cg1", want: "Aa1 Ab1 Bd1 Be1 Cg1"},
		{why: "also if one has most stores", stores: "Aa1 Ab1 Ac1 Ad1 Be1 Cf1", want: "Aa1 Be1 Cf1"},
		{why: "likewise for machines", stores: "Aa1 Aa2 Aa3 Ab1 Ac1", want: "Aa1 Ab1 Ac1"},
		{why: "off the catalog node's machine", stores: "-01 -02 -a1 -b1 -c1 -d1 -e1", voters: "-01", want: "-a1 -b1 -c1 -d1 -e1"},
		{why: "a restart changes nothing", stores: "-a1 -b1 -c1 -d1 -e1 -f1", voters: "-b1 -c1 -d1 -e1 -f1", failing: "-c1", want: "-b1 -c1 -d1 -e1 -f1"},
		{why: "a lost one is replaced", stores: "-a1 -b1 -c1 -d1 -e1 -f1", voters: "-b1 -c1 -d1 -e1 -f1", lost: "-c1", want: "-a1 -b1 -d1 -e1 -f1"},
		{why: "but not by another", stores: "-a1 -b1 -c1 -d1 -e1 -f1", voters: "-b1 -c1 -d1 -e1 -f1", lost: "-a1 -c1", want: "-b1 -c1 -d1 -e1 -f1"},
		{why: "a lost rack is not one of three", stores: "Aa1 Ab1 Ac1 Bd1 Ce1", voters: "Aa1 Bd1 Ce1", lost: "Bd1", want: "Aa1 Ab1 Ac1 Bd1 Ce1"},
		{why: "nor is a lost machine", stores: "-a1 -a2 -a3 -b1 -c1", voters: "-a1 -b1 -c1", lost: "-b1", want: "-a1 -a2 -a3 -b1 -c1"},
	} {
		site, stores := &pb.Site{Catalogs: []*pb.Member{{Name: "node", Address: "host0:1"}}}, standings{}
		for name := range strings.FieldsSeq(c.stores) {
			site.Stores = append(site.Stores, &pb.Member{Name: name, Rack: strings.Trim(name[:1], "-"), Address: "host" + name[1:2] + ":" + name[2:]})
			stores[name] = standing{heard: true, failing: strings.Contains(c.failing+c.lost, name), lost: strings.Contains(c.lost, name)}
		}
		assert.Equal(t, strings.Fields(c.want), chooseVoters(site, &pb.Custody{Voters: strings.Fields(c.voters)}, stores), c.why)
	}
}

// crowded is witnessed for more stores than can vote.
func crowded(t *testing.T, count int) (n *testNode, witnesses, others []*testStore) {
	n = newCluster(t, 1, time.Hour).nodes[0]
	n.hear(false, 1, 0)
	stores := n.c.newStores(count)
	n.enrolAll(stores[:maxVoters]...)
	n.awaitVoters(stores[:maxVoters]...)
	n.enrolAll(stores[maxVoters:]...)
	n.awaitHead(1, stores...)
	return n, stores[:maxVoters:maxVoters], stores[maxVoters:]
}

func (n *testNode) awaitHead(head uint64, stores ...*testStore) {
	n.c.eventually(func(t *assert.CollectT) {
		for _, s := range stores {
			assert.Equal(t, head, s.header().GetHead())
		}
	})
}

func each(stores []*testStore, do func(*testStore)) {
	for _, s := range stores {
		do(s)
	}
}

func TestNamesAndHeadsGoOnWithMostStoresDown(t *testing.T) {
	t.Parallel()
	n, witnesses, others := crowded(t, 9)
	each(slices.Concat(witnesses[:2], others[1:]), (*testStore).stop)
	pin := n.pin("job")
	n.publish(1, 2)
	n.awaitHead(2, others[0])
	n.stop()
	n.c.start(n)
	require.Equal(t, pin.Id, n.pin("job").Id)
}

func TestABriefCopyShowsARestoreAndEndsNoPin(t *testing.T) {
	t.Parallel()
	n, witnesses, others := crowded(t, 11)
	old := n.pin("old")
	restore := n.backUpRunning()
	n.publish(1, 2)
	later := n.pin("later")
	n.awaitHead(2, others...)
	require.Empty(t, others[0].pins())

	n.stop()
	each(witnesses, (*testStore).stop)
	restore()
	n.awaitProblem("new jobs wait for witness-0")
	n.c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 2, n.state().Seen) })
	require.True(t, n.state().Unvouched, "though most stores are intact")
	require.Equal(t, ids(old), ids(n.pins().Pins...))

	each(witnesses[:3], (*testStore).start)
	require.Equal(t, later.Id, n.pin("later").Id)
	require.Equal(t, old.Id, n.pin("old").Id)
}

func TestBriefCopiesVouchForNoName(t *testing.T) {
	t.Parallel()
	n, witnesses, _ := crowded(t, 11)
	n.pin("job")
	n.stop()
	each(witnesses, func(s *testStore) { s.dir = t.TempDir(); s.start() })
	n.c.start(n)
	n.sourceAgrees()
	n.requireRefused(&pb.PinRequest{Name: "new"}, pb.NamesUnknown)
}

// Most of the backup's witnesses come back as they were when they stopped, and have never heard of the last names.
func TestARestoreFindsTheWitnessesThatHaveReplacedItsOwn(t *testing.T) {
	t.Parallel()
	n, first, others := crowded(t, 8)
	n.pin("ended")
	restore := n.backUpRunning()
	each(first[:2], (*testStore).stop)
	n.pin("finds-two-down")
	n.awaitVoters(slices.Concat(first[2:], others[:2])...)
	first[2].stop()
	n.pin("finds-another")
	n.awaitVoters(slices.Concat(first[3:], others)...)
	each(first[3:], (*testStore).stop)
	later := n.pin("later")
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "ended", Caller: alice}))

	n.stop()
	each(others, (*testStore).stop)
	each(first[:3], (*testStore).start)
	restore()
	n.awaitProblem("new jobs wait for witness-3")
	require.True(t, n.state().Unvouched)
	each(others, (*testStore).start)
	require.Equal(t, later.Id, n.pin("later").Id)
	_, err := n.tryPin(&pb.PinRequest{Name: "ended"})
	requireRefusal(t, err, codes.FailedPrecondition, "ended")
}

func TestWipedNodesWaitForTheWitnessesThatBriefCopiesName(t *testing.T) {
	t.Parallel()
	for _, sourceRemembers := range []bool{true, false} {
		t.Run(fmt.Sprint(sourceRemembers), func(t *testing.T) {
			t.Parallel()
			n, witnesses, others := crowded(t, 11)
			pin := n.pin("job")
			n.wipe()
			n.c.start(n)
			n.c.eventually(func(t *assert.CollectT) { assert.NotEmpty(t, n.state().Origin) })
			n.hear(sourceRemembers, 0, 0)
			n.enrolAll(others...)
			n.sourceAgrees()
			n.awaitProblem("new jobs wait for witness-0")
			require.True(t, n.state().Unvouched)
			n.enrolAll(witnesses...)
			require.Equal(t, pin.Id, n.pin("job").Id)
		})
	}
}

func TestOneStaleWitnessDoesNotVouchForRestoredFiles(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	stores[0].stop()
	restore := n.backUpRunning()
	n.pin("train")
	n.stop()
	each(stores[1:], func(s *testStore) { s.dir = t.TempDir() })
	each(stores, (*testStore).start)
	restore()
	n.sourceAgrees()
	n.requireRefused(&pb.PinRequest{Name: "train"}, pb.NamesUnknown)
}

func TestANameIsConfirmedOnlyAfterTheMarkHasChanged(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 3)
	mark := func() string {
		paths, _ := filepath.Glob(filepath.Join(n.cfg.Node.Dir, "*", "etcd-*", "mark.json"))
		require.Len(t, paths, 1)
		data, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		return string(data)
	}
	for i := range 10 {
		backup := mark()
		n.pin(fmt.Sprint("job-", i))
		require.NotEqual(t, backup, mark(), "a backup without that name would pass for the node's own files")
	}
}

func TestABriefCopyShowsImagesOfAllWitnessesThatLackAName(t *testing.T) {
	t.Parallel()
	n, witnesses, others := crowded(t, 6)
	n.stop()
	restore, images := n.backUp(), map[*testStore]string{}
	each(witnesses, func(s *testStore) {
		images[s] = t.TempDir() // A link has the file's identity, as an image does.
		require.NoError(t, os.Link(s.dir+"/witness.json", images[s]+"/witness.json"))
	})
	n.c.start(n)
	lost := n.pin("train")
	n.c.eventually(func(t *assert.CollectT) { assert.Greater(t, others[0].header().Confirmed, lost.Revision) })
	restore()
	each(witnesses, func(s *testStore) { s.dir = images[s]; s.start() })
	n.c.start(n)
	n.requireRefused(&pb.PinRequest{Name: "train"}, pb.NamesUnknown)
}
