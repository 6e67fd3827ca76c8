package agent

import (
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

// forwarded has the calls that any user may make with the worker's certificate, and
// the types of their replies.
var forwarded = map[string]proto.Message{
	pb.Control_Find_FullMethodName:   &pb.NameState{},
	pb.Control_Head_FullMethodName:   &pb.HeadReply{},
	pb.Control_Pins_FullMethodName:   &pb.PinsReply{},
	pb.Control_Unpin_FullMethodName:  &pb.Empty{},
	pb.Replica_Fresh_FullMethodName:  &pb.FreshReply{},
	pb.Replica_Status_FullMethodName: &pb.ReplicaReport{},
	pb.Replica_Wait_FullMethodName:   &pb.HeadReply{},
}

// unknownCall begins the refusal of a call of another protocol, in every release.
const unknownCall = "the agent doesn't pass on "

// forward passes a unary call on to the destination. Only root may ask the catalog,
// which checks no permissions.
func (a *agent) forward(_ any, stream grpc.ServerStream) error {
	ctx := stream.Context()
	method, _ := grpc.MethodFromServerStream(stream)
	caller := local.CallerOf(ctx)
	toCatalog := strings.HasPrefix(method, "/"+pb.Catalog_ServiceDesc.ServiceName+"/")
	if forwarded[method] == nil && (!toCatalog || caller.UID != 0) {
		if !strings.HasPrefix(method, "/farsnap."+pb.Protocol+".") {
			return status.Errorf(codes.PermissionDenied, unknownCall+"%q; restart it, or run the same release", method)
		}
		return status.Errorf(codes.PermissionDenied, "this user can't call %q through the agent; run this as root with a node's config", method)
	}
	// An Empty keeps the fields that it doesn't know, so it stands for any message.
	var request, reply proto.Message = &pb.Empty{}, &pb.Empty{}
	if kind := forwarded[method]; kind != nil {
		reply = proto.Clone(kind)
	}
	if method == pb.Control_Unpin_FullMethodName {
		request = &pb.UnpinRequest{}
	}
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	if unpin, ok := request.(*pb.UnpinRequest); ok {
		unpin.Caller = lease.OwnerOf(caller.UID)
	}
	if err := a.site.Invoke(ctx, method, request, reply); err != nil {
		return err
	}
	if method == pb.Control_Unpin_FullMethodName {
		// The views here would otherwise learn of it at their next renewal.
		_ = a.leases.Renew(ctx)
	}
	return stream.SendMsg(pb.Redact(reply, caller.UID))
}
