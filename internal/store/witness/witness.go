// Package witness keeps a store's copy of the head and the pins, and serves it as
// pb.Witness. Package control says what the copy is for.
package witness

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	fileName = "witness.json"
	format   = 1
)

// Service implements pb.WitnessServer.
type Service struct {
	pb.UnimplementedWitnessServer
	path string

	mu     sync.Mutex
	record *pb.WitnessRecord // as on disk; immutable
}

// Open reads the copy in a node's directory, and changes nothing. A damaged one
// counts as absent.
func Open(dir string) (*Service, error) {
	s := &Service{path: filepath.Join(dir, fileName), record: &pb.WitnessRecord{}}
	err := durable.Load(s.path, format, s.record)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("this store's copy of the pins is damaged; the catalog nodes will send another", "path", s.path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return s, nil
}

// Register adds the service to a server.
func (s *Service) Register(server *wire.Server) {
	server.Register(&pb.Witness_ServiceDesc, s, wire.Access{"Recall": {pki.Catalog}, "Replace": {pki.Catalog}})
}

// Recall implements pb.WitnessServer.
func (s *Service) Recall(_ context.Context, request *pb.RecallRequest) (*pb.WitnessRecord, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !request.Whole {
		return &pb.WitnessRecord{Revision: s.record.Revision, Head: s.record.Head}, nil
	}
	return s.record, nil
}

// Replace implements pb.WitnessServer.
func (s *Service) Replace(_ context.Context, request *pb.ReplaceRequest) (*pb.Empty, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if request.Record == nil || request.Replaces != s.record.Revision {
		return nil, status.Errorf(codes.Aborted, "this store's copy has revision %d, not %d; recall it first", s.record.Revision, request.Replaces)
	}
	if err := durable.Save(s.path, format, request.Record); err != nil {
		return nil, err
	}
	s.record = request.Record
	return &pb.Empty{}, nil
}
