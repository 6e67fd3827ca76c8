package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// A store that takes slowWitness over a call is failing, though the call goes on.
	slowWitness    = 2 * time.Second
	witnessTimeout = time.Minute
	witnessRetry   = 250 * time.Millisecond
	// A change that nobody waits for reaches each store within this time, and some much sooner.
	idleRound = 250 * time.Millisecond
)

// witness is the leader's contact with one store.
type witness struct {
	address      string
	stop         context.CancelFunc
	standing     // guarded by keeper.mu, as is the next
	failingSince time.Time
}

// followLocked keeps one task for each store.
func (k *keeper) followLocked(ctx context.Context, members []*pb.Member) {
	gone := k.stores
	k.stores = map[string]*witness{}
	for _, m := range members {
		if s := gone[m.Name]; s != nil && s.address == m.Address {
			k.stores[m.Name] = s
			delete(gone, m.Name)
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		s := &witness{address: m.Address, stop: stop}
		k.stores[m.Name] = s
		k.tasks.Go(func() { k.tend(ctx, m.Name, s) })
	}
	for _, s := range gone {
		s.stop()
	}
}

// note changes a store's standing, and has a round act on that.
func (k *keeper) note(s *witness, change func(*standing)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := s.standing
	if change(&s.standing); s.standing != before {
		monitor.Signal(k.wake)
	}
	if s.failing && !before.failing {
		s.failingSince = time.Now()
	}
}

func failing(s *standing) { s.failing, s.answered = true, false }

// tend keeps one store's copy current until ctx ends.
func (k *keeper) tend(ctx context.Context, name string, s *witness) {
	conn, err := k.n.id.Dial(s.address, pki.Store, wire.Watchful)
	if err != nil {
		k.note(s, failing)
		return
	}
	defer conn.Close()
	for ok := true; ok; ok = monitor.Sleep(ctx, witnessRetry) {
		err := k.update(ctx, conn, name, s)
		slog.Debug("a store's copy of the pins is not being kept up", "store", name, "error", err)
		k.note(s, failing)
		conn.ResetConnectBackoff()
	}
}

// call makes one call to a store.
func (k *keeper) call(ctx context.Context, s *witness, fn func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	slow := make(chan struct{})
	timer := time.AfterFunc(slowWitness, func() { k.note(s, failing); close(slow) })
	err := fn(ctx)
	if !timer.Stop() {
		<-slow // so that it doesn't overtake the caller's word
	}
	return err
}

// update takes in what a store has, and then sends it each change, until that fails.
func (k *keeper) update(ctx context.Context, conn *grpc.ClientConn, name string, s *witness) error {
	client := pb.NewWitnessClient(conn)
	var summary *pb.WitnessSummary
	err := k.call(ctx, s, func(ctx context.Context) (err error) { summary, err = client.Describe(ctx, &pb.Empty{}); return err })
	if k.note(s, func(s *standing) { s.outdated = status.Code(err) == codes.Unimplemented }); err != nil {
		return err
	}
	if summary.Store != name {
		return fmt.Errorf("store %q answers at its address", summary.Store)
	}
	var estranged bool
	if err := k.n.member.Do(ctx, func(tx *quorum.Tx) error { estranged = !claimStore(tx, summary); return nil }); err != nil {
		return err
	}
	if k.note(s, func(s *standing) { s.estranged = estranged }); estranged {
		return fmt.Errorf("it follows the catalog nodes %v", summary.Catalogs)
	}
	// A store that has stopped is known for failing at once, so the voters can change before they must.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { conn.WaitForStateChange(ctx, connectivity.Ready); cancel() }()
	brief := isBrief(summary)
	k.note(s, func(s *standing) { s.answered = true })
	ours, err := k.recall(ctx, client, &testimony{who: fmt.Sprintf("store %q", name), header: summary.Header, brief: brief})
	if err != nil {
		return err
	}
	// Only a record that is read from now on may replace the store's.
	takenIn, intact := time.Now(), ours && summary.Intact
	k.note(s, func(s *standing) {
		// A copy of format 1 has no custody, and can't show either.
		s.heard, s.intact, s.restored = true, intact, !summary.Intact && summary.Header.GetCustody() != nil
		if s.kept, s.brief = summary.Intact, brief; brief && !ours {
			s.foreign = summary.Header.Custody
		}
		if !intact || brief || summary.Header.Revision < s.has {
			s.has = 0
		}
	})
	monitor.Signal(k.wake)
	var sent *record
	revision := summary.Header.GetRevision()
	for k.mu.Await(ctx, func() bool { return k.readAt.After(takenIn) && k.record.outdates(sent, name) }) {
		k.mu.AwaitFor(ctx, rand.N(idleRound), func() bool { return k.urgent || sent == nil })
		k.mu.Lock()
		latest := k.record
		k.mu.Unlock()
		if latest == nil {
			continue
		}
		pages, has := latest.pagesFor(name), latest.header.Revision
		if brief = pages == noPages; brief {
			has = 0
			k.note(s, func(s *standing) { s.has = 0 })
		}
		changed := pages.unlike(summary.Sums)
		if sent != nil {
			changed, summary.Sums = pages.since(sent.pagesFor(name)), nil
		}
		if err := k.send(ctx, client, s, &pb.WitnessPart{Header: latest.header, Replaces: revision}, changed); err != nil {
			return err
		}
		sent, revision = latest, latest.header.Revision
		k.note(s, func(s *standing) {
			*s = standing{heard: true, intact: true, kept: true, brief: brief, foreign: s.foreign, has: has}
		})
	}
	return ctx.Err()
}

// recall takes in a store's copy, unless the state has all of it. It reports whether it is this site's.
func (k *keeper) recall(ctx context.Context, client pb.WitnessClient, from *testimony) (ours bool, err error) {
	header := from.header
	if header == nil || header.Revision > math.MaxInt64/2 { // No state has had such a revision.
		return false, nil
	}
	k.merging.Lock()
	defer k.merging.Unlock()
	if news, err := k.n.hearStore(ctx, from); err != nil || !news || header.Custody == nil && header.Revision <= k.legacy {
		return from.ours, err
	}
	if from.brief {
		return from.ours, k.n.takeInCustody(ctx, from)
	}
	if from.all, err = readPages(ctx, client, header.Revision); err != nil {
		return false, err
	}
	if err := k.n.takeIn(ctx, from); err != nil {
		return false, err
	}
	if header.Custody == nil {
		k.legacy = header.Revision
	}
	return from.ours, nil
}

// readPages returns all of a store's pages as one. Other stores wait meanwhile, so one that falls silent is given up.
func readPages(ctx context.Context, client pb.WitnessClient, revision int64) (*pb.WitnessPage, error) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	silent := time.AfterFunc(2*slowWitness, cancel)
	defer silent.Stop()
	stream, err := client.Read(ctx, &pb.WitnessRevision{Revision: revision})
	all := &pb.WitnessPage{}
	for err == nil && len(all.Pins)+len(all.Jobs)+len(all.Names)+len(all.Spent)+len(all.Rules) <= 2*(maxPins+maxJobs+maxNames+maxRemembered+maxSpent) {
		var part *pb.WitnessPart
		if part, err = stream.Recv(); errors.Is(err, io.EOF) {
			return all, nil
		} else if err == nil {
			silent.Reset(2 * slowWitness)
			err = proto.UnmarshalOptions{Merge: true}.Unmarshal(part.Page, all)
		}
	}
	return nil, cmp.Or(err, errors.New("the store's copy is larger than any state"))
}

// send writes a header and some pages to a store.
func (k *keeper) send(ctx context.Context, client pb.WitnessClient, s *witness, first *pb.WitnessPart, pages iter.Seq2[uint32, page]) error {
	return k.call(ctx, s, func(ctx context.Context) error {
		stream, err := client.Write(ctx)
		if err != nil {
			return err
		}
		err = stream.Send(first)
		for number, p := range pages {
			if err != nil {
				break // The reply says why.
			}
			err = stream.Send(&pb.WitnessPart{Number: number, Page: p.data})
		}
		_, err = stream.CloseAndRecv()
		return err
	})
}
