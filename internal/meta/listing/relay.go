package listing

import (
	"context"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// Relay implements pb.RelayServer, by keeping whole replies under their requests.
type Relay struct {
	pb.UnimplementedRelayServer
	catalog pb.CatalogClient
	replies *cache[string, *pb.ListReply]
}

// NewRelay returns a relay that keeps up to cacheBytes.
func NewRelay(catalog pb.CatalogClient, cacheBytes int64) *Relay {
	return &Relay{catalog: catalog, replies: newCache[string, *pb.ListReply](cacheBytes)}
}

// Register adds the service to a server.
func (r *Relay) Register(server *wire.Server) {
	server.Register(&pb.Relay_ServiceDesc, r, wire.Access{"List": {pki.Worker, pki.Store, pki.Catalog}})
}

// List implements pb.RelayServer.
func (r *Relay) List(ctx context.Context, req *pb.ListRequest) (*pb.ListReply, error) {
	key, _ := proto.Marshal(req)
	return r.replies.get(string(key), func(string) (*pb.ListReply, int, error) {
		reply, err := r.catalog.List(ctx, req, site.Affinity{Key: req.Walk})
		return reply, len(key) + proto.Size(reply), err
	})
}
