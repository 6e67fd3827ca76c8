package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/store/disk"
)

// Earlier releases could store wrong bytes under a right checksum, for nodatacow files and for
// images. So a store that has blocks, and no record of a recheck, compares each with the source, as
// `verify --contents` does. Only hashes cross the link, and the blocks that differ.
//
// Release ca881442 may have copied a wrong block to a store that had passed it already, or to a new one.
// So a store that replaces any has all the others recheck that stretch of ids.
const (
	recheckFile   = "recheck.json"
	recheckFormat = 2

	// recheckPatience bounds the wait for one page, whose blocks may take 1 GiB at a capped rate.
	recheckPatience = time.Hour
	// replacedShown is how long the status says that wrong blocks were found.
	replacedShown = 24 * time.Hour
	// uncomparedShown is how long it says that the source no longer had some.
	uncomparedShown = 7 * 24 * time.Hour
)

// stretch is the block ids from First to Last, in the order of their encodings. The zero value is empty.
type stretch struct {
	First []byte `json:"first,omitempty"`
	Last  []byte `json:"last,omitempty"`
}

var allBlocks = stretch{make([]byte, block.IDSize), bytes.Repeat([]byte{0xff}, block.IDSize)}

func (s stretch) empty() bool { return len(s.First) == 0 }

func (s stretch) has(id block.ID) bool {
	key := id.Append(nil)
	return s.covers(stretch{key, key})
}

func (s stretch) covers(other stretch) bool {
	return bytes.Compare(s.First, other.First) <= 0 && bytes.Compare(other.Last, s.Last) <= 0
}

// add widens s to cover another.
func (s *stretch) add(other stretch) {
	if !other.empty() && (s.empty() || bytes.Compare(other.First, s.First) < 0) {
		s.First = other.First
	}
	if bytes.Compare(other.Last, s.Last) > 0 {
		s.Last = other.Last
	}
}

// recheckState is what is left to do.
type recheckState struct {
	Left stretch `json:"left,omitzero"` // of the pass under way
	Due  stretch `json:"due,omitzero"`  // in the next pass
	Tell stretch `json:"tell,omitzero"` // to the other stores

	// Clean has the dirs in which a new store has found no blocks, while it has yet to see some other.
	Clean      []string `json:"clean,omitzero"`
	Mended     uint64   `json:"mended,string,omitzero"` // as it was last saved
	Uncompared int64    `json:"uncompared,omitzero"`    // the Unix time at which it last met a block that the source no longer has
}

func (s recheckState) done() bool { return s.Left.empty() && s.Due.empty() && s.Tell.empty() }

type recheck struct {
	path     string
	saving   sync.Mutex
	state    atomic.Pointer[recheckState]
	replaced atomic.Int64 // the Unix time at which it last found a wrong block

	mended atomic.Uint64 // see pb.Member

	disks    func() []disk.Part // nil until they are open
	taken    taken
	partPass partPass    // the last; recheckBlocks has it to itself
	allSaved atomic.Bool // the file says that all blocks are due, for the sake of those taken
}

func (r *recheck) done() bool {
	return !r.taken.some.Load() && !r.lateDiskHasBlocks() && r.state.Load().done()
}

// loadRecheck changes nothing. A damaged file counts as absent.
func loadRecheck(node *config.Node) (r *recheck, found bool, err error) {
	r = &recheck{path: filepath.Join(node.Dir, recheckFile)}
	r.state.Store(&recheckState{})
	r.taken.settled = map[block.ID]*atomic.Bool{}
	if err = durable.Load(r.path, 1, r.state.Load()); err == nil {
		r.state.Load().Due = allBlocks // That release missed writes in block snapshots that were taken without a freeze.
	} else {
		err = durable.Load(r.path, recheckFormat, r.state.Load())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return r, false, nil
	}
	return r, true, err
}

// RecheckIsDue reports whether a node's store has yet to end its recheck. It changes nothing.
func RecheckIsDue(node *config.Node) bool {
	r, found, _ := loadRecheck(node) // Opening the store reports an error.
	if found || node.Store == nil {
		return node.Store != nil && !r.done()
	}
	return slices.ContainsFunc(append([]string{node.Dir}, node.Store.Dirs...), func(dir string) bool {
		_, err := os.Stat(filepath.Join(dir, disk.Subdir))
		return err == nil
	})
}

// update takes effect even if it can't be saved. A restart then only repeats some work.
func (r *recheck) update(change func(*recheckState)) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	state := *r.state.Load()
	change(&state)
	r.state.Store(&state)
	r.allSaved.Store(false) // First, so that a block which is taken from now on waits for the next save.
	saved, some := state, r.taken.some.Load()
	if saved.Mended = r.mended.Load(); some {
		saved.Due = allBlocks
	}
	defer r.allSaved.Store(some)
	return durable.Save(r.path, recheckFormat, saved)
}

// openRecheck comes before the store takes any block, so that those it has are an earlier release's.
func (a *auditor) openRecheck(node *config.Node) (err error) {
	var found bool
	a.recheck, found, err = loadRecheck(node)
	if a.recheck.disks = a.disk.Parts; err != nil || found {
		a.recheck.mended.Store(a.recheck.state.Load().Mended)
		if !a.recheck.state.Load().Tell.empty() { // The last run may not have told the workers.
			a.noteMended()
		}
		return err
	}
	walked := a.disk.Walk(func([]block.ID) error { return fs.SkipAll })
	clean, _, filled := a.recheck.lookAtDisks()
	_ = a.recheck.update(func(state *recheckState) { // A store must start on a full disk.
		if errors.Is(walked, disk.ErrUnseen) && !a.known.exists && !filled && len(clean) > 0 {
			state.Clean = clean
		} else if walked != nil {
			state.Due = allBlocks
		}
	})
	return nil
}

// recheckBlocks does whatever is due, until ctx ends.
func (a *auditor) recheckBlocks(ctx context.Context) {
	const task, remedy = "recheck the blocks that an earlier release stored", "mend that; the store keeps trying, and goes on where it was"
	for rest := a.timing.tick; monitor.Sleep(ctx, rest); {
		if a.recheck.takeInDisks(); a.recheck.done() {
			continue
		}
		began := time.Now()
		err := errors.Join(a.recheckPass(ctx), a.tellToRecheck(ctx))
		a.setTrouble(ctx, task, remedy, err)
		switch {
		case err == nil:
			rest = a.timing.tick
		case errors.Is(err, errUnchecked): // The next pass reads more than those blocks, and a bad sector may last.
			rest = min(max(2*rest, time.Since(began)), a.timing.scrub)
		default:
			rest = min(2*rest, a.timing.evacuatedLost)
		}
	}
}

var errUnchecked = errors.New("the source or this store can't read some of them just now")

func (a *auditor) recheckPass(ctx context.Context) error {
	r := a.recheck
	_ = r.update(func(state *recheckState) { // The last update reports a full disk.
		if state.Left.empty() {
			state.Left, state.Due = state.Due, stretch{}
		}
	})
	left := r.state.Load().Left
	if left.empty() && !r.taken.some.Load() {
		return nil
	}
	conn, err := a.id.Dial(a.finder.Machines().Taker, pki.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	source, audit := pb.NewComparerClient(conn), &pb.StoreAudit{}
	// An empty page comes first, so that the disk isn't read in vain while the link is down.
	if err := a.recheckPage(ctx, source, nil, audit); err != nil {
		return err
	}
	if err = a.recheckTaken(ctx, source, audit); err == nil && !left.empty() {
		err = a.recheckStretch(ctx, source, left, audit)
	}
	if err != nil {
		return err
	}
	if audit.UnreadableBlocks > 0 {
		err = errUnchecked
	}
	return errors.Join(err, r.update(func(state *recheckState) { state.Left = stretch{} }))
}

// partPass is one that couldn't see every disk.
type partPass struct {
	stretch
	doubts int64 // the disk's count then
}

// recheckStretch goes through the disks that it can see. If those aren't all, the stretch stays due, and waits for a change.
func (a *auditor) recheckStretch(ctx context.Context, source pb.ComparerClient, left stretch, audit *pb.StoreAudit) error {
	r, stats, unseen := a.recheck, a.disk.Stats(), a.disk.Unseen()
	if unseen != nil {
		if last := r.partPass; last.doubts == stats.Doubts && last.covers(left) && r.state.Load().Due.empty() {
			return unseen
		}
		_ = r.update(func(state *recheckState) { state.Due.add(left) })
	}
	err := a.disk.Walk(func(ids []block.ID) error {
		if ids = slices.DeleteFunc(ids, func(id block.ID) bool { return !left.has(id) }); len(ids) == 0 {
			return ctx.Err()
		} else if err := a.recheckPage(ctx, source, ids, audit); err != nil {
			return err
		} else if a.disk.Stats().Changes != stats.Changes {
			return disk.ErrUnseen
		}
		_ = a.recheck.update(func(state *recheckState) { state.Left.First = ids[len(ids)-1].Append(nil) })
		return a.recheckTaken(ctx, source, audit)
	})
	if unseen != nil && errors.Is(err, disk.ErrUnseen) {
		r.partPass = partPass{left, stats.Doubts}
		_ = r.update(func(state *recheckState) { state.Left = stretch{} })
	} else if err == nil {
		if bytes.Equal(left.Last, allBlocks.Last) { // Workers may have wrong blocks that were evicted or mended earlier.
			a.noteMended()
		}
		slog.Info("rechecked the blocks that an earlier release stored", "blocks", audit.Blocks, "replaced", audit.RepairedBlocks,
			"no_longer_at_the_source", audit.NotHeldBlocks, "to_try_again", audit.UnreadableBlocks)
	}
	return err
}

// recheckPage leaves damaged frames to the usual repairs, since the disk has dropped them.
// Those that it can't read or replace are due again.
func (a *auditor) recheckPage(ctx context.Context, source pb.ComparerClient, ids []block.ID, audit *pb.StoreAudit) error {
	ctx, cancel := context.WithTimeout(ctx, recheckPatience)
	defer cancel()
	differing, repaired, unreadable := audit.DifferingBlocks, audit.RepairedBlocks, audit.UnreadableBlocks
	bad, sums := a.check(ids, audit, true)
	notHeld := audit.NotHeldBlocks
	err := a.compare(ctx, source, sums, audit)
	if audit.NotHeldBlocks > notHeld {
		_ = a.recheck.update(func(state *recheckState) { state.Uncompared = time.Now().Unix() })
	}
	differing, repaired = audit.DifferingBlocks-differing, audit.RepairedBlocks-repaired
	audit.UnreadableBlocks += int64(len(slices.DeleteFunc(bad, a.disk.Lacks))) + differing - repaired
	if differing == 0 && audit.UnreadableBlocks == unreadable {
		return err
	}
	var page stretch
	for _, id := range ids {
		page.add(stretch{id.Append(nil), id.Append(nil)})
	}
	_ = a.recheck.update(func(state *recheckState) {
		if differing > 0 {
			state.Tell.add(page)
			a.recheck.replaced.Store(time.Now().Unix())
		}
		if audit.UnreadableBlocks > unreadable {
			state.Due.add(page)
		}
	})
	return err
}

// tellToRecheck waits until all other stores are up, so that each is told once.
func (a *auditor) tellToRecheck(ctx context.Context) error {
	tell, r := a.recheck.state.Load().Tell, a.roster.Load()
	if tell.empty() || !r.known() || a.owesWordOfMending() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for _, ids := range []stretch{{}, tell} {
		for _, p := range r.others() {
			if _, err := p.client.Recheck(ctx, &pb.RecheckRequest{Store: p.name, First: ids.First, Last: ids.Last}); err != nil {
				return fmt.Errorf("have store %q recheck its copies of wrong blocks: %w", p.name, err)
			}
		}
	}
	return a.recheck.update(func(state *recheckState) { state.Tell = stretch{} })
}

func (v service) Recheck(_ context.Context, request *pb.RecheckRequest) (*pb.Empty, error) {
	if err := v.isMeant(request.Store); err != nil || len(request.First) == 0 {
		return &pb.Empty{}, err
	} else if len(request.First) != block.IDSize || len(request.Last) != block.IDSize {
		return nil, status.Error(codes.InvalidArgument, "a recheck needs a first and a last block id")
	}
	return &pb.Empty{}, v.s.recheck.update(func(state *recheckState) { state.Due.add(stretch{request.First, request.Last}) })
}

// report adds the recheck's state.
func (r *recheck) report(to *pb.StoreReport) {
	to.Rechecking, to.Uncompared = !r.done(), time.Since(time.Unix(r.state.Load().Uncompared, 0)) < uncomparedShown
	if time.Since(time.Unix(r.replaced.Load(), 0)) < replacedShown {
		to.Problems = append(to.Problems, &pb.Problem{
			What:   fmt.Sprintf("store %q has replaced wrong blocks that an earlier release stored, and that jobs may have read", to.Name),
			Remedy: "once no store is rechecking, restart the agents and the jobs, which may have them in memory; this notice ends after a day, or when the store restarts",
		})
	}
}
