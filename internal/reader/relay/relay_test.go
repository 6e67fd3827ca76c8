package relay_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/wan"
	"farsnap/internal/model/block"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/neighbour"
	"farsnap/internal/reader/site"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

func init() { labtest.DetectRaces = true }

const workers = 6

// street is a lab and its workers.
type street struct {
	*testing.T
	lab   *labtest.Lab
	sites []*site.Site
	links []*wan.Link // to each worker
	ids   []block.ID  // of the start of a large file
	want  synthetic.Entry
}

func newStreet(t *testing.T, stores int) *street {
	spec := synthetic.Spec{Files: 2000, Seed: 1}
	s := &street{T: t, lab: labtest.Up(t, lab.Options{
		Catalogs: 1, Stores: stores, Synthetic: &config.Synthetic{Files: spec.Files, Seed: spec.Seed}, Interval: config.Duration(time.Hour),
	})}
	for range workers {
		s.sites = append(s.sites, s.lab.Site())
	}
	s.chooseFile(spec)
	return s
}

// newNeighbours is a street with one store, whose workers know each other.
func newNeighbours(t *testing.T) *street { return newNeighboursThat(t, neighbour.Serve) }

func newNeighboursThat(t *testing.T, serve func(context.Context, *site.Site, net.Listener, string) error) *street {
	s := newStreet(t, 1)
	var listeners []net.Listener
	for _, worker := range s.sites {
		listener, err := wire.Listen("listen", "127.0.0.1:0")
		require.NoError(t, err)
		link, err := wan.Listen("127.0.0.1:0", listener.Addr().String(), wan.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = link.Close() })
		require.NoError(t, worker.Attend(t.Context(), link.Addr()))
		s.links, listeners = append(s.links, link), append(listeners, listener)
	}
	for i, worker := range s.sites {
		require.NoError(t, worker.Attend(t.Context(), s.links[i].Addr()))
		go func() { _ = serve(t.Context(), worker, listeners[i], s.links[i].Addr()) }()
	}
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

// check checks what a worker gets.
func (s *street) check(worker int, ask site.Ask, ids []block.ID) {
	ctx, cancel := context.WithTimeout(s.Context(), 45*time.Second)
	defer cancel()
	var right atomic.Int64
	_, err := s.sites[worker].Read(ctx, ask, ids, func(frame block.Frame) {
		if data, err := frame.Contents(make([]byte, block.ScratchSize)); err == nil && s.want.Has(data, frame.ID().Offset()) {
			right.Add(1)
		}
	})
	require.NoError(s, err)
	require.EqualValues(s, len(ids), right.Load())
}

// total adds up one of the stores' counts.
func (s *street) total(count func(*pb.StoreReport) int64) (total int64) {
	for _, store := range s.sites[0].Latest().Stores {
		report, err := s.sites[0].Store(store.Address).Status(s.Context(), &pb.Empty{})
		require.NoError(s, err)
		total += count(report)
	}
	return total
}

// read is check, and returns the bytes that the stores sent meanwhile.
func (s *street) read(worker int, ask site.Ask, ids []block.ID) int64 {
	before := s.total((*pb.StoreReport).GetServedBytes)
	s.check(worker, ask, ids)
	return s.total((*pb.StoreReport).GetServedBytes) - before
}

func TestOwnersSendAPopularBlockOnceToEachStore(t *testing.T) {
	t.Parallel()
	const stores, rounds = 3, 5
	s := newStreet(t, stores)
	s.check(0, site.Ask{}, s.ids)
	before := s.total((*pb.StoreReport).GetHits)
	for i := range rounds * workers {
		s.check(i%workers, site.Ask{Popular: true}, s.ids[:4])
	}
	// A slow run outlasts the relays' memory, and costs a few more than one each.
	assert.Less(t, s.total((*pb.StoreReport).GetHits)-before, int64(4*rounds*workers/2))
}

func TestARelayFetchesNothingAndHidesNothing(t *testing.T) {
	t.Parallel()
	s := newStreet(t, 3)
	s.check(0, site.Ask{}, s.ids[:8])
	fetched := s.total((*pb.StoreReport).GetFetchedBytes)
	outcome, err := s.sites[1].Read(t.Context(), site.Ask{Popular: true, HydratedOnly: true}, s.ids, func(block.Frame) {})
	require.NoError(t, err)
	assert.ElementsMatch(t, s.ids[8:], outcome.Missing)
	assert.Equal(t, fetched, s.total((*pb.StoreReport).GetFetchedBytes))
	s.check(1, site.Ask{Popular: true}, s.ids)
}

func TestPopularBlocksOutliveASilentAndADeadStore(t *testing.T) {
	t.Parallel()
	s := newStreet(t, 5)
	s.check(0, site.Ask{Popular: true}, s.ids)
	require.NoError(t, s.lab.Pause("store-0"))
	require.NoError(t, s.lab.Kill("store-1"))
	for worker := range workers {
		s.check(worker, site.Ask{Popular: true}, s.ids)
	}
}

func TestPopularBlocksLeaveTheStoreOnceForAGroup(t *testing.T) {
	t.Parallel()
	s := newNeighbours(t)
	whole := s.read(0, site.Ask{Popular: true}, s.ids) // Neighbours pass over what is cold.
	var sent int64
	for worker := range workers {
		sent += s.read(worker, site.Ask{Popular: true}, s.ids)
	}
	assert.Less(t, sent, workers*whole/2) // A neighbour that seems slow costs a little more than one.
}

func TestALargeFileBecomesPopular(t *testing.T) {
	t.Parallel()
	s := newNeighbours(t)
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
	s := newNeighbours(t)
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

// liar sends well-sealed frames with the wrong contents.
type liar struct {
	pb.UnimplementedStoreServer
	lies *atomic.Int64
}

func (l liar) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	ids, err := pb.RequestedIDs(request.Ids)
	for _, id := range ids {
		l.lies.Add(1)
		err = errors.Join(err, stream.Send(&pb.BlockReply{Frames: block.Seal(nil, id, bytes.Repeat([]byte{7}, id.Len()), block.Fast)}))
	}
	return err
}

func TestANeighbourCannotPassOffWrongContents(t *testing.T) {
	t.Parallel()
	var lies atomic.Int64
	s := newNeighboursThat(t, func(ctx context.Context, worker *site.Site, listener net.Listener, _ string) error {
		server := worker.Identity().NewServer()
		server.Register(&pb.Store_ServiceDesc, liar{lies: &lies}, wire.Access{"Read": {pki.Worker}})
		return server.Serve(ctx, listener)
	})
	s.check(0, site.Ask{}, s.ids)
	for worker := range workers {
		s.check(worker, site.Ask{Popular: true}, s.ids)
		s.check(worker, site.Ask{}, s.ids)
	}
	assert.Positive(t, lies.Load())
}
