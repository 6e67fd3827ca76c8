package site

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// numberedCatalog lists nothing but its own number.
type numberedCatalog struct {
	pb.UnimplementedCatalogServer
	number byte
}

func (c numberedCatalog) List(context.Context, *pb.ListRequest) (*pb.ListReply, error) {
	return &pb.ListReply{Packs: [][]byte{{c.number}}}, nil
}

func TestWorkersAgreeOnAKeysNodeAndSpreadWithoutOne(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		var addresses []string
		for number := range byte(3) {
			server := n.ca.Identity(pki.Catalog).NewServer()
			server.Register(&pb.Catalog_ServiceDesc, numberedCatalog{number: number}, wire.Access{"List": {pki.Worker}})
			addresses = append(addresses, n.serve(server).address)
		}
		asked := make([]map[byte]bool, 20) // by key
		for key := range asked {
			asked[key] = map[byte]bool{}
		}
		for range 60 { // They leave a node out once in ten billion times.
			worker := n.connect(addresses...)
			for key := range asked {
				reply, err := worker.Catalog().List(t.Context(), &pb.ListRequest{}, Affinity{Key: uint64(key)})
				require.NoError(t, err)
				asked[key][reply.Packs[0][0]] = true
			}
		}
		assert.Len(t, asked[0], 3)
		used := map[byte]bool{}
		for _, nodes := range asked[1:] {
			assert.Len(t, nodes, 1)
			maps.Copy(used, nodes)
		}
		assert.Len(t, used, 3)
	})
}

// listsOf says how large a crowd is, or with zero that it lacks the list.
type listsOf struct {
	pb.UnimplementedListsServer
	crowd int32
}

func (l listsOf) Blocks(context.Context, *pb.Segment) (*pb.SegmentBlocks, error) {
	if l.crowd == 0 {
		return nil, status.Error(codes.NotFound, "no such list")
	}
	return &pb.SegmentBlocks{Crowd: l.crowd}, nil
}

func TestALateHomeNodeDelaysNoPackWhoseListHasACopy(t *testing.T) {
	t.Parallel()
	const late = time.Second
	for second, want := range map[int32]int32{2: 2, 0: 1} {
		simulate(t, func(t *testing.T, n *network) {
			serve := func(crowd int32) *host {
				server := n.ca.Identity(pki.Catalog).NewServer()
				server.Register(&pb.Lists_ServiceDesc, listsOf{crowd: crowd}, wire.Access{"Blocks": {pki.Worker}})
				return n.serve(server)
			}
			home := serve(1)
			time.AfterFunc(late, home.pause())
			defer time.Sleep(late)
			began := time.Now()
			reply, err := n.connect(home.address, serve(second).address).HomeLists().Blocks(t.Context(), &pb.Segment{})
			require.NoError(t, err)
			assert.Equal(t, want, reply.Crowd)
			assert.Equal(t, second != 0, time.Since(began) < late)
		})
	}
}

func TestANodeWithoutTheCatalogRoleIsPassedOver(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		dropped, sound := n.serve(n.ca.Identity(pki.Catalog).NewServer()), n.ca.Identity(pki.Catalog).NewServer()
		sound.Register(&pb.Catalog_ServiceDesc, numberedCatalog{}, wire.Access{"List": {pki.Worker}})
		worker := n.connect(dropped.address, n.serve(sound).address)
		require.NoError(t, worker.invoke(t.Context(), 0, pb.Catalog_List_FullMethodName, &pb.ListRequest{}, &pb.ListReply{}, nil))
		_, err := worker.Control().Pins(t.Context(), &pb.PinsRequest{})
		require.ErrorContains(t, err, "doesn't serve", "no node serves that")
	})
}

func TestAListingWaitsWhileEveryNodeRunsAnotherRelease(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := n.connect(n.serve(n.ca.Identity(pki.Catalog).NewServer()).address).Catalog().List(ctx, &pb.ListRequest{})
		require.Error(t, ctx.Err(), "it failed at once: %v", err)
	})
}
