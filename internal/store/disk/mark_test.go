package disk

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

// ruled is a disk whose rules cover what a test says.
type ruled struct {
	*Disk
	t     *testing.T
	rules sync.Map // by block
}

const ruledCapacity, ruledSize = 32 << 20, 64 << 10

func openRuled(t *testing.T) *ruled {
	t.Parallel()
	r := &ruled{t: t}
	r.open(Options{Capacity: ruledCapacity, FS: vfs.NewMem(), Displaced: func(block.ID) {}, Covered: func(ids []block.ID) []block.ID {
		return slices.DeleteFunc(ids, func(id block.ID) bool { _, covered := r.rules.Load(id); return !covered })
	}})
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

func (r *ruled) open(opts Options) {
	var err error
	r.Disk, err = Open("/s", opts)
	require.NoError(r.t, err)
}

// add writes a percentage of the capacity, a little at a time, and has then protect each part.
func (r *ruled) add(percent int, then func([]block.ID)) []block.ID {
	ids := fresh(ruledCapacity/100*percent/ruledSize, ruledSize)
	for some := range slices.Chunk(ids, 7) {
		require.NoError(r.t, put(r.Disk, Bulk, some))
		then(some)
	}
	return ids
}

func (r *ruled) scan() []block.ID { return r.add(200, func([]block.ID) {}) }

func (r *ruled) keep(ids []block.ID) {
	for _, id := range ids {
		r.rules.Store(id, true)
	}
	require.Len(r.t, r.Mark(ids), len(ids))
}

func (r *ruled) share(ids []block.ID) {
	for _, id := range ids {
		r.Note(id, 1)
		r.Note(id, 3)
	}
}

func TestMarkedBlocksOverTheirLimitShedSecondCopiesFirst(t *testing.T) {
	r := openRuled(t)
	var doubled sync.Map
	require.NoError(t, r.Close())
	opts := r.opts
	opts.Doubled = func(ids []block.ID) []block.ID {
		return slices.DeleteFunc(ids, func(id block.ID) bool { _, is := doubled.Load(id); return !is })
	}
	r.open(opts)
	only := r.add(30, r.keep)
	for range 2 {
		r.add(30, func(ids []block.ID) {
			for _, id := range ids {
				doubled.Store(id, true)
			}
			r.keep(ids)
		})
		r.scan()
	}
	assert.NotZero(t, r.Stats().Shed)
	assert.Equal(t, len(only), present(t, r.Disk, only))
}

func TestNoSecondCopyIsShedWhileARemovedRulesBlocksCanGo(t *testing.T) {
	r := openRuled(t)
	require.NoError(t, r.Close())
	opts := r.opts
	opts.Doubled = func(ids []block.ID) []block.ID { return ids }
	r.open(opts)
	stay, removed := r.add(20, r.keep), r.add(20, r.keep)
	r.scan()
	for _, id := range removed {
		r.rules.Delete(id)
	}
	r.claims.bytes.Add(ruledCapacity / 100 * 35) // As after an evacuation, marks may now take less than they have.
	r.scan()
	assert.Zero(t, r.Stats().Shed)
	assert.Equal(t, len(stay), present(t, r.Disk, stay))
}

func TestMarkedBlocksStayExactlyWhileARuleCoversThem(t *testing.T) {
	r := openRuled(t)
	stay, outdated := r.add(20, r.keep), r.add(20, r.keep)
	require.NoError(t, r.Close())
	r.open(r.opts)
	r.add(100, r.share)
	r.scan()
	assert.Equal(t, len(stay)+len(outdated), present(t, r.Disk, slices.Concat(stay, outdated)))

	for _, id := range outdated {
		r.rules.Delete(id)
	}
	r.scan()
	assert.Equal(t, len(stay), present(t, r.Disk, stay))
	assert.Less(t, present(t, r.Disk, outdated), 8, "but for a few that share a segment")
	assert.Zero(t, r.Stats().Shed)
}

func TestBlocksOfARemovedRuleMakeWayBeforeAnyThatAreCovered(t *testing.T) {
	r := openRuled(t)
	stay, outdated := r.add(10, r.keep), r.add(30, r.keep)
	r.scan()
	for _, id := range outdated {
		r.rules.Delete(id)
	}
	stay = append(stay, r.add(30, r.keep)...)
	r.scan()
	assert.Equal(t, len(stay), present(t, r.Disk, stay))
}

func TestEvacuationWinsTheBudget(t *testing.T) {
	r := openRuled(t)
	marked := r.add(45, r.keep)
	r.scan()
	before := r.Stats().RuleRoom
	evacuated := r.add(36, func(ids []block.ID) {
		missing, err := r.Label("pin", ids, Terms{PastUserShare: true})
		require.NoError(t, err)
		require.Empty(t, missing)
	})
	r.add(100, r.share)
	cold := r.scan()
	assert.Equal(t, len(evacuated), present(t, r.Disk, evacuated))
	assert.InDelta(t, 28, 100*present(t, r.Disk, marked)*ruledSize/ruledCapacity, 8)
	assert.Greater(t, present(t, r.Disk, cold)*ruledSize, ruledCapacity/10)
	assert.Positive(t, r.Stats().Shed)
	assert.Less(t, r.Stats().RuleRoom, before*2/3)
}

func TestOldMarksCrowdOutNoneWhileTheLeaderIsSilent(t *testing.T) {
	r := openRuled(t)
	stay := r.add(5, r.keep)
	var outdated, last []block.ID
	for range 3 {
		for _, id := range last {
			r.rules.Delete(id)
		}
		outdated, last = append(outdated, last...), r.add(25, r.keep)
	}
	eventually(t, "the old marks to go", func() bool {
		return !slices.ContainsFunc(outdated, func(id block.ID) bool { use, _ := r.Has(id); return use.Marked() })
	})
	for _, id := range outdated {
		r.rules.Store(id, true) // as in doubt
	}
	r.scan()
	assert.Equal(t, len(stay)+len(last), present(t, r.Disk, slices.Concat(stay, last)))
}

func coverAll(ids []block.ID) []block.ID { return ids }

func TestMarkedBlocksThatAFullFileSystemCostsCountAsShed(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 1, MinCapacity)
	s.opts.Covered = coverAll
	s.reopen()
	ids, d := s.fill(scattered(20, 1000)), s.bays[0].disk(forWrites)
	require.Empty(t, s.Mark(ids[:1]))
	s.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, segmentSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	_, seg, _ := d.locate(ids[0])
	require.NoError(t, d.empty(seg, true))
	assert.Positive(t, s.Stats().Shed)
}

func TestDisksShareOneBudgetForMarks(t *testing.T) {
	t.Parallel()
	const each, size = 16 << 20, 128 << 10
	s := newShelf(t, 2, each)
	scan := func(disks int) {
		for range disks * each / size / 8 {
			s.fill(scattered(8, size))
		}
	}
	scan(2)
	s.dirs, s.opts.Capacity, s.opts.Covered = append(s.dirs, filepath.Join(s.node, "added")), 3*each, coverAll
	s.reopen()
	ids := scattered(each*3/4/size, size)
	for some := range slices.Chunk(ids, 4) {
		require.Empty(t, s.Mark(s.fill(some)))
	}
	scan(8)
	assert.Empty(t, s.unreadable(ids))
	assert.Zero(t, s.Stats().Shed)

	room := s.Stats().RuleRoom
	s.inject(func(errorfs.Op) error { return syscall.EIO })
	eventually(t, "the disk to fail", func() bool { return s.Parts()[0].Out != nil })
	assert.Equal(t, room, s.Stats().RuleRoom, "an absent disk unfits no rule")
}

func TestRulesGetSlackOnlyForRoomThatEvacuationHasTaken(t *testing.T) {
	for labelled, slack := range map[int64]int64{0: 0, 250: 50, 400: 100} {
		assert.Equal(t, slack, Stats{Usable: 1000, Evacuated: labelled, RuleRoom: ruleRoom(1000, labelled)}.RuleSlack())
	}
}
