package view

import (
	"bytes"
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/site"
)

// hydrated is a site whose stores have every block.
type hydrated struct{ Site }

func (hydrated) Read(_ context.Context, _ site.Ask, ids []block.ID, deliver func(block.Frame)) (site.Outcome, error) {
	for _, id := range ids {
		deliver(block.Seal(nil, id, bytes.Repeat([]byte{7}, id.Len()), block.Plain))
	}
	return site.Outcome{}, nil
}

func TestAReadOfAHydratedBlockOutlastsAnothersStuckFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		v := &View{host: NewHostOn(hydrated{}, nil, 64<<20), options: Options{ReadTimeout: timeout}, stats: &counters{}, ctx: t.Context()}
		v.policies.start(v)
		id := block.ID{Stub: tree.Stub{Ino: 5, Size: 10}}
		require.Nil(t, v.host.flights.begin(id))
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		r := demand{view: v, readEvent: readEvent{file: prefetch.File{Stub: id.Stub}, part: tree.Range{End: 10}}, into: make([]byte, 10)}
		v.options.LookAhead = true
		lacking, err := r.obtain(ctx, []block.ID{id})
		require.NoError(t, err)
		assert.Empty(t, lacking)
		assert.Equal(t, bytes.Repeat([]byte{7}, 10), r.into)
	})
}

func TestAFeedIsNotAskedForHolesOrAfterALatePack(t *testing.T) {
	file := tree.Stub{Ino: 5, Size: feedFile + 1}
	at := func(index int64) (first, last block.ID) {
		id := block.ID{Stub: file, Index: index}
		return id, id
	}
	r := readingAhead{holes: tree.HolesAt(tree.Range{Start: list.SegmentBytes + block.Size, End: list.SegmentBytes + 2*block.Size})}
	assert.True(t, r.mayFeed(at(3)))
	assert.False(t, r.mayFeed(at(list.FileSegmentBlocks+5)))
	assert.True(t, r.mayFeed(at(feedFile/block.Size)))
	r.lateFile, r.lateAt = file.Ino, time.Now()
	assert.False(t, r.mayFeed(at(3)))
}

// ended is a lease whose pin has ended.
type ended struct{ *listedAgain }

func (ended) Ended() <-chan struct{} {
	over := make(chan struct{})
	close(over)
	return over
}

func TestAViewWhosePinHasEndedWaitsForNoList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &listedAgain{}
		v := NewHostOn(s, nil, 64<<20).Reopen(ended{s}, Options{}, tree.Entry{})
		defer v.Close()
		synctest.Wait()
		began := time.Now()
		for ino := range tree.Ino(20) {
			s.file = tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: 5 + ino}, Mode: syscall.S_IFREG, Size: 10}}
			_, err := v.ReadAt(t.Context(), &s.file, make([]byte, 10), 0)
			require.NoError(t, err)
		}
		assert.Zero(t, time.Since(began))
	})
}

func TestAPolicysListingIsNoWalk(t *testing.T) {
	var w walkState
	w.init()
	w.saw(&tree.Entry{Link: tree.Link{Parent: tree.Root, Name: "env"}, Attr: tree.Attr{FileID: tree.FileID{Ino: 5}}})
	assert.EqualValues(t, 5, w.plan(pageMiss{dir: 5, listing: true}, maxListBudget).top)
	assert.Zero(t, w.plan(pageMiss{dir: 5, listing: true, guess: true}, maxListBudget).top)
}

func TestAWalkIsFetchedAheadInItsOwnDirection(t *testing.T) {
	const top, room = 5, 1 << 20
	for _, backwards := range []bool{false, true} {
		var w walkState
		w.init()
		now := time.Now()
		list := func(parent, dir tree.Ino, name string, entries int) {
			w.saw(&tree.Entry{Link: tree.Link{Parent: parent, Name: name}, Attr: tree.Attr{FileID: tree.FileID{Ino: dir}}})
			w.listed(pageMiss{dir: dir, listing: true, at: now}, entries)
		}
		names := []string{"a", "b"}
		if backwards {
			names = []string{"b", "a"}
		}
		list(tree.Root, top, "top", 2)
		w.plan(pageMiss{dir: top, listing: true, at: now}, maxListBudget)
		list(top, 6, names[0], 10)
		_, due := w.beginPrefetch(room, now)
		require.False(t, due, "a few listings are no walk")

		list(top, 7, names[1], minWalk)
		_, due = w.beginPrefetch(room, now.Add(listQuiet))
		require.False(t, due, "the job has stopped")
		ahead := 0
		for m, due := w.beginPrefetch(room, now); due; m, due = w.beginPrefetch(room, now) {
			plan := w.plan(m, maxListBudget)
			require.Equal(t, backwards, plan.backwards)
			require.Len(t, plan.path, 1, "it stays below the top")
			w.brought(m, plan.budget, true, now)
			ahead += plan.budget
		}
		assert.GreaterOrEqual(t, ahead, walkLead*minWalk)
		assert.Less(t, ahead, walkLead*minWalk+2*maxListBudget)
	}
}
