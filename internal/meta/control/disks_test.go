package control

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestFirstSetUpWaitsForEveryListedNode(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 3, time.Hour)
	a, b, last := c.nodes[0], c.nodes[1], c.nodes[2]
	a.launch()
	b.launch()
	a.requireUnavailable()
	require.Contains(t, a.Report(c.ctx).Problems[0].What, last.cfg.Node.Listen)

	c.start(last)
	c.awaitServing(a, b)
	a.hear(false, 0, 0)
	a.enrolAll(c.newStores(1)...)
	c.eventually(func(t *assert.CollectT) {
		assert.True(t, a.pins().Complete)
		report := b.Report(c.ctx)
		assert.Empty(t, report.Problems)
		assert.Len(t, report.Catalogs, 3)
		assert.NotEmpty(t, report.Leader)
	})
}

func TestRestartingAllKeepsEverything(t *testing.T) {
	t.Parallel()
	for _, n := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, n, time.Hour)
			var pins []*pb.Pin
			for round := range uint64(3) {
				pins = append(pins, c.nodes[n-1].pin(fmt.Sprint("job", round)))
				c.nodes[0].publish(round+1, round+2)
				before := c.nodes[0].pins()
				c.stopAll()
				start := time.Now()
				c.start(c.nodes...)
				t.Log("all serving after", time.Since(start))

				after := c.nodes[n/2].pins()
				require.Equal(t, round+2, after.Head.Number)
				require.ElementsMatch(t, ids(pins...), ids(after.Pins...))
				require.Greater(t, after.Revision, before.Revision)
			}
			c.eventually(func(t *assert.CollectT) { assert.True(t, c.nodes[0].pins().Complete) })
		})
	}
}

// A and B commit while C is down; A stops; B returns without that commit; C
// returns. Raft alone would now elect B or C, and serve the old head.
func TestTwoStaleNodesNeverOutvoteTheThird(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			cl := newCluster(t, 3, time.Hour)
			a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
			b.stop()
			spoil := b.backUp()
			if disk == "empty" {
				spoil = b.wipe
			}
			cl.start(b)

			c.stop()
			a.publish(1, 2)
			pin := a.pin("job")
			a.stop()
			spoil()
			b.launch()
			c.launch()
			b.requireUnavailable()
			c.requireUnavailable()
			require.Contains(t, b.Report(cl.ctx).Problems[0].Remedy, "farsnap retire --dead a")

			cl.start(a)
			for _, n := range cl.nodes {
				require.EqualValues(t, 2, n.pins().Head.Number)
				require.Equal(t, ids(pin), ids(n.pins().Pins...))
			}
		})
	}
}

// Here etcd alone panics, when the leader's heartbeat names a commit that the old
// log doesn't have.
func TestBadDiskRejoinsALiveMajority(t *testing.T) {
	t.Parallel()
	flip := func(t *testing.T, n *testNode, pattern, text string) {
		paths, _ := filepath.Glob(filepath.Join(n.cfg.Node.Dir, "control", pattern))
		require.NotEmpty(t, paths)
		data, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.True(t, bytes.Contains(data, []byte(text)))
		require.NoError(t, os.WriteFile(paths[0], bytes.ReplaceAll(data, []byte(text), bytes.ToUpper([]byte(text))), 0o600))
	}
	c := newCluster(t, 3, time.Hour)
	a, b, last := c.nodes[0], c.nodes[1], c.nodes[2]
	pin := a.pin("job")
	b.stop()
	restore := b.backUp()
	c.start(b)
	for i, spoil := range []func(){
		restore, b.wipe,
		func() { flip(t, b, "etcd-*/member/snap/db", "alice") },
		func() { flip(t, b, "etcd-*/member/wal/*.wal", "alice") },
		func() { flip(t, b, "member.json", "etcd-") },
		func() { flip(t, b, "site.json", "catalogs") },
	} {
		head := uint64(i + 2)
		b.publish(head-1, head)
		b.stop()
		spoil()
		c.start(b)
		require.Equal(t, head, b.pins().Head.Number)
	}

	// It has a vote again, and only its current directory.
	last.stop()
	require.Equal(t, "alice", b.pin("job").Owner.User)
	require.Equal(t, pin.Id, b.pin("job").Id)
	b.pin("another")
	dirs, _ := filepath.Glob(filepath.Join(b.cfg.Node.Dir, "control", "etcd-*"))
	require.Len(t, dirs, 1)
}

func TestDamagedDiskDoesNotFound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	c.nodes[0].pin("job")
	c.nodes[2].pin("job")
	c.nodes[2].stop()
	c.nodes[1].pin("later")
	c.stopAll()
	paths, _ := filepath.Glob(filepath.Join(c.nodes[0].cfg.Node.Dir, "control/etcd-*/member/snap/db"))
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], bytes.ReplaceAll(data, []byte("alice"), []byte("alicd")), 0o600))

	c.start(c.nodes...)
	pins := c.nodes[0].pins().Pins
	require.Len(t, pins, 2)
	require.Equal(t, []string{"alice", "alice"}, []string{pins[0].Owner.User, pins[1].Owner.User})
}

func TestTwoOfThreeDisksLost(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]func(*cluster){
		"replaced by empty nodes": func(c *cluster) { c.start(c.nodes[0], c.nodes[1]) },
		"retired as dead": func(c *cluster) {
			first := make(chan error)
			go func() { first <- c.nodes[2].retire("a", true) }()
			c.nodes[2].requireUnavailable() // b may still have what the survivor lacks
			require.NoError(c.t, c.nodes[2].retire("b", true))
			require.NoError(c.t, <-first)
			c.nodes[2].stop()
			c.start(c.nodes[2])
			c.start(c.nodes[0], c.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, time.Hour)
			survivor := c.nodes[2]
			survivor.publish(1, 2)
			pin := survivor.pin("job")
			c.nodes[0].wipe()
			c.nodes[1].wipe()
			survivor.requireUnavailable()

			mend(c)
			for _, n := range c.nodes {
				state := n.pins()
				require.EqualValues(t, 2, state.Head.Number)
				require.Equal(t, ids(pin), ids(state.Pins...))
				require.False(t, state.Complete, "the lost disks may have had more pins")
			}
			c.eventually(func(t *assert.CollectT) {
				assert.Contains(t, survivor.Report(c.ctx).String(), "may have lost pins")
			})
			survivor.pin("next")
		})
	}
}

func TestLearnerCatchesUpFromASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	a, b := c.nodes[0], c.nodes[1]
	b.stop()
	const jobs = 3000 // with their ends, more entries than the log keeps
	inParallel(t, jobs, 200, func(i int) error {
		reply, err := a.tryPin(&pb.PinRequest{Name: fmt.Sprint("job", i)})
		if err != nil || i == 0 {
			return err
		}
		return a.unpin(&pb.UnpinRequest{Id: reply.Pin.Id, Caller: alice})
	})
	c.start(b)
	snapshots, _ := filepath.Glob(filepath.Join(b.cfg.Node.Dir, "control/etcd-*/member/snap/*.snap"))
	require.NotEmpty(t, snapshots)

	a.wipe()
	c.nodes[2].wipe()
	b.stop()
	c.start(c.nodes...)
	require.Len(t, a.pins().Pins, 1)
	_, err := a.tryPin(&pb.PinRequest{Name: fmt.Sprint("job", jobs-1)})
	require.ErrorContains(t, err, "was ended")
}
