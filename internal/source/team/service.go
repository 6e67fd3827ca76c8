package team

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

func register(server *wire.Server, service pb.MachinesServer) {
	own := []pki.Role{pki.Source}
	server.Register(&pb.Machines_ServiceDesc, service, wire.Access{
		"List": {pki.Source, pki.Catalog, pki.Store},
		"Load": own, "Describe": own, "Follow": own, "Export": own, "Handover": own, "Remove": own,
	})
}

// RegisterAlone adds the Machines service of a single source.
func RegisterAlone(server *wire.Server) { register(server, alone{}) }

type alone struct{ pb.UnimplementedMachinesServer }

var errAlone = status.Error(codes.FailedPrecondition, "this source has only one machine; give each source.advertise and the same source.catalog_copy, and restart it")

func (alone) List(context.Context, *pb.Empty) (*pb.SourceMachines, error) {
	return &pb.SourceMachines{Takes: true}, nil
}

func (alone) Handover(context.Context, *pb.HandoverRequest) (*pb.Empty, error) { return nil, errAlone }

func (alone) Remove(context.Context, *pb.SourceMachine) (*pb.Empty, error) { return nil, errAlone }
