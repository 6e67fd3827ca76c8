package store

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/driver"
)

// The tree has a root, the directory "sub" in it, and the files that place puts in those.
const rootDir, subDir tree.Ino = 1 << 40, 1<<40 + 1

func attrOf(stub tree.Stub) (a tree.Attr) {
	a.Ino, a.Version, a.Size, a.Mode = stub.Ino, stub.Version, stub.Size, syscall.S_IFREG
	return a
}

func (l *deadList) place(dir tree.Ino, ids []block.ID) {
	for _, id := range ids {
		l.entries.Store(id.Stub.Ino, tree.Entry{Link: tree.Link{Parent: dir}, Attr: attrOf(id.Stub)})
	}
}

func (l *deadList) Lookup(_ context.Context, request *pb.LookupRequest) (*pb.EntryReply, error) {
	ino, found := map[tree.Link]tree.Ino{{}: rootDir, {Parent: rootDir, Name: "sub"}: subDir}[tree.Link{Parent: tree.Ino(request.Dir), Name: string(request.Name)}]
	if !found {
		return &pb.EntryReply{}, nil
	}
	return pb.FromEntry(&tree.Entry{Attr: attrOf(tree.Stub{Ino: ino})}), nil
}

func (l *deadList) Stat(_ context.Context, request *pb.StatRequest) (*pb.EntryReply, error) {
	value, _ := l.entries.Load(tree.Ino(request.Ino))
	if e, found := value.(tree.Entry); found && (tree.Ino(request.Within) != subDir || e.Parent == subDir) {
		return pb.FromEntry(&e), nil
	}
	return &pb.EntryReply{}, nil
}

// withEvacuatedPins returns a store, and pins of the subtrees that have moved on from their snapshot.
func withEvacuatedPins(t *testing.T, subtrees ...string) (n *node, pins []*pb.Pin) {
	r := newRig(t, 0, 1)
	for i, subtree := range subtrees {
		reply, err := r.worker.Control().Pin(r.ctx, &pb.PinRequest{Id: uuid.NewString(), Name: fmt.Sprint("job-", i), Owner: &pb.Owner{}, Subtree: []byte(subtree)})
		require.NoError(t, err)
		pins = append(pins, reply.Pin)
	}
	r.eventually("a new head", func() bool {
		return r.control.Publish(r.ctx, tree.Snapshot{Number: 1, UUID: uuid.UUID{1}}, tree.Snapshot{Number: 2, UUID: uuid.UUID{2}}) == nil
	})
	moving, err := r.control.BeginMove(r.ctx, pins)
	require.NoError(t, err)
	require.NoError(t, r.control.EndMove(r.ctx, moving, true, false))
	n = r.plan()
	n.start()
	r.settle()
	return n, pins
}

func (r *rig) readGone(pin *pb.Pin, class pb.Class, ids []block.ID) {
	r.doom(ids, driver.ErrGone)
	outcome, _ := r.tryRead(r.ctx, site.Ask{Class: class, Job: pin.AccountOf(0)}, ids)
	require.ElementsMatch(r, ids, outcome.Gone)
}

func (n *node) awaitNoProblem() {
	n.r.eventually("the problem to end", func() bool { return len(n.Report().Problems) == 0 })
}

func TestAPinWhoseBlocksWentWithTheirLabelsIsReported(t *testing.T) {
	t.Parallel()
	for _, class := range []pb.Class{waited, pb.Class_CLASS_AHEAD} { // A stream's reads are read-ahead.
		n, pins := withEvacuatedPins(t, "")
		r, ids := n.r, files(1, 100)
		r.catalog.place(rootDir, ids)
		r.readGone(pins[0], class, ids)
		n.awaitProblem("job-0")
		r.unpin(pins[0].Id)
		n.awaitNoProblem()
	}
}

func TestAPinIsNotReportedForBlocksThatItOnlyPaidFor(t *testing.T) {
	t.Parallel()
	n, pins := withEvacuatedPins(t, "sub", "sub")
	r, absent, rewritten, outside, own := n.r, files(1, 100), files(1, 100), files(1, 100), files(1, 100)
	unneededMap := []block.ID{files(1, block.MappedSize+1)[0].Map()}
	r.catalog.place(subDir, unneededMap)
	r.catalog.place(rootDir, outside)
	r.catalog.place(subDir, append(own, rewritten...))
	rewritten[0].Stub.Version.Tag++
	inHole := files(1, block.Size+100)[1:] // Evacuation leaves it out.
	sparse := tree.Entry{Link: tree.Link{Parent: subDir}, Attr: attrOf(inHole[0].Stub)}
	sparse.Holes = tree.HolesAt(tree.Range{Start: block.Size, End: sparse.Size})
	r.catalog.entries.Store(sparse.Ino, sparse)
	for _, ids := range [][]block.ID{absent, rewritten, outside, unneededMap, inHole} {
		r.readGone(pins[0], waited, ids)
	}
	r.readGone(pins[1], waited, own)
	n.awaitProblem("evacuated pins")
	assert.Contains(t, n.Report().Problems[0].What, `1 evacuated pins, such as "job-1"`)
}

func TestTheReportOfALossEndsWhenTheBlockIsBack(t *testing.T) {
	t.Parallel()
	n, pins := withEvacuatedPins(t, "")
	r, ids := n.r, files(1, 100)
	r.catalog.place(rootDir, ids)
	r.readGone(pins[0], waited, ids)
	n.awaitProblem("job-0")
	r.fates.Delete(ids[0].Stub.Ino)
	n.awaitNoProblem()
}
