package store

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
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
