package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/store/disk"
)

const (
	verifyReaders = 8
	verifyRun     = 16 // neighbouring blocks for one reader
)

// auditor checks the stored blocks, for `verify` and for a recheck, and replaces the wrong ones.
type auditor struct {
	*commons
	hydrator hydrator
}

// verifyAll serves Verify.
func (a *auditor) verifyAll(ctx context.Context, request *pb.StoreAuditRequest, report func(*pb.StoreAudit) error) error {
	var source pb.ComparerClient
	if request.Contents {
		conn, err := a.id.Dial(a.finder.Machines().Taker, pki.Source)
		if err != nil {
			return err
		}
		defer conn.Close()
		source = pb.NewComparerClient(conn)
	}
	err := a.verify(ctx, a.disk.Walk, source, report)
	if errors.Is(err, disk.ErrUnseen) {
		return status.Error(codes.Aborted, err.Error())
	}
	return err
}

// verify reads the blocks that walk gives from the disk, and replaces the damaged. Given
// a source, it also replaces those that differ from it. It reports its totals after each
// page and at the end.
func (a *auditor) verify(ctx context.Context, walk func(func([]block.ID) error) error, source pb.ComparerClient, report func(*pb.StoreAudit) error) error {
	defer a.disk.PauseTidying()()
	audit := &pb.StoreAudit{}
	repairing := true
	err := walk(func(ids []block.ID) error {
		damaged, sums := a.check(ids, audit, source != nil)
		audit.DamagedBlocks += int64(len(damaged))
		if len(damaged) > 0 && repairing {
			attempt, cancel := context.WithTimeout(ctx, repairTimeout)
			_, err := a.hydrator.obtain(attempt, damaged, nil)
			cancel()
			repairing = err == nil // The link is down: wait for it once, not on each page.
			for _, id := range damaged {
				if a.reads(id) {
					audit.RepairedBlocks++
				}
			}
		}
		if len(sums.Ids) > 0 {
			if err := a.compare(ctx, source, sums, audit); err != nil {
				return status.Errorf(codes.Aborted, "can't compare with the source: %s", status.Convert(err).Message())
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return report(proto.CloneOf(audit))
	})
	if err != nil {
		return err
	}
	return report(audit)
}

// check returns the damaged blocks and, if asked, the sums of the rest.
func (a *auditor) check(ids []block.ID, audit *pb.StoreAudit, summing bool) (damaged []block.ID, sums *pb.CompareRequest) {
	sums = &pb.CompareRequest{}
	var mu sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(verifyReaders)
	for run := range slices.Chunk(ids, verifyRun) {
		readers.Go(func() error {
			var scratch []byte
			for _, id := range run {
				frame, bad := a.disk.Check(id)
				if frame == nil && !bad {
					continue // evicted since it was listed
				}
				var sum block.Sum // A frame that won't unpack keeps the zero one, and so differs.
				if !bad && summing {
					scratch = slices.Grow(scratch, id.Len())
					if data, err := frame.Contents(scratch); err == nil {
						sum = block.SumOf(data)
					}
				}
				mu.Lock()
				audit.Blocks++
				audit.Bytes += int64(len(frame))
				if bad {
					damaged = append(damaged, id)
				} else if summing && !id.IsMap() {
					sums.Ids, sums.Sums = id.Append(sums.Ids), append(sums.Sums, sum[:]...)
				}
				mu.Unlock()
			}
			return nil
		})
	}
	_ = readers.Wait()
	return damaged, sums
}

// compare takes the replacements from the source's answer, and not by the usual route,
// on which another store's copy of the same wrong bytes would come first.
func (a *auditor) compare(ctx context.Context, source pb.ComparerClient, sums *pb.CompareRequest, audit *pb.StoreAudit) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := source.Compare(ctx, sums)
	if err != nil {
		return err
	}
	return receive(stream, func(reply *pb.CompareReply) error {
		audit.NotHeldBlocks += reply.NotHeld
		audit.UnreadableBlocks += reply.Unreadable
		if len(reply.Frame) == 0 {
			return nil
		}
		frame, _, err := block.Parse(reply.Frame)
		if err != nil {
			return err
		}
		slog.Warn("a hydrated block differs from the source; replacing it", "block", frame.ID())
		audit.DamagedBlocks++
		audit.DifferingBlocks++
		if a.disk.Replace(frame) == nil { // The status shows a failing disk.
			audit.RepairedBlocks++
		}
		a.noteMended()
		return nil
	})
}

func (a *auditor) noteMended() { a.recheck.mended.Store(rand.Uint64() | 1) }

// owesWordOfMending reports whether the site has yet to hear of the last wrong block that was replaced here.
func (a *auditor) owesWordOfMending() bool {
	mended := a.recheck.mended.Load()
	return mended != 0 && slices.ContainsFunc(a.roster.Load().site.GetStores(), func(m *pb.Member) bool {
		return m.Name == a.name && m.Address == a.address && m.Mended != mended
	})
}

// announceMended has the workers drop their caches on disk. Many wrong blocks in a row make one change of the site in each timing.release.
func (a *auditor) announceMended(ctx context.Context) {
	for monitor.Sleep(ctx, a.timing.tick) {
		if a.owesWordOfMending() {
			_ = a.recheck.update(func(*recheckState) {}) // Wiped catalog nodes must be told again. The status shows a failing disk.
			_, err := a.site.Control().Enrol(ctx, a.member())
			a.setTrouble(ctx, "tell the workers that it has replaced wrong blocks", "check the catalog nodes", err)
			monitor.Sleep(ctx, a.timing.release)
		}
	}
}
