package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
)

func TestReadsGoRoundADiskThatStalls(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, gate := r.plan(), make(chan struct{})
	var stalling atomic.Bool
	n.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stalling.Load() && op.Kind == errorfs.OpFileSyncData {
			<-gate
		}
		return nil
	}))
	n.start()
	r.settle()
	resume := sync.OnceFunc(func() { close(gate) })
	defer resume()
	stalling.Store(true)
	r.read("job", files(40, 2*block.Size))
	assert.Contains(t, fmt.Sprint(n.Report().Problems), "has been stuck")

	resume()
	readOnceWell := func() error {
		r.eventually("the store to be well", func() bool { return len(n.Report().Problems) == 0 })
		_, err := n.readFrom(r.ctx, waited, "job", mixed())
		return err
	}
	err := readOnceWell()
	if err != nil { // A disk is judged at intervals, so the verdict on a stall can come just after its end.
		assert.ErrorContains(t, err, "lags the others")
		assert.Contains(t, fmt.Sprint(n.Report().Problems), "lags the others")
		err = readOnceWell()
	}
	assert.NoError(t, err)
}
