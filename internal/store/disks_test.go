package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// giveDisks restarts an empty store with that many.
func (n *node) giveDisks(count int) {
	n.kill()
	for i := range count {
		n.cfg.Node.Store.Dirs = append(n.cfg.Node.Store.Dirs, filepath.Join(n.cfg.Node.Dir, fmt.Sprint("disk-", i)))
	}
	n.start()
}

func (n *node) reports(text string) bool {
	return slices.ContainsFunc(n.Report().Problems, func(p *pb.Problem) bool { return strings.Contains(p.What, text) })
}

// loseDisk leaves something there that no store can be made in.
func (n *node) loseDisk(i int) (replace func()) {
	dir := n.cfg.Node.Store.Dirs[i]
	n.r.eventually("the disk to be taken away", func() bool {
		return errors.Join(os.RemoveAll(dir+".lost"), os.Rename(dir, dir+".lost"), os.WriteFile(dir, nil, 0o600)) == nil
	})
	n.r.eventually("word of the disk", func() bool { return n.reports("goes on without its disk " + dir) })
	return func() { require.NoError(n.r, os.Remove(dir)) }
}

func TestALostDiskIsRefilledFromTheOtherCopies(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	n, kept, hydrated := r.nodes[0], files(40, 2000), files(40, 2000)
	n.giveDisks(3)
	r.settle()
	r.evacuate(kept, r.pin())
	r.read("job", hydrated)
	r.settle()

	replace := n.loseDisk(1)
	r.awaitTwoCopies(slices.Concat(kept, hydrated))
	r.eventually("the labels", func() bool { return r.labels() == 2*len(kept) })
	assert.Equal(t, diskFailed, n.Report().Disks[1].State)
	replace()
	r.eventually("the new disk", func() bool { return n.Report().Disks[1].State == "serving" })
	r.nodes[1].wipe()
	n.mustServe(t, slices.Concat(kept, hydrated))
	assert.EqualValues(t, 80, r.reads.Load())
}

func TestAnOnlyCopyOnAFailedDiskIsNotCalledGoneUntilThatIsReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, ids := r.nodes[0], files(40, 2000)
	n.giveDisks(2)
	r.settle()
	r.evacuate(ids, r.pin())
	replace := n.loseDisk(0)
	n.kill()
	n.start()
	outcomes := make(chan site.Outcome, 1)
	go func() {
		outcome, err := r.tryRead(r.ctx, site.Ask{Class: waited, Job: "job"}, ids)
		assert.NoError(t, err)
		outcomes <- outcome
	}()
	r.eventually("the reason for the wait", func() bool { return n.reports("can't read all of its disks") })
	assert.Empty(t, outcomes)
	replace()
	assert.NotEmpty(t, (<-outcomes).Gone)
}

func TestADiskThatReturnsTakesNoMoreOfTheEvacuatedShare(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	n, ids := r.nodes[0], files(60, 20000)
	n.giveDisks(3)
	r.settle()
	r.evacuate(ids, r.pin())
	r.settle()

	dir := n.cfg.Node.Store.Dirs[1]
	n.kill()
	require.NoError(t, errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600)))
	n.start()
	r.eventually("the other disks to stand in", func() bool { return r.labels() == 2*len(ids) })
	n.kill()
	require.NoError(t, errors.Join(os.Remove(dir), os.Rename(dir+".away", dir)))
	n.start()
	r.eventually("each block to be on one disk", func() bool {
		var count int
		for g := range n.disk.Groups() {
			count += int(n.disk.Digest(g).Count)
		}
		return count == len(ids)
	})
	r.settle()
	assert.Equal(t, "serving", n.Report().Disks[1].State)
	assert.InEpsilon(t, r.nodes[1].disk.Stats().Evacuated, n.disk.Stats().Evacuated, 0.02)
	assert.Empty(t, n.disk.Remove(ids))
	r.nodes[1].wipe()
	n.mustServe(t, ids)
}
