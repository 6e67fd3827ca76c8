// Package neighbour lets workers pass popular blocks to each other. A catalog node
// puts them in small groups. Within a group each block has one keeper, chosen by
// rendezvous hashing, which relays it to the rest.
package neighbour

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// groupSize is the factor by which the stores' load falls.
	groupSize = 16
	// A worker that hasn't attended for absence loses its place.
	attendInterval = 2 * time.Second
	absence        = 5 * attendInterval

	maxWorkers = 1 << 16
)

// group holds when each member last attended.
type group map[string]time.Time

// Directory implements pb.NeighbourhoodServer.
type Directory struct {
	pb.UnimplementedNeighbourhoodServer

	mu     sync.Mutex
	groups []group
	seats  map[string]int // into groups
}

// NewDirectory returns a directory that knows no worker.
func NewDirectory() *Directory { return &Directory{seats: map[string]int{}} }

// Register serves d to workers.
func (d *Directory) Register(server *wire.Server) {
	server.Register(&pb.Neighbourhood_ServiceDesc, d, wire.Access{"Attend": {pki.Worker}})
}

// Attend implements pb.NeighbourhoodServer. A worker stays in its group, unless that
// is less than half full and an earlier one has room.
func (d *Directory) Attend(ctx context.Context, request *pb.Attendance) (*pb.Neighbours, error) {
	given, err := netip.ParseAddrPort(request.Address)
	if err != nil || given.Addr().Zone() != "" {
		return nil, status.Error(codes.InvalidArgument, "a worker's address must be an IP address without a zone, and a port; check agent.peer_listen")
	}
	if caller, known := peer.FromContext(ctx); known && given.Addr().IsUnspecified() {
		given = netip.AddrPortFrom(caller.Addr.(*net.TCPAddr).AddrPort().Addr().Unmap(), given.Port())
	}
	address := given.String()
	d.mu.Lock()
	defer d.mu.Unlock()
	seat, seated := d.seats[address]
	if !seated || d.count(seat) < groupSize/2 {
		if seated {
			delete(d.groups[seat], address)
			delete(d.seats, address)
		}
		for seat = 0; seat < len(d.groups) && d.count(seat) == groupSize; {
			seat++
		}
	}
	if seat == maxWorkers/groupSize {
		return &pb.Neighbours{}, nil
	} else if seat == len(d.groups) {
		d.groups = append(d.groups, group{})
	}
	d.groups[seat][address], d.seats[address] = time.Now(), seat
	return &pb.Neighbours{Addresses: slices.Sorted(maps.Keys(d.groups[seat]))}, nil
}

// count drops a group's absentees, and returns how many members are left.
func (d *Directory) count(seat int) int {
	now := time.Now()
	for address, seen := range d.groups[seat] {
		if now.Sub(seen) > absence {
			delete(d.groups[seat], address)
			delete(d.seats, address)
		}
	}
	return len(d.groups[seat])
}
