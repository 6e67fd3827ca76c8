package feed

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

const (
	// heartbeatInterval is the longest that a parent is silent while a child waits.
	heartbeatInterval = 100 * time.Millisecond
	// pieceSize is how much a child receives between signs of life.
	pieceSize = 256 << 10
	// maxPeers bounds the machines whose connections are kept. An idle one closes by itself.
	maxPeers = 1024
	// The fields of a pb.PackPiece.
	bytesField, lengthField = 1, 2
)

// Peer is a machine that serves packs.
type Peer struct {
	Address string
	Role    pki.Role
}

// Network is what feeds need of the machines around them. The simulator has its own.
type Network interface {
	// Fetch returns a pack's bytes, unchecked, and calls heard at each sign of life, with whether
	// the pack has begun to come.
	Fetch(ctx context.Context, from Peer, request *pb.PackRequest, heard func(bool)) ([]byte, error)
	// Sign is for stores, and Verify accepts only what a store has signed.
	Sign(digest [32]byte) (certificate, signature []byte, err error)
	Verify(digest [32]byte, certificate, signature []byte) error
}

// network gives each call to a worker a connection of its own, which costs a quarter less CPU than HTTP/2.
// A store has too many callers for that, unless their calls come fast.
type network struct {
	site *site.Site
	*wire.Identity
	*wire.Verifier
	peers *lru.Cache[Peer, *wire.Direct]
}

// NewNetwork returns the network of a site's machines.
func NewNetwork(s *site.Site) Network {
	peers, _ := lru.New[Peer, *wire.Direct](maxPeers) // It fails only on its size.
	return &network{s, s.Identity(), s.Identity().NewVerifier(pki.Store), peers}
}

func (n *network) connect(to Peer) (_ grpc.ClientConnInterface, done func(bytes int)) {
	if to.Role == pki.Store {
		return n.site.StorePeer(to.Address).Bulk()
	}
	conn, known := n.peers.Get(to)
	if !known {
		conn = n.Direct(to.Address, to.Role)
		n.peers.Add(to, conn)
	}
	return conn, func(int) {}
}

func (n *network) Fetch(ctx context.Context, from Peer, request *pb.PackRequest, heard func(bool)) ([]byte, error) {
	var pack []byte
	if from.Role == pki.Store { // One that is down is left without a budget.
		var unwatch func()
		ctx, unwatch = n.site.StorePeer(from.Address).WhileUp(ctx)
		defer unwatch()
	}
	conn, done := n.connect(from)
	defer func() { done(len(pack)) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewFeedClient(conn).Get(ctx, request)
	if err != nil {
		return nil, err
	}
	var rest pb.PackPiece
	var overlong bool
	placed := &wire.Placed{Message: &rest, Field: bytesField, Room: func(length int) []byte {
		if pack == nil && rest.Length > 0 && rest.Length <= maxPackSize {
			pack = make([]byte, 0, rest.Length)
			goruntime.Populate(pack[:cap(pack)])
		}
		if overlong = length > cap(pack)-len(pack); overlong {
			return nil
		}
		pack = pack[:len(pack)+length]
		return pack[len(pack)-length:]
	}}
	for err = stream.RecvMsg(placed); err == nil; err = stream.RecvMsg(placed) {
		heard(pack != nil)
	}
	if overlong {
		return nil, errBadPack
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return pack, nil
}

// piece is a pb.PackPiece whose bytes stay where they are.
type piece struct {
	bytes  []byte
	length int
}

// Buffers implements wire.Encoded.
func (p piece) Buffers() mem.BufferSlice {
	header := protowire.AppendVarint(protowire.AppendTag(nil, lengthField, protowire.VarintType), uint64(p.length))
	header = protowire.AppendVarint(protowire.AppendTag(header, bytesField, protowire.BytesType), uint64(len(p.bytes)))
	return mem.BufferSlice{mem.SliceBuffer(header), mem.SliceBuffer(p.bytes)}
}

type service struct {
	pb.UnimplementedFeedServer
	packs *Packs
}

// Register serves p to workers and stores.
func (p *Packs) Register(server *wire.Server) {
	server.Register(&pb.Feed_ServiceDesc, service{packs: p}, wire.Access{"Get": {pki.Worker, pki.Store}})
}

func (s service) Get(request *pb.PackRequest, stream pb.Feed_GetServer) error {
	bytes, err := s.packs.Answer(stream.Context(), request, func() error { return stream.SendMsg(piece{}) })
	for part := range slices.Chunk(bytes, pieceSize) {
		if err == nil {
			err = stream.SendMsg(piece{part, len(bytes)})
		}
	}
	if ctx := stream.Context(); err == nil && s.packs.gauge != nil && pki.HasRole(wire.Caller(ctx), pki.Worker) {
		s.packs.gauge.note(wire.SentOn(ctx))
	}
	return err
}
