// Package witness keeps a store's copy of the head, the pins and the names, and serves
// it as pb.Witness. Package control says what the copy is for.
package witness

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// maxWriteBytes is several times a copy with the most pins, jobs and names.
const maxWriteBytes = 256 << 20

// Access is who may call pb.Witness.
var Access = wire.Access{"Describe": {pki.Catalog}, "Read": {pki.Catalog}, "Write": {pki.Catalog}}

// Service implements pb.WitnessServer.
type Service struct {
	pb.UnimplementedWitnessServer
	// Catalogs returns the addresses of the catalog nodes that the store follows. It is set before the server is in use.
	Catalogs func() []string
	// Changed is called after each change of the copy, and mustn't wait. It is set likewise.
	Changed func()

	dir, name string

	writing sync.Mutex // held over the disk's work, so that a stalled disk stops no reader
	mu      sync.Mutex
	stored  *stored // as on disk; immutable
	all     pages   // likewise, but changed in place, under both locks
}

// Open reads the copy in a node's directory, and changes nothing. A damaged one
// counts as absent.
func Open(dir, name string) (*Service, error) {
	stored, all, err := load(dir)
	if err != nil {
		return nil, err
	}
	return &Service{Catalogs: func() []string { return nil }, Changed: func() {}, dir: dir, name: name, stored: stored, all: all}, nil
}

// Register adds the service to a server.
func (s *Service) Register(server *wire.Server) { server.Register(&pb.Witness_ServiceDesc, s, Access) }

func (s *Service) current() *stored {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored
}

func (s *Service) whole() (*stored, pages) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored, maps.Clone(s.all)
}

// requireRevision fails unless the copy has that one.
func (s *stored) requireRevision(revision int64) error {
	if has := s.Header.GetRevision(); has != revision {
		return status.Errorf(codes.Aborted, "this store's copy has revision %d, not %d; have it described first", has, revision)
	}
	return nil
}

// Describe implements pb.WitnessServer.
func (s *Service) Describe(context.Context, *pb.Empty) (*pb.WitnessSummary, error) {
	stored, all := s.whole()
	summary := &pb.WitnessSummary{Header: stored.Header, Sums: map[uint32]uint64{}, Intact: stored.intact, Store: s.name, Catalogs: s.Catalogs()}
	for number, page := range all {
		summary.Sums[number] = xxh3.Hash(page)
	}
	return summary, nil
}

// Read implements pb.WitnessServer.
func (s *Service) Read(request *pb.WitnessRevision, stream grpc.ServerStreamingServer[pb.WitnessPart]) error {
	stored, all := s.whole()
	if err := stored.requireRevision(request.Revision); err != nil {
		return err
	}
	for number, page := range all {
		if err := stream.Send(&pb.WitnessPart{Number: number, Page: page}); err != nil {
			return err
		}
	}
	return nil
}

// Write implements pb.WitnessServer.
func (s *Service) Write(stream grpc.ClientStreamingServer[pb.WitnessPart, pb.Empty]) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	changed := pages{}
	for size := 0; ; {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if size += len(part.Page); size > maxWriteBytes {
			return status.Errorf(codes.InvalidArgument, "a copy may have %d bytes", maxWriteBytes)
		}
		changed[part.Number] = part.Page
	}
	if err := s.change(first.Replaces, first.Header, changed); err != nil {
		return err
	}
	s.Changed()
	return stream.SendAndClose(&pb.Empty{})
}

func (s *Service) change(replaces int64, header *pb.WitnessHeader, changed pages) error {
	if header == nil {
		return status.Error(codes.InvalidArgument, "a write begins with the new header")
	}
	if !s.writing.TryLock() { // Calls that were given up mustn't pile up behind a stalled disk.
		return status.Error(codes.Unavailable, "this store is still syncing the last change of its copy")
	}
	defer s.writing.Unlock()
	old := s.current()
	if err := old.requireRevision(replaces); err != nil {
		return err
	}
	next, err := old.save(s.dir, header, s.all, changed)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stored = next
	s.all.change(changed)
	return nil
}

// pages go by their numbers. The bytes of each are immutable.
type pages map[uint32][]byte

func (p pages) change(changed pages) {
	for number, page := range changed {
		if p[number] = page; len(page) == 0 {
			delete(p, number)
		}
	}
}

func (p pages) with(changed pages) pages {
	all := pages{}
	maps.Copy(all, p)
	maps.Copy(all, changed)
	return all
}

func (p pages) withoutEmpty() pages {
	all := p.with(nil)
	maps.DeleteFunc(all, func(_ uint32, page []byte) bool { return len(page) == 0 })
	return all
}

func (p pages) size() (bytes int) {
	for _, page := range p {
		bytes += len(page)
	}
	return bytes
}
