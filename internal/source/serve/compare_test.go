package serve

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/stuck"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
)

// hangingDisk has files of zeros, and the next few that are opened hang.
type hangingDisk struct {
	io.Closer
	hangs atomic.Int32
	thaw  chan struct{}
}

func (d *hangingDisk) Open(context.Context, uuid.UUID, driver.Ref) (driver.Reader, error) {
	if d.hangs.Add(-1) >= 0 {
		<-d.thaw
	}
	return d, nil
}

func (*hangingDisk) ReadAt(p []byte, _ int64) (int, error) { return len(p), nil }

func TestComparisonsGoOnBesideHungFilesAndFollowTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, server := &hangingDisk{Closer: io.NopCloser(nil), thaw: make(chan struct{})}, link.NewServer(nil, 0, 0)
		defer close(disk.thaw)
		files := &Files{Index: everywhere{}, Driver: disk}
		files.Update(&Holds{})
		c, id := NewComparer(files, server, nil), block.ID{Stub: tree.Stub{Size: block.Size}}
		timed := func(want error) time.Duration {
			began := time.Now()
			_, err := c.readInTurn(t.Context(), id)
			assert.ErrorIs(t, err, want)
			return time.Since(began)
		}
		var hung sync.WaitGroup
		for range disk.hangs.Add(compareReaders) {
			hung.Go(func() { assert.Equal(t, hungRead, timed(stuck.ErrHung)) })
		}
		synctest.Wait()
		assert.Equal(t, slowRead, timed(nil))
		hung.Wait()

		server.Adopt(&pb.LinkLimits{ReadBytesPerSecond: new(int64(1000))})
		assert.Greater(t, timed(nil)+timed(nil), time.Minute)
		server.Adopt(&pb.LinkLimits{})
		assert.Zero(t, timed(nil))
	})
}
