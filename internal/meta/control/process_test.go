package control

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
)

// These tests run each node as a process, so that it can be killed and paused.

var (
	nodeConfig  = flag.String("node", "", "be the catalog node of this config")
	faultSeed   = flag.Uint64("faults.seed", 1, "the seed of TestRandomFaults")
	faultNodes  = flag.Int("faults.nodes", 3, "how many catalog nodes it runs")
	faultRounds = flag.Int("faults.rounds", 6, "how many faults it injects")
)

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "16") // the tests mostly wait for timers, so few cores are no reason to queue them
	if flag.Parse(); *nodeConfig == "" {
		os.Exit(m.Run())
	}
	if err := beNode(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// beNode publishes a snapshot every 50 ms while it leads, until its input ends.
func beNode() error {
	cfg, err := config.Load(*nodeConfig)
	if err != nil {
		return err
	}
	n, _, err := serve(cfg)
	if err != nil {
		return err
	}
	go n.Lead(context.Background(), func(ctx context.Context) {
		for monitor.Sleep(ctx, 50*time.Millisecond) {
			if reply, err := (service{n: n}).Head(ctx, &pb.HeadRequest{}); err == nil {
				_ = n.Publish(ctx, reply.Head.Tree(), snapshot(reply.Head.GetNumber()+1))
			}
		}
	})
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// spawn starts the node as a process. Its stop is SIGKILL.
func (n *testNode) spawn() *os.Process {
	t, path := n.c.t, n.cfg.Node.Dir+".toml"
	require.NoError(t, n.cfg.Save(path))
	cmd := exec.Command(os.Args[0], "-node", path)
	cmd.Stderr = os.Stderr
	_, err := cmd.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	n.stop = func() {
		n.stop = func() {}
		_ = cmd.Process.Kill()
		assert.EqualError(t, cmd.Wait(), "signal: killed", "node %s ended by itself", n.cfg.Node.Name)
	}
	return cmd.Process
}

type processes map[*testNode]*os.Process

func (p processes) spawn(nodes ...*testNode) {
	for _, n := range nodes {
		p[n] = n.spawn()
	}
}

func (c *cluster) leader() (leader *testNode) {
	c.eventually(func(t *assert.CollectT) {
		for _, n := range c.nodes {
			conn := n.conn(pki.Catalog)
			if standing, _ := pb.NewQuorumClient(conn).Survey(c.ctx, &pb.Empty{}); standing.GetLeading() {
				leader = n
			}
			_ = conn.Close()
		}
		assert.NotNil(t, leader)
	})
	return leader
}

// timePin returns how long a new job waits for its pin.
func timePin(c *cluster, s *site.Site) time.Duration {
	start := time.Now()
	_, err := s.Control().Pin(c.ctx, &pb.PinRequest{Id: uuid.NewString(), Owner: alice})
	require.NoError(c.t, err)
	return time.Since(start)
}

func TestPausedLeaderReturnsHarmlessly(t *testing.T) {
	t.Parallel()
	c, running := planCluster(t, 3, time.Hour), processes{}
	running.spawn(c.nodes...)
	c.awaitServing(c.nodes...)
	worker, leader := c.connect(pki.Worker), c.leader()
	before := leader.pin("before")

	require.NoError(t, running[leader].Signal(syscall.SIGSTOP))
	timePin(c, worker)
	head, err := worker.Control().Head(c.ctx, &pb.HeadRequest{AtLeast: before.Snapshot.Number + 20})
	require.NoError(t, err)
	during, err := worker.Control().Pin(c.ctx, &pb.PinRequest{Id: "first", Name: "during", Owner: alice})
	require.NoError(t, err)

	// These wait in its socket, and are the first things that it sees.
	var fresh, joined *pb.PinReply
	var calls errgroup.Group
	calls.Go(func() (err error) { fresh, err = leader.tryPin(&pb.PinRequest{}); return err })
	calls.Go(func() (err error) { joined, err = leader.tryPin(&pb.PinRequest{Name: "during"}); return err })
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, running[leader].Signal(syscall.SIGCONT))
	require.NoError(t, calls.Wait())
	require.GreaterOrEqual(t, fresh.Pin.Snapshot.Number, head.Head.Number)
	require.Equal(t, during.Pin.Id, joined.Pin.Id)
	require.True(t, leader.pins().Complete)
}

// ledger is what the cluster has confirmed to its workers.
type ledger struct {
	sync.Mutex
	head  uint64
	live  map[string]bool // by id; false once its end is confirmed
	calls int
}

// work pins and unpins until ctx ends. No pin may be older than a head that
// anyone saw before it was asked for.
func (l *ledger) work(ctx context.Context, control pb.ControlClient) error {
	for i := 0; monitor.Sleep(ctx, 10*time.Millisecond); i++ {
		l.Lock()
		floor := l.head
		l.Unlock()
		id, keep := uuid.NewString(), i%50 == 0
		reply, err := control.Pin(ctx, &pb.PinRequest{Id: id, Name: id, Owner: alice})
		if err == nil && !keep {
			_, err = control.Unpin(ctx, &pb.UnpinRequest{Name: id, Caller: alice})
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		case reply.Pin.Snapshot.Number < floor:
			return fmt.Errorf("a pin got snapshot %d after %d had been shown", reply.Pin.Snapshot.Number, floor)
		}
		l.Lock()
		l.head, l.live[id], l.calls = max(l.head, reply.Pin.Snapshot.Number), keep, l.calls+1
		l.Unlock()
	}
	return nil
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	c, running := planCluster(t, *faultNodes, time.Hour), processes{}
	c.ctx = t.Context()
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	running.spawn(c.nodes...)
	c.awaitServing(c.nodes...)
	l := &ledger{live: map[string]bool{}}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	var workers errgroup.Group
	for range 4 {
		control := c.connect(pki.Worker).Control()
		workers.Go(func() error { return l.work(ctx, control) })
	}

	backups := map[*testNode]func(){}
	for range *faultRounds {
		// Any nodes die, and one of those may lose its disk or get an old one back.
		nodes := slices.Clone(c.nodes)
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		victims, fault := nodes[:1+random.IntN(len(nodes))], random.IntN(4)
		for _, n := range victims {
			time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			n.stop()
		}
		switch n := victims[0]; {
		case fault == 0:
			n.wipe()
		case fault == 1 && backups[n] != nil:
			backups[n]()
		default:
			backups[n] = n.backUp()
		}
		// Some die again or stall while they recover.
		running.spawn(victims...)
		for _, n := range nodes[:random.IntN(len(nodes))] {
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
			if random.IntN(4) == 0 {
				require.NoError(t, running[n].Signal(syscall.SIGSTOP))
				time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
				require.NoError(t, running[n].Signal(syscall.SIGCONT))
				continue
			}
			n.stop()
			running.spawn(n)
		}
		c.awaitServing(c.nodes...)
		time.Sleep(200 * time.Millisecond)
	}
	stop()
	require.NoError(t, workers.Wait())

	final := c.nodes[0].pins()
	t.Logf("%d jobs, head %d", l.calls, l.head)
	require.Greater(t, l.calls, *faultRounds, "too little load to mean anything")
	require.GreaterOrEqual(t, final.Head.Number, l.head)
	for id, live := range l.live {
		require.Equal(t, live, slices.Contains(ids(final.Pins...), id), "pin %s", id)
	}
}

// BenchmarkRecovery reports how long a new job waits after each fault.
func BenchmarkRecovery(b *testing.B) {
	for _, fault := range []string{"leader killed", "leader paused", "all killed and restarted"} {
		b.Run(fault, func(b *testing.B) {
			c, running := planCluster(b, 3, time.Hour), processes{}
			running.spawn(c.nodes...)
			worker := c.connect(pki.Worker)
			var waits []time.Duration
			for b.Loop() {
				c.awaitServing(c.nodes...)
				leader := c.leader()
				switch fault {
				case "leader killed":
					leader.stop()
				case "leader paused":
					require.NoError(b, running[leader].Signal(syscall.SIGSTOP))
				default:
					c.stopAll()
					running.spawn(c.nodes...)
				}
				waits = append(waits, timePin(c, worker))
				if fault != "all killed and restarted" {
					leader.stop()
					running.spawn(leader)
				}
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds(), "median-s")
			b.ReportMetric(waits[len(waits)-1].Seconds(), "max-s")
		})
	}
}
