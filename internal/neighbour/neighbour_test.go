package neighbour_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/block"
	"farsnap/internal/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/wan"
	"farsnap/internal/lease"
	"farsnap/internal/neighbour"
	"farsnap/internal/site"
	"farsnap/internal/view"
	"farsnap/internal/wire"
	"farsnap/internal/wire/pb"
)

func init() { labtest.DetectRaces = true }

const workers = 6

// street is a lab with one store, and workers that know each other.
type street struct {
	*testing.T
	sites []*site.Site
	links []*wan.Link // to each worker
	ids   []block.ID  // of the start of a large file
	want  synthetic.Entry
}

func newStreet(t *testing.T) *street {
	spec := synthetic.Spec{Files: 2000, Seed: 1}
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1, Synthetic: &config.Synthetic{Files: spec.Files, Seed: spec.Seed}, Interval: config.Duration(time.Hour)})
	s := &street{T: t}
	var listeners []net.Listener
	for range workers {
		worker := l.Site()
		listener, err := wire.Listen("listen", "127.0.0.1:0")
		require.NoError(t, err)
		link, err := wan.Listen("127.0.0.1:0", listener.Addr().String(), wan.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = link.Close() })
		require.NoError(t, worker.Attend(t.Context(), link.Addr()))
		s.sites, s.links, listeners = append(s.sites, worker), append(s.links, link), append(listeners, listener)
	}
	for i, worker := range s.sites {
		require.NoError(t, worker.Attend(t.Context(), s.links[i].Addr()))
		go func() { _ = neighbour.Serve(t.Context(), worker, listeners[i], s.links[i].Addr()) }()
	}
	s.chooseFile(spec)
	return s
}

func (s *street) chooseFile(spec synthetic.Spec) {
	model, err := synthetic.New(spec)
	require.NoError(s, err)
	keeper, err := lease.NewKeeper(s.sites[0], "")
	require.NoError(s, err)
	s.Cleanup(keeper.Close)
	pin, err := keeper.Acquire(s.Context(), lease.Request{Owner: lease.OwnerOf(0)})
	require.NoError(s, err)
	v, err := view.NewHost(s.sites[0], 1<<20).Open(s.Context(), pin, view.Options{})
	require.NoError(s, err)
	defer v.Close()
	top, err := model.At(0).Lookup(".")
	require.NoError(s, err)
	for path, want := range model.At(0).Walk(&top) {
		if want.Size > 16<<20 {
			file := v.Root()
			for name := range strings.SplitSeq(path, "/") {
				file, err = v.Lookup(s.Context(), file.Ino, name)
				require.NoError(s, err)
			}
			s.want, s.ids = *want, block.Span(nil, file.Stub(), 0, 16<<20)
			return
		}
	}
	s.Fatal("the tree has no large file")
}

// read checks what a worker gets, and returns the bytes that the store sent meanwhile.
func (s *street) read(worker int, ask site.Ask, ids []block.ID) int64 {
	ctx, cancel := context.WithTimeout(s.Context(), 45*time.Second)
	defer cancel()
	served := func() int64 {
		report, err := s.sites[0].Store(s.sites[0].Latest().Stores[0].Address).Status(ctx, &pb.Empty{})
		require.NoError(s, err)
		return report.ServedBytes
	}
	var right atomic.Int64
	before := served()
	_, err := s.sites[worker].Read(ctx, ask, ids, func(frame block.Frame) {
		if data, err := frame.Contents(make([]byte, block.ScratchSize)); err == nil && s.want.Has(data, frame.ID().Offset()) {
			right.Add(1)
		}
	})
	require.NoError(s, err)
	require.EqualValues(s, len(ids), right.Load())
	return served() - before
}

func TestPopularBlocksLeaveTheStoreOnceForAGroup(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	whole := s.read(0, site.Ask{Popular: true}, s.ids) // Neighbours pass over what is cold.
	var sent int64
	for worker := range workers {
		sent += s.read(worker, site.Ask{Popular: true}, s.ids)
	}
	assert.Less(t, sent, workers*whole/2) // A neighbour that seems slow costs a little more than one.
}

func TestALargeFileBecomesPopular(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	whole := s.read(0, site.Ask{}, s.ids)
	assert.Equal(t, whole, s.read(1, site.Ask{}, s.ids))
	for _, link := range s.links {
		assert.Zero(t, link.Stats().BytesToDestination)
	}
	for worker := range workers {
		s.read(worker, site.Ask{}, s.ids[:1])
	}
	s.read(4, site.Ask{}, s.ids)
	assert.Less(t, s.read(5, site.Ask{}, s.ids), whole)
}

func TestStoresStandInForSilentAndDeadNeighbours(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	s.read(0, site.Ask{}, s.ids)
	s.read(0, site.Ask{Popular: true}, s.ids)
	s.links[1].Cut()
	require.NoError(t, s.links[2].Close())
	assert.Positive(t, s.read(0, site.Ask{Popular: true}, s.ids))
	for _, link := range s.links {
		link.Cut()
	}
	assert.Positive(t, s.read(3, site.Ask{Popular: true}, s.ids))
}
