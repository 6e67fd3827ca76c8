package feed

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// heartbeatInterval is the longest that a parent is silent while a child waits.
	heartbeatInterval = 100 * time.Millisecond
	// pieceSize is how much a child receives between signs of life.
	pieceSize = 256 << 10
	// A connection to another worker is closed after idleConnection without a call.
	idleConnection = time.Minute
)

// Peer is a machine that serves packs.
type Peer struct {
	Address string
	Role    pki.Role
}

// Network is what feeds need of the machines around them. The simulator has its own.
type Network interface {
	// Fetch returns a pack's bytes, unchecked, and calls heard at each sign of life.
	Fetch(ctx context.Context, from Peer, request *pb.PackRequest, heard func()) ([]byte, error)
	// Sign is for stores, and Verify accepts only what a store has signed.
	Sign(digest [sha256.Size]byte) (certificate, signature []byte, err error)
	Verify(digest [sha256.Size]byte, certificate, signature []byte) error
}

type network struct {
	*wire.Identity
	*wire.Verifier
	site *site.Site

	mu      sync.Mutex
	workers map[string]*workerConn
}

type workerConn struct {
	*grpc.ClientConn
	idle *time.Timer
}

// NewNetwork returns the network of a site's machines.
func NewNetwork(s *site.Site) Network {
	return &network{Identity: s.Identity(), Verifier: s.Identity().NewVerifier(pki.Store), site: s, workers: map[string]*workerConn{}}
}

func (n *network) conn(to Peer) (grpc.ClientConnInterface, error) {
	if to.Role == pki.Store {
		return n.site.Conn(to.Address), nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if c := n.workers[to.Address]; c != nil && c.idle.Reset(idleConnection) {
		return c, nil
	}
	conn, err := n.Dial(to.Address, pki.Worker)
	if err != nil {
		return nil, err
	}
	c := &workerConn{ClientConn: conn}
	c.idle = time.AfterFunc(idleConnection, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.workers[to.Address] == c {
			delete(n.workers, to.Address)
		}
		_ = conn.Close()
	})
	n.workers[to.Address] = c
	return c, nil
}

func (n *network) Fetch(ctx context.Context, from Peer, request *pb.PackRequest, heard func()) ([]byte, error) {
	conn, err := n.conn(from)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewFeedClient(conn).Get(ctx, request, grpc.ForceCodecV2(assembling{encoding.GetCodecV2(grpcproto.Name)}))
	var pack assembly
	for err == nil {
		if err = stream.RecvMsg(&pack); err == nil {
			heard()
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return pack, nil
}

// assembly is a pack that is arriving. Its capacity is the pack's length, once that is known.
type assembly []byte

// assembling is a codec that copies each piece straight to its place in an assembly.
type assembling struct{ encoding.CodecV2 }

func (assembling) Unmarshal(piece mem.BufferSlice, into any) error {
	pack := into.(*assembly)
	switch n := piece.Len(); {
	case n == 0:
	case *pack == nil && n == 4:
		length := binary.BigEndian.Uint32(piece.Materialize())
		if length > maxPackSize {
			return errBadPack
		}
		*pack = make(assembly, 0, length)
	case n <= cap(*pack)-len(*pack):
		*pack = (*pack)[:len(*pack)+piece.CopyTo((*pack)[len(*pack):cap(*pack)])]
	default:
		return errBadPack
	}
	return nil
}

// piece is a wire.Encoded message.
type piece []byte

func (p piece) Buffers() mem.BufferSlice { return mem.BufferSlice{mem.SliceBuffer(p)} }

type service struct {
	pb.UnimplementedFeedServer
	packs *Packs
}

// Register serves p to workers and stores.
func (p *Packs) Register(server *wire.Server) {
	server.Register(&pb.Feed_ServiceDesc, service{packs: p}, wire.Access{"Get": {pki.Worker, pki.Store}})
}

func (s service) Get(request *pb.PackRequest, stream pb.Feed_GetServer) error {
	bytes, err := s.packs.Answer(stream.Context(), request, func() error { return stream.SendMsg(piece(nil)) })
	if err == nil {
		err = stream.SendMsg(piece(binary.BigEndian.AppendUint32(nil, uint32(len(bytes)))))
	}
	for part := range slices.Chunk(bytes, pieceSize) {
		if err == nil {
			err = stream.SendMsg(piece(part))
		}
	}
	return err
}
