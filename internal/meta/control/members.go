package control

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const maxMemberBytes = 512

// storedSite is the site without its catalog nodes, which the roster has. Until
// a leader has written one, it has this node's settings.
func (n *Node) storedSite(tx *quorum.Tx) *pb.Site {
	site := &pb.Site{}
	if !tx.Get(siteKey, site) {
		n.applySettings(site)
	}
	return site
}

func (n *Node) getSite(tx *quorum.Tx) *pb.Site {
	site, roster := n.storedSite(tx), tx.Roster()
	site.Catalogs, site.Revision = catalogs(roster), max(site.Revision, roster.Revision)
	site.Epoch = tx.Founded().UnixMicro()
	site.Mirrors = mirrorsOf(site)
	site.Move = getMove(tx, slices.Concat(site.Stores, site.Mirrors))
	return site
}

// editSite writes the site if edit changes it.
func (n *Node) editSite(tx *quorum.Tx, edit func(*pb.Site)) {
	site := n.storedSite(tx)
	before := proto.CloneOf(site)
	edit(site)
	if site.Revision == 0 || !proto.Equal(site, before) {
		tx.Roster() // so that no change of the roster takes the same revision
		site.Revision = tx.Revision() + 1
		tx.Put(siteKey, site)
	}
}

func (n *Node) applySettings(site *pb.Site) {
	site.Copies, site.LookAhead = int32(n.settings.Copies), n.settings.LookAhead
	site.AcceptOneCopy = n.settings.AcceptOneCopy
	site.PinLifetimeMillis = time.Duration(n.settings.PinLifetime).Milliseconds()
	site.IdleLimitMillis = time.Duration(n.settings.IdleLimit).Milliseconds()
}

func (n *Node) lifetime(tx *quorum.Tx) time.Duration {
	return time.Duration(n.storedSite(tx).PinLifetimeMillis) * time.Millisecond
}

func catalogs(roster *pb.Roster) []*pb.Member {
	var members []*pb.Member
	for _, seat := range roster.Seats {
		members = append(members, &pb.Member{Name: seat.Name, Address: seat.Address})
	}
	return members
}

func findStore(site *pb.Site, name string) (int, bool) {
	return slices.BinarySearchFunc(site.Stores, name, func(m *pb.Member, name string) int { return cmp.Compare(m.Name, name) })
}

// mayActFor confines a store's certificate to that store.
func mayActFor(ctx context.Context, node string) error {
	if name := certificateName(ctx); name != node && !pki.HasRole(wire.Caller(ctx), pki.Catalog) {
		return status.Errorf(codes.PermissionDenied, "the certificate of store %q can't act for %q; "+
			"use the one that has the node's name, or retire the node from a catalog node", name, node)
	}
	return nil
}

// Retire takes a node out in both of its roles, or in neither. A store's certificate
// can retire only that store.
func (s service) Retire(ctx context.Context, request *pb.RetireRequest) (_ *pb.Empty, err error) {
	defer func() {
		if err == nil {
			slog.Info("a node was retired", "node", request.Name, "gone", request.Gone, "by", wire.Asker(ctx), "certificate", certificateName(ctx))
		}
	}()
	if request.Gone && certificateName(ctx) == request.Name {
		if err := s.n.awaitHandedOver(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	retireStore := func(tx *quorum.Tx, voted, mirrored bool) error {
		// A transaction doesn't read its own writes, so this repeats what retireMirror has done.
		edit := func(change func(*pb.Site)) {
			s.n.editSite(tx, func(site *pb.Site) {
				if change(site); mirrored {
					site.Mirrors = withoutMember(site.Mirrors, &pb.Member{Name: request.Name})
				}
			})
		}
		if request.Gone {
			dropVoter(tx, request.Name)
		}
		site := s.n.storedSite(tx)
		i, listed := findStore(site, request.Name)
		heir := func(m *pb.Member) bool { return m.Name != request.Name && !m.Retiring }
		switch {
		case !listed && !voted && !mirrored && !request.Gone: // with Gone, this may be a repeat
			if namesInDoubt(tx) {
				return status.Error(codes.Aborted, notYetListed(request.Name))
			}
			return status.Error(codes.NotFound, noSuchNode(request.Name))
		case request.Gone:
			edit(func(site *pb.Site) {
				site.Stores = slices.DeleteFunc(site.Stores, func(m *pb.Member) bool { return m.Name == request.Name })
				// A store that is down now, or has outlived the catalog nodes' state, would go on waiting for this one.
				if !slices.Contains(site.Retired, request.Name) {
					site.Retired = append(site.Retired[max(len(site.Retired)-wire.MaxStores+1, 0):], request.Name)
				}
			})
		case !listed:
		case !slices.ContainsFunc(site.Stores, heir):
			if namesInDoubt(tx) {
				return status.Errorf(codes.Aborted, "%q stays until another store has enrolled; start the others, or add one", request.Name)
			}
			return status.Errorf(codes.FailedPrecondition, "no other store could take over from %q; add one first", request.Name)
		default:
			edit(func(site *pb.Site) { site.Stores[i].Retiring = true })
		}
		return nil
	}
	if pki.HasRole(wire.Caller(ctx), pki.Catalog) {
		return &pb.Empty{}, s.n.member.Retire(ctx, request.Name, request.Gone, func(tx *quorum.Tx, voted bool) error {
			mirrored := s.n.retireMirror(tx, request.Name)
			if err := retireStore(tx, voted, mirrored); err != nil || request.Gone {
				return err
			}
			return s.n.checkHeirs(tx, request.Name)
		})
	}
	if err := mayActFor(ctx, request.Name); err != nil {
		return nil, err
	}
	return &pb.Empty{}, s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		if slices.ContainsFunc(tx.Roster().Seats, func(seat *pb.Seat) bool { return seat.Name == request.Name }) {
			return status.Errorf(codes.PermissionDenied, "%q is a catalog node; run this on a catalog node", request.Name)
		}
		return retireStore(tx, false, false)
	})
}
