package fusefs

import (
	"context"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/reader/view"
)

func TestReadersOfOnePageShareTheirTimeouts(t *testing.T) {
	const readers = 24
	r, v := newColdRig(t)
	v.timeout = 500 * time.Millisecond
	var timeouts atomic.Int32
	stalled := v.before
	v.before = func(ctx context.Context, name string) error {
		err := stalled(ctx, name)
		if err == view.ErrTimeout { //nolint:errorlint // It isn't wrapped.
			timeouts.Add(1)
		}
		return err
	}
	go r.fs.Serve(r.device)
	file := r.open("cold0", 0)
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			began := time.Now()
			_, err := unix.Pread(file, make([]byte, 1), 0)
			assert.ErrorIs(t, err, unix.EIO)
			assert.GreaterOrEqual(t, time.Since(began), v.timeout)
		})
	}
	reading.Wait()
	assert.Less(t, int(timeouts.Load()), readers*3/4)
}

func TestAReadThatIsTriedAgainAfterSignalsHasItsOwnTimeout(t *testing.T) {
	r, v := newColdRig(t)
	v.timeout = 200 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	reader, stalled := unix.Gettid(), v.before
	v.before = func(ctx context.Context, name string) error {
		if strings.HasPrefix(name, "read") {
			assert.NoError(t, unix.Tgkill(os.Getpid(), reader, unix.SIGURG))
		}
		return stalled(ctx, name)
	}
	go r.fs.Serve(r.device)
	file, room := r.open("cold0", 0), make([]byte, 1)
	for range 4 {
		began := time.Now()
		_, err := unix.Pread(file, room, 0)
		require.ErrorIs(t, err, unix.EIO)
		require.GreaterOrEqual(t, time.Since(began), v.timeout)
	}
}
