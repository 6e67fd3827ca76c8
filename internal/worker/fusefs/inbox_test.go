package fusefs

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/mounts"
)

func TestQuiet(t *testing.T) {
	assert.True(t, quiet("44.78 59.72 63.45 2/1234 5678\n", 8))
	assert.False(t, quiet("0.00 0.00 0.00 3/1234 5678\n", 8))
	assert.False(t, quiet("0.00 0.00 0.00 1/1234 5678\n", 1), "the job needs the only core")
	assert.False(t, quiet("", 8))
}

// Requests come before, at and after the end of the lingering, so the bell goes up and down.
func TestInboxMissesNoRequest(t *testing.T) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(ends[1])
	device, err := mounts.Device(os.NewFile(uintptr(ends[0]), "device"))
	require.NoError(t, err)
	defer device.Close()
	require.ErrorIs(t, device.SetDeadline(time.Time{}), os.ErrNoDeadline, "the runtime polls the device")
	raw, err := device.SyscallConn()
	require.NoError(t, err)

	in, got := &inbox{device: raw, quiet: true, looked: time.Now().Add(time.Hour)}, make(chan byte)
	go func() {
		defer close(got)
		r := new(request)
		for r.attach(raw); in.next(r); {
			got <- r.bytes[0]
		}
	}()
	for i := range 2000 {
		for start := time.Now(); time.Since(start) < lingerFor*time.Duration(i%100)/50; {
			runtime.Gosched()
		}
		_, err := unix.Write(ends[1], []byte{byte(i)})
		require.NoError(t, err)
		select {
		case received := <-got:
			require.Equal(t, byte(i), received)
		case <-time.After(patience):
			require.FailNow(t, "a request was missed")
		}
	}
	// A hung bell keeps the socket open, and with none the worker sees the end by itself.
	require.NoError(t, device.Close())
	_, _ = unix.Write(ends[1], []byte{0})
	_, open := <-got
	require.False(t, open)
	require.Nil(t, in.bell)
}
