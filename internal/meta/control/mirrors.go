package control

import (
	"cmp"
	"context"
	"net"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

func (s service) EnrolMirror(ctx context.Context, mirror *pb.Member) (*pb.Empty, error) {
	if _, _, err := net.SplitHostPort(mirror.Address); err != nil || mirror.Name == "" || proto.Size(mirror) > maxMemberBytes {
		return nil, invalid("a mirror needs a node.name, and a node.advertise like host:port, of under %d bytes together", maxMemberBytes)
	}
	return &pb.Empty{}, s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		site := s.n.getSite(tx)
		others := withoutMember(site.Mirrors, mirror)
		switch {
		case len(withoutMember(site.Catalogs, mirror)) < len(site.Catalogs):
			return status.Errorf(codes.FailedPrecondition,
				"a catalog node that votes has the name or address of mirror %q; `farsnap retire` that node first, or give the mirror its own", mirror.Name)
		case len(others) >= wire.MaxMirrors:
			return status.Errorf(codes.ResourceExhausted, "the site has %d mirrors, which is the limit; retire one first", wire.MaxMirrors)
		}
		s.n.editSite(tx, func(site *pb.Site) {
			site.Mirrors = append(others, &pb.Member{Name: mirror.Name, Address: mirror.Address})
			slices.SortFunc(site.Mirrors, func(a, b *pb.Member) int { return cmp.Compare(a.Name, b.Name) })
		})
		return nil
	})
}

// withoutMember returns the members that have neither the name nor the address of m.
func withoutMember(members []*pb.Member, m *pb.Member) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(members), func(other *pb.Member) bool { return other.Name == m.Name || other.Address == m.Address })
}

// mirrorsOf leaves out those that have since been given a vote.
func mirrorsOf(site *pb.Site) []*pb.Member {
	mirrors := site.Mirrors
	for _, voter := range site.Catalogs {
		mirrors = withoutMember(mirrors, voter)
	}
	return mirrors
}

// retireMirror reports whether there was one of that name. A mirror has nothing to hand over.
func (n *Node) retireMirror(tx *quorum.Tx, name string) bool {
	all := n.storedSite(tx).Mirrors
	rest := withoutMember(all, &pb.Member{Name: name})
	if len(rest) < len(all) {
		n.editSite(tx, func(site *pb.Site) { site.Mirrors = rest })
	}
	return len(rest) < len(all)
}
