package team

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/trouble"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
	"farsnap/internal/source/reign"
)

// followWait is how long a reader waits for news of anything but a new snapshot.
const followWait = time.Second

// PlaceRemedy is for a machine that can't tell who reigns.
const PlaceRemedy = "mount or mend source.catalog_copy, which must be the same directory on all of the source's machines; " +
	"if it is, run `farsnap handover` on one of them, or `farsnap handover --first` if the source is new or that directory was lost"

// ErrDeposed ends the taker's role, and not its process.
var ErrDeposed = errors.New("another machine takes snapshots now")

// Trees says which snapshots the daemon has.
type Trees struct {
	// History is empty while the daemon is recovering. The readers then go on with what they have.
	History      tree.History
	Needed, Held tree.History
}

// Daemon is what the readers follow.
type Daemon interface {
	// Trees returns once the newest snapshot isn't that one, or ctx has ended.
	Trees(ctx context.Context, newest tree.Snapshot) Trees
	// Footing doesn't wait.
	Footing() Footing
}

// Taker is the daemon's part in the team, for one reign.
type Taker struct {
	*peers
	reign    *reign.Reign
	daemon   Daemon
	driver   driver.Sharer
	failures trouble.Log
	began    time.Time

	// Member.mu guards these.
	given   tree.Snapshot            // the last that got a number in this reign
	lasts   map[string]tree.Snapshot // the newest of each machine that has called, or was removed, in this reign
	refusal refusal
}

// Take comes before the daemon's first snapshot. The caller must Run the taker.
func (m *Member) Take(r *reign.Reign, daemon Daemon, d driver.Driver, server *link.Server) (*Taker, error) {
	sharer, err := sharerOf(d)
	if err != nil {
		return nil, err
	}
	sharer.UseFence(r)
	t := &Taker{peers: newPeers(m, server, true), reign: r, daemon: daemon, driver: sharer, began: time.Now(), lasts: map[string]tree.Snapshot{}}
	server.Vouches = func(ctx context.Context) bool { return r.Confirm(ctx) == nil }
	slog.Info("this machine takes the snapshots", "reign", r.Number)
	return t, nil
}

func sharerOf(d driver.Driver) (driver.Sharer, error) {
	sharer, ok := d.(driver.Sharer)
	if !ok {
		return nil, errors.New("only one machine can use this driver; remove source.advertise")
	}
	return sharer, nil
}

func enrol(roster *pb.SourceMachines, machine *pb.SourceMachine) {
	roster.Machines = append(slices.DeleteFunc(roster.Machines, at(machine.Address)), machine)
	slices.SortFunc(roster.Machines, func(a, b *pb.SourceMachine) int { return strings.Compare(a.Address, b.Address) })
}

// Register adds the Machines service.
func (t *Taker) Register(server *wire.Server) { register(server, t) }

// Run returns ErrDeposed once another machine reigns. Until it notices, the reign stops each step.
func (t *Taker) Run(ctx context.Context) error {
	var sharing sync.WaitGroup
	defer sharing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sharing.Go(func() { t.share(ctx) })
	for monitor.Sleep(ctx, lookInterval) {
		// Its own source.catalog_copy may hang, or not be the others'.
		if later, deposed := t.laterTaker(t.reign.Number); deposed {
			t.noteTaker(sighting{Holder: later})
			return ErrDeposed
		}
		err := t.reign.Confirm(ctx)
		if ctx.Err() != nil {
			break
		}
		if !errors.Is(err, reign.ErrLost) {
			t.failures.Note("take or release snapshots at "+t.self.Address, PlaceRemedy, err)
			continue
		}
		if holder, err := t.Look(ctx); err == nil && holder.Number > t.reign.Number && holder.Machine.Address == t.self.Address {
			return fmt.Errorf("another machine has started with source.advertise = %q; give each its own address", t.self.Address)
		}
		return ErrDeposed // If the place is only unmounted or restored, it takes a new reign there.
	}
	return nil
}

// AwaitReader returns once another machine has the newest snapshot, or none that has the last is on its way to it.
func (t *Taker) AwaitReader(ctx context.Context, last, newest uint64) {
	t.mu.Await(ctx, func() bool {
		coming := false
		for _, other := range t.others {
			if other.answers() && other.report.Followed >= newest {
				return true
			}
			coming = coming || other.answers() && other.report.Followed >= last || other.err == nil && time.Since(other.listed) < downAfter
		}
		return !coming
	})
}

// Admit comes before the daemon acts on a destination's word. One that means another machine may yet publish that one's offer.
func (t *Taker) Admit(ctx context.Context, request *pb.SyncRequest) error {
	if request.Taker != t.self.Address {
		return status.Errorf(codes.Unavailable, "the destination has yet to learn that %s takes the snapshots; if this lasts, run the same release at both sites", t.self.Address)
	}
	return t.spareReaders(ctx, request)
}

// Vouch comes before a destination gets an answer. So once it has had one from a later taker, it gets none from this.
func (t *Taker) Vouch(ctx context.Context) error {
	if err := t.reign.Confirm(ctx); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// Number returns the number for a new snapshot: the least from that one on that no earlier taker has given. No later one gives it.
func (t *Taker) Number(ctx context.Context, least uint64, id uuid.UUID) (uint64, error) {
	number := max(least, t.reign.GivenBefore()+1)
	t.mu.Update(func() { t.given = tree.Snapshot{Number: number, UUID: id} })
	return number, t.reign.Give(ctx, number)
}

// AddTo gives the daemon's report the other machines' parts.
func (t *Taker) AddTo(report *pb.SourceReport) {
	report.Problems = append(report.Problems, t.failures.List()...)
	if problem := t.Hindrance(); problem != nil {
		report.Problems = append(report.Problems, problem)
	}
	t.addTo(report)
}

// Describe implements pb.MachinesServer.
func (t *Taker) Describe(context.Context, *pb.Empty) (*pb.MachineReport, error) {
	return &pb.MachineReport{Address: t.self.Address, Reign: t.reign.Number}, nil // A reader that gets this gets the daemon's whole report too.
}

// Follow implements pb.MachinesServer.
func (t *Taker) Follow(ctx context.Context, request *pb.TakerStateRequest) (state *pb.TakerState, err error) {
	t.amendRoster(func(roster *pb.SourceMachines) {
		switch address := request.Machine.GetAddress(); {
		case address == "" || address == t.self.Address:
			err = status.Errorf(codes.InvalidArgument, "source.advertise can't be %q; give each machine its own address", address)
		case len(roster.Machines) >= maxMachines && !slices.ContainsFunc(roster.Machines, at(address)):
			err = status.Errorf(codes.ResourceExhausted, "a source has at most %d machines; run `farsnap machines remove` for those that are gone", maxMachines)
		default:
			enrol(roster, request.Machine)
			t.lasts[address] = request.Last.Tree()
		}
	})
	if err == nil {
		err = t.driver.Finish(request.Unfinished)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, followWait)
	defer cancel()
	trees := t.daemon.Trees(ctx, tree.Snapshot{})
	if state, err = t.state(trees); err == nil && state.Version == request.Version {
		state, err = t.state(t.daemon.Trees(ctx, trees.History.Newest()))
	}
	if err != nil {
		return nil, err
	}
	if t.footing().isBehind(request.Last.Tree()) { // It keeps its trees for a handover.
		<-ctx.Done()
		state.History = nil
	}
	if state.Version == request.Version || len(state.History) == 0 {
		state = &pb.TakerState{Version: request.Version}
	}
	state.Machines = t.machines()
	return state, nil
}

func (t *Taker) state(trees Trees) (state *pb.TakerState, err error) {
	state = &pb.TakerState{History: pb.FromHistory(trees.History), Needed: pb.FromHistory(trees.Needed), Held: pb.FromHistory(trees.Held)}
	if state.Driver, err = t.driver.Share(); err != nil {
		return nil, err
	}
	if state.Files, err = readSmallFiles(t.cfg.Dir); err != nil {
		return nil, err
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(state)
	state.Version = xxh3.Hash(encoded)
	return state, err
}

// Export implements pb.MachinesServer.
func (t *Taker) Export(request *pb.ExportRequest, stream pb.Machines_ExportServer) error {
	id, err := uuid.FromBytes(request.Uuid)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return t.driver.Export(stream.Context(), id, func(part []byte) error { return stream.Send(&pb.ExportPart{Data: part}) })
}

// Handover implements pb.MachinesServer.
func (t *Taker) Handover(ctx context.Context, request *pb.HandoverRequest) (*pb.Empty, error) {
	t.noteHandover(t.reign, request)
	return &pb.Empty{}, t.Vouch(ctx)
}

// Remove implements pb.MachinesServer.
func (t *Taker) Remove(ctx context.Context, machine *pb.SourceMachine) (_ *pb.Empty, err error) {
	t.amendRoster(func(roster *pb.SourceMachines) {
		switch other := t.others[machine.Address]; {
		case !slices.ContainsFunc(roster.Machines, at(machine.Address)):
			err = status.Errorf(codes.NotFound, "the source has no machine %.300q; `farsnap machines` lists them", machine.Address)
		case machine.Address == t.self.Address:
			err = status.Errorf(codes.FailedPrecondition, "%s takes the snapshots; first run `farsnap handover` on another machine", machine.Address)
		case other == nil || other.err == nil:
			err = status.Errorf(codes.FailedPrecondition, "%s is running, and would come back; first stop `farsnap source` there", machine.Address)
		default:
			roster.Machines = slices.DeleteFunc(roster.Machines, at(machine.Address))
			t.lasts[machine.Address] = tree.Snapshot{}
			slog.Info("a machine was removed", "address", machine.Address, "by", wire.Asker(ctx))
		}
	})
	if err == nil || status.Code(err) == codes.NotFound { // An earlier call may have failed here.
		err = cmp.Or(t.vacate(ctx, machine.Address), err)
	}
	return &pb.Empty{}, err
}
