package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

type copyOf struct {
	original tree.Ino
	audience access.Audience
}

// copied has the copyOf for an inode number. Other files match nothing.
var copied sync.Map

func (f originFile) Audience() access.Audience {
	c, _ := copied.Load(f.stub.Ino)
	of, _ := c.(copyOf)
	return of.audience
}

// copyFiles returns the blocks of new files with the same contents.
func copyFiles(originals []block.ID, owner uint32, public bool) []block.ID {
	ids, inos := slices.Clone(originals), map[tree.Ino]tree.Ino{}
	attr := tree.Attr{UID: owner, Mode: 0o600}
	if public {
		attr.Mode = 0o644
	}
	for i, id := range originals {
		if inos[id.Stub.Ino] == 0 {
			inos[id.Stub.Ino] = files(1, 1)[0].Stub.Ino
			copied.Store(inos[id.Stub.Ino], copyOf{id.Stub.Ino, access.Reach{}.Audience(&attr)})
		}
		ids[i].Stub.Ino = inos[id.Stub.Ino]
	}
	return ids
}

const mixedBytes = 30*3000 + 5*block.Size + 100

func mixedFiles() []block.ID { return slices.Concat(files(30, 3000), files(1, 5*block.Size+100)) }

func TestACopyCrossesOnlyForAnotherAudience(t *testing.T) {
	t.Parallel()
	r, set := newRig(t, 4, 2, patientReuse), mixedFiles()
	assert.EqualValues(t, mixedBytes, r.crossing(copyFiles(set, 1, false)))
	own := copyFiles(set, 1, false)
	assert.Zero(t, r.crossing(own))
	r.awaitTwoCopies(own)
	assert.EqualValues(t, mixedBytes, r.crossing(copyFiles(set, 2, false)))
	assert.EqualValues(t, mixedBytes, r.crossing(copyFiles(set, 3, true)), "a public guess at a private file")
	assert.Zero(t, r.crossing(copyFiles(set, 4, true)))
	assert.EqualValues(t, mixedBytes, r.crossing(copyFiles(set, 5, false)))
}

func TestCopiesThatAreReadAtOnceCrossOnce(t *testing.T) {
	t.Parallel()
	r, set := newRig(t, 4, 1, patientReuse), mixedFiles()
	var all []block.ID
	for owner := range uint32(8) {
		all = append(all, copyFiles(set, owner, true)...)
	}
	assert.EqualValues(t, mixedBytes, r.crossing(all))

	_, err := r.nodes[0].rpc.Evict(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(all)})
	require.NoError(t, err)
	assert.EqualValues(t, mixedBytes, r.crossing(copyFiles(set, 9, true)), "all that it matches was evicted")
}

func TestACopyIsReadThoughTheFirstIsLostOrWrong(t *testing.T) {
	t.Parallel()
	r, set := newRig(t, 3, 1), mixedFiles()
	first := copyFiles(set, 1, true)
	r.read("job", first)
	for _, id := range first {
		if _, has := r.nodes[1].disk.Has(id); has {
			require.NoError(t, r.nodes[1].disk.Replace(block.Seal(nil, id, noise()[1:][:id.Len()], block.Plain)))
		}
	}
	r.nodes[0].kill()
	r.read("job", copyFiles(set, 1, true))
	assert.Positive(t, r.nodes[1].counts[unmatchedBytes].Load()+r.nodes[2].counts[unmatchedBytes].Load())
}

func TestACopyThatWasReadOutlivesItsOriginalTheLinkAndThePower(t *testing.T) {
	t.Parallel()
	for _, class := range []pb.Class{pb.Class_CLASS_LOOK_AHEAD, waited} {
		t.Run(class.String(), func(t *testing.T) {
			t.Parallel()
			r, set := newRig(t, 0, 2, patientReuse), mixedFiles()
			for range 3 {
				n := r.plan()
				n.useCrashableDisk()
				n.start()
			}
			r.settle()
			originals, copies := copyFiles(set, 1, true), copyFiles(set, 2, true)
			r.read("job", originals)
			_, err := r.tryRead(r.ctx, site.Ask{Class: class, Job: "another"}, copies)
			require.NoError(t, err)
			var synced []vfs.FS
			for _, n := range r.nodes {
				synced = append(synced, n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
			}
			assert.EqualValues(t, mixedBytes, r.total((*pb.StoreReport).GetFetchedBytes), "only the originals have crossed")

			r.wan.Cut()
			for i, n := range r.nodes {
				n.fs = synced[i]
				n.kill()
			}
			for _, n := range r.nodes {
				n.start()
			}
			r.settle()
			for _, n := range r.nodes {
				_, err = n.rpc.Evict(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(originals)})
				require.NoError(t, err)
			}
			require.Len(t, r.missing(originals), len(originals))
			r.read("job", copies)
		})
	}
}

func TestAReaderEndsTheLingeringOfItsBlock(t *testing.T) {
	t.Parallel()
	var linger atomic.Int64
	r := newRig(t, 2, 2, patientReuse, func(r *rig) {
		r.timing.copyLate = time.Hour
		r.timing.linger = func(int, int) time.Duration { return time.Duration(linger.Load()) }
	})
	r.settle()
	owner, set := r.nodes[0], files(100, 3000)
	r.read("job", copyFiles(set, 1, true))
	var aCopy []block.ID
	for len(aCopy) == 0 {
		aCopy = r.ordered(copyFiles(set, 2, true), owner)
	}
	fresh := r.ordered(files(2000, 100), owner)
	wanted, endless := []block.ID{aCopy[0], fresh[0]}, fresh[1:2] // While that is on its way, more may come.
	resume, resumeEndless := r.stall(wanted), r.stall(endless)
	var prefetch sync.WaitGroup
	prefetch.Go(func() {
		_, err := r.worker.Hydrate(r.ctx, site.Ask{Job: "warm"}, slices.Concat(wanted, endless))
		assert.NoError(t, err)
	})
	asked := func(count int) func() bool {
		return func() bool { asked, _ := owner.flights.progress(); return asked == count }
	}
	r.eventually("all to be asked for", asked(3))
	linger.Store(int64(time.Hour))
	resume()
	r.eventually("the copy and the second copy to linger", func() bool { return asked(1)() && owner.uncopied.Load() == 1 })
	assert.Zero(t, r.copiesOf(wanted[:1]))
	assert.Equal(t, 1, r.copiesOf(wanted[1:]))

	r.read("job", wanted)
	assert.Equal(t, 2, r.copiesOf(wanted))
	resumeEndless()
	prefetch.Wait() // With nothing more to come, the last doesn't linger.
}
