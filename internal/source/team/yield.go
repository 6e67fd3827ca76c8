package team

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/reign"
)

// yieldWait is how long a taker whose source.dir may be a copy waits for the other machines to say what they have.
const yieldWait = 10 * time.Second

// yield hands a new reign over to the reader with the newest snapshot, if neither the token nor the ledger has that number.
// Both are then from backups, and that reader would drop what may be the last trees of pins. It reports whether it did.
func (m *Member) yield(ctx context.Context, r *reign.Reign) bool {
	book, err := ledger.Load(m.cfg.Dir)
	if err != nil || ledger.IsOriginal(m.cfg.Dir, book) { // The daemon reports a failure.
		return false
	}
	others := slices.DeleteFunc(slices.Clone(m.machines().Machines), at(m.self.Address))
	clients, newest := make([]pb.MachinesClient, len(others)), make([]uint64, len(others))
	asking, stop := context.WithTimeout(ctx, yieldWait)
	defer stop()
	var calls sync.WaitGroup
	for i, machine := range others {
		conn, err := m.id.Dial(machine.PeerAddress, pki.Source, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
		if err != nil {
			continue
		}
		defer conn.Close()
		clients[i] = pb.NewMachinesClient(conn)
		calls.Go(func() {
			if report, err := describe(asking, clients[i], machine.Address); err == nil {
				newest[i] = report.Newest
			}
		})
	}
	calls.Wait()
	if len(others) == 0 || slices.Max(newest) <= max(r.GivenBefore(), book.Highest) {
		return false
	}
	heir := slices.Index(newest, slices.Max(newest))
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	_, err = clients[heir].Handover(ctx, &pb.HandoverRequest{}, grpc.WaitForReady(false))
	slog.Warn("source.dir and source.catalog_copy are older than a reader's; handing over to it", "reader", others[heir].Address, "error", err)
	return err == nil
}
