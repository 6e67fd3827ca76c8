// Package listing serves a catalog's snapshots to workers and stores, as the
// pb.Catalog service.
//
// The unit is a compressed page of up to tree.PageEntries entries. Half of
// node.catalog.cache_size holds pages, at about 25 bytes an entry, and a page serves every
// snapshot in which its directory is the same. In a crowd, stores pass the pages on: see Relay.
package listing

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/catalog"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

var loads = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_listing_loads_total", Help: "Pages and subtree sizes that were not cached, and were read from the catalog.",
})

// maxStubs bounds a DeadRequest.
const maxStubs = 8192

// Service implements pb.CatalogServer.
type Service struct {
	pb.UnimplementedCatalogServer
	catalog    *catalog.Catalog
	settled    func() (head uint64, err error)
	pages      *cache[pageKey, *page]
	packs      *cache[string, []byte] // of small pages, by their ids
	measures   *cache[subtree, *pb.MeasureReply]
	unreadable *cache[subtree, bool]
	pageIDs    atomic.Uint64

	// See walk.admit. A turn for each core leaves the process's spare processors to pins and cached answers.
	walking, lookingUp chan struct{}
}

// New returns a service that caches up to cacheBytes of its answers. It calls nothing dead
// unless settled returns a head, and so vouches that c has that and each pinned snapshot.
func New(c *catalog.Catalog, cacheBytes int64, settled func() (head uint64, err error)) *Service {
	forPacks, forMeasures := cacheBytes/8, cacheBytes/64
	return &Service{
		catalog:    c,
		settled:    settled,
		pages:      newCache[pageKey, *page](cacheBytes - forPacks - 2*forMeasures),
		packs:      newCache[string, []byte](forPacks),
		measures:   newCache[subtree, *pb.MeasureReply](forMeasures),
		unreadable: newCache[subtree, bool](forMeasures),
		walking:    make(chan struct{}, goruntime.Cores()),
		lookingUp:  make(chan struct{}, goruntime.Cores()),
	}
}

// Register adds the service to a server.
func (s *Service) Register(server *wire.Server) {
	readers := []pki.Role{pki.Worker, pki.Store, pki.Catalog}
	server.Register(&pb.Catalog_ServiceDesc, s, wire.Access{
		"List": readers, "Lookup": readers, "Stat": readers, "Measure": readers, "Dead": {pki.Store, pki.Catalog},
	})
}

// unavailable sends the caller to another node, which may have the snapshot or a
// better disk.
func unavailable(err error) error { return status.Error(codes.Unavailable, err.Error()) }

var errUnreadable = status.Error(codes.DataLoss, "the source couldn't read this directory, or it is a nested subvolume or a mount; see `farsnap status`")

// isUnreadable loads an item of Service.unreadable.
func isUnreadable(r *catalog.Reader, at subtree) (unreadable bool, size int, err error) {
	e, err := r.Stat(at.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, 0, nil
	}
	return e.IsUnreadable(), 0, err
}

// Lookup implements pb.CatalogServer.
func (s *Service) Lookup(_ context.Context, req *pb.LookupRequest) (*pb.EntryReply, error) {
	return s.entry(req.GetSnapshot(), func(r *catalog.Reader) (tree.Entry, error) {
		at := subtree{req.GetSnapshot().Tree(), tree.Ino(req.GetDir())}
		if unreadable, err := s.unreadable.get(at, func(at subtree) (bool, int, error) { return isUnreadable(r, at) }); unreadable || err != nil {
			return tree.Entry{}, cmp.Or(err, errUnreadable)
		}
		return r.Lookup(at.dir, string(req.GetName()))
	})
}

// Stat implements pb.CatalogServer.
func (s *Service) Stat(_ context.Context, req *pb.StatRequest) (*pb.EntryReply, error) {
	if req.GetLinks() {
		return s.links(req)
	}
	return s.entry(req.GetSnapshot(), func(r *catalog.Reader) (tree.Entry, error) {
		if req.GetWithin() != 0 {
			return r.StatWithin(tree.Ino(req.GetIno()), tree.Ino(req.GetWithin()))
		}
		return r.Stat(tree.Ino(req.GetIno()))
	})
}

func (s *Service) links(req *pb.StatRequest) (*pb.EntryReply, error) {
	const maxLinks = 1000
	var links []tree.Link
	reply, err := s.entry(req.GetSnapshot(), func(r *catalog.Reader) (_ tree.Entry, err error) {
		if links, err = r.Links(tree.Ino(req.GetIno())); err != nil {
			return tree.Entry{}, err
		}
		return r.Stat(tree.Ino(req.GetIno()))
	})
	if err != nil {
		return nil, err
	}
	reply.MoreLinks = len(links) > maxLinks
	for _, link := range links[:min(len(links), maxLinks)] {
		reply.Links = append(reply.Links, &pb.EntryLink{Parent: uint64(link.Parent), Name: []byte(link.Name)})
	}
	return reply, nil
}

func (s *Service) entry(snapshot *pb.Version, find func(*catalog.Reader) (tree.Entry, error)) (*pb.EntryReply, error) {
	r, err := s.catalog.At(snapshot.Tree())
	if err != nil {
		return nil, unavailable(err)
	}
	defer r.Close()
	switch e, err := find(r); {
	case errors.Is(err, fs.ErrNotExist):
		return &pb.EntryReply{}, nil
	case errors.Is(err, errUnreadable):
		return nil, err
	case err != nil:
		return nil, unavailable(err)
	default:
		return pb.FromEntry(&e), nil
	}
}

// Dead implements pb.CatalogServer.
func (s *Service) Dead(_ context.Context, req *pb.DeadRequest) (*pb.DeadReply, error) {
	if len(req.GetStubs()) > maxStubs*block.IDSize {
		return nil, status.Errorf(codes.InvalidArgument, "ask about at most %d stubs at once", maxStubs)
	}
	ids, err := block.UnpackIDs(req.GetStubs())
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	stubs := make([]tree.Stub, len(ids))
	for i, id := range ids {
		stubs[i] = id.Stub
	}
	head, err := s.settled()
	if err != nil {
		return nil, unavailable(err)
	}
	live, newest, err := s.catalog.Live(stubs)
	if err != nil {
		return nil, unavailable(err)
	}
	reply := &pb.DeadReply{Newest: pb.FromSnapshot(newest)}
	s.addDeaths(req.GetSince(), reply)
	var large []tree.Ino
	for i, id := range ids {
		if !live[i] && id.Stub.Version.Number <= min(head, newest.Number) {
			reply.Stubs = id.Append(reply.Stubs)
			if id.Stub.Size > block.Size {
				large = append(large, id.Stub.Ino)
			}
		}
	}
	if reply.Successors, err = s.largeFiles(newest, slices.Compact(large)); err != nil {
		return nil, unavailable(err)
	}
	return reply, nil
}

// largeFiles packs the first block of each of those inodes that is a file of several blocks.
func (s *Service) largeFiles(in tree.Snapshot, inodes []tree.Ino) (packed []byte, err error) {
	if len(inodes) == 0 {
		return nil, nil
	}
	r, err := s.catalog.At(in.Version())
	if err != nil {
		return nil, err
	}
	defer r.Close()
	for _, ino := range inodes {
		e, err := r.Stat(ino)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if e.IsRegular() && e.Size > block.Size {
			packed = block.ID{Stub: e.Stub()}.Append(packed)
		}
	}
	return packed, nil
}
