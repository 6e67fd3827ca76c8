package link

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// hangingFile calls wait before each read.
type hangingFile struct {
	driver.Reader
	wait func(offset int64)
}

func (f hangingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.wait(offset)
	return f.Reader.ReadAt(p, offset)
}

func TestReadsThatHangStopNoOthersAndDoNotPileUp(t *testing.T) {
	file, other := fileBlocks(noise, 1, 128<<20), fileBlocks(noise, 2, 1<<20)
	for name, c := range map[string]struct {
		hung, sound []block.ID
		most        int
	}{
		"one block":      {file[:1], file[100:104], maxTries},
		"part of a file": {file[:20], file[100:104], 20 + maxTrials/2},
		"a large file":   {file, other, firstWindow/block.Size + maxTrials},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				hanging, mended := make(chan struct{}, 1<<20), make(chan struct{})
				s := NewServer(func(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
					reader, err := new(disk).Open(ctx, stub)
					return hangingFile{reader, func(offset int64) {
						if stub == file[0].Stub && offset < int64(len(c.hung))*block.Size {
							hanging <- struct{}{}
							select {
							case <-mended:
							case <-ctx.Done():
							}
						}
					}}, err
				}, 0, 0)
				s.PathOf = func(tree.Stub) string { return "file" }
				go s.Run(t.Context())
				se, err := s.join(1)
				require.NoError(t, err)
				call := peer.NewContext(t.Context(), &peer.Peer{})
				lanes := []*lane{{ctx: call}, {ctx: call}}
				for _, l := range lanes {
					require.NoError(t, s.addLane(se, l))
				}
				ask := func(ticket uint64, ids []block.ID) {
					for i, id := range ids {
						require.NoError(t, s.apply(se, &pb.LinkAsks{Asks: []*pb.LinkAsk{{Class: waited, Tickets: []uint64{ticket + uint64(i)}, Ids: id.Append(nil)}}}))
					}
				}
				answered := func() map[uint64]bool {
					tickets := map[uint64]bool{}
					for more := true; more; {
						synctest.Wait()
						more = false
						for _, l := range lanes {
							if batch := s.takeBatch(se, l); batch != nil {
								for _, answer := range batch {
									require.NoError(t, answer.err)
									tickets[answer.ticket], more = true, true
								}
								require.NoError(t, s.acknowledge(se, l))
							}
						}
					}
					return tickets
				}

				for range 6 {
					ask(1000, c.hung)
					time.Sleep(2 * shortestHang)
					ask(1, c.sound)
					require.Len(t, answered(), len(c.sound))
					time.Sleep(longRead - shortestHang)
				}
				assert.Len(t, hanging, c.most)
				paths, longest := s.Hung(time.Now())
				assert.Equal(t, []string{"file"}, paths)
				assert.Greater(t, longest, time.Minute)

				close(mended)
				time.Sleep(time.Second)
				assert.Len(t, answered(), len(c.hung))
				s.mu.Lock()
				defer s.mu.Unlock()
				assert.Empty(t, s.hung)
				assert.Equal(t, []any{0, 0, int64(0), 0, load{}, load{}}, []any{s.aside, len(s.started), s.readBytes, s.rush.reads, s.load, se.load})
			})
		})
	}
}

func TestAMachineWhoseReadsAllHangDoubtsEachRequestOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := make(chan struct{})
		s := NewServer(func(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
			select {
			case <-mended:
			case <-ctx.Done():
			}
			return new(disk).Open(ctx, stub)
		}, 0, 0)
		s.SetPart(Part{Link: 0.5, Read: 0.5, Machines: 2})
		go s.Run(t.Context())
		se, err := s.join(1)
		require.NoError(t, err)
		l := &lane{ctx: peer.NewContext(t.Context(), &peer.Peer{})}
		require.NoError(t, s.addLane(se, l))
		const files = maxAside + 3*maxReads // Some can never start.
		for n := range files {
			id := fileBlocks(noise, n+1, 32<<10)[0]
			require.NoError(t, s.apply(se, &pb.LinkAsks{Asks: []*pb.LinkAsk{{Class: waited, Tickets: []uint64{uint64(n)}, Ids: id.Append(nil)}}}))
		}
		answers := func() map[error]int {
			time.Sleep(shortestHang + 2*tick)
			counts := map[error]int{}
			for {
				synctest.Wait()
				batch := s.takeBatch(se, l)
				if batch == nil {
					return counts
				}
				for _, answer := range batch {
					counts[answer.err]++
				}
				require.NoError(t, s.acknowledge(se, l))
			}
		}
		assert.Equal(t, map[error]int{errDoubt: files}, answers())
		assert.Empty(t, answers())
		close(mended)
		assert.Equal(t, map[error]int{nil: files}, answers())
		s.mu.Lock()
		defer s.mu.Unlock()
		assert.Zero(t, s.load)
	})
}
