package fusefs

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAWorkerLingersOnlyForAFastStreamOnSpareCores(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	// misses counts the waits in vain after so many requests.
	misses := func(spare bool, requests int, change func(i int, in *fuse.ReadIn)) (n int) {
		l := lingerer{spare: spare, looked: time.Now().Add(time.Hour)}
		for i := range requests {
			in := &fuse.ReadIn{InHeader: fuse.InHeader{Opcode: opRead, NodeId: 7}, Offset: uint64(i) * usualRead, Size: usualRead}
			change(i, in)
			l.note(in)
			before := l.reads
			l.linger(uintptr(pipe[0]))
			if l.reads < before {
				n++
			}
		}
		return n
	}
	const requests = streamReads + 10*missReads
	stream := func(int, *fuse.ReadIn) {}
	assert.Zero(t, misses(true, streamReads-1, stream), "a short file")
	assert.Equal(t, 11, misses(true, requests, stream), "a slow reader")
	assert.Zero(t, misses(false, requests, stream), "a busy machine")
	assert.Zero(t, misses(true, requests, func(i int, in *fuse.ReadIn) { in.NodeId = uint64(i / 50) }), "one file after another")
	assert.Zero(t, misses(true, requests, func(_ int, in *fuse.ReadIn) { in.Offset *= 2 }), "scattered reads")
	assert.Zero(t, misses(true, requests, func(_ int, in *fuse.ReadIn) { in.Opcode = opReadDirPlus }), "a listing")

	_, err := unix.Write(pipe[1], []byte{0})
	require.NoError(t, err)
	assert.Zero(t, misses(true, requests, stream), "a fast reader")
}

func TestSpareCoresGoByTheThreadsThatRunNow(t *testing.T) {
	assert.True(t, spareCores("90.10 80.00 70.00 3/1500 4242\n", 4))
	assert.False(t, spareCores("0.10 0.20 0.30 4/1500 4242\n", 4))
	assert.False(t, spareCores("0.10 0.20 0.30 1/1500 4242\n", 1))
	assert.False(t, spareCores("", 64))
}
