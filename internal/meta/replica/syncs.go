package replica

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/pace"
	"farsnap/internal/rpc/pb"
)

// Each pin waits for several syncs of the leader, and of the node that it was asked of. So a node with a slow disk is neither, if another can be.
const (
	syncInterval = heartbeat / 2
	harmlessSync = 50 * time.Millisecond
	// A disk that is known to be slow rests for probeRest times as long as a probe takes.
	probeRest, longestSyncRest = 10, 5 * time.Second
)

// watchSyncs compares this node's disk with the other voters'. It times syncs of its own, which are alike on all of them, and go on in a node that is idle.
func (r *Replica) watchSyncs(ctx context.Context) {
	judge, probe := pace.Judge{Harmless: harmlessSync}, syncProbe{dir: r.cfg.Node.Dir}
	defer probe.close()
	for rest := syncInterval; monitor.Sleep(ctx, rest); {
		if took, err := probe.time(); err == nil { // A disk that fails shows in the node's own work.
			usual := r.noteSync(&judge, took)
			rest = min(max(probeRest*usual, syncInterval), longestSyncRest)
		}
	}
}

// noteSync returns what the next is expected to take.
func (r *Replica) noteSync(judge *pace.Judge, took time.Duration) (usual time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var others []pace.Pace
	live, _ := r.liveLocked()
	for _, n := range live {
		others = append(others, pace.Pace{Cost: n.syncTime, Wait: n.syncTime})
	}
	peers := pace.Typical(others)
	r.syncTime = max(took, r.syncTime/2) // The others' syncs come at other moments.
	switch lagging := judge.Observe(pace.Pace{Cost: took, Wait: took}, peers, syncInterval, time.Now()); {
	case !lagging:
		r.slowDisk = nil
		return peers.Wait
	case r.slowDisk == nil:
		r.slowDisk = &pb.Problem{
			What: fmt.Sprintf("catalog node %q has a slow disk, so it leads only if no other can: a sync took %v, against %v on the others",
				r.cfg.Node.Name, took.Round(time.Millisecond), peers.Wait.Round(10*time.Microsecond)),
			Remedy: "take other load off the disk of its node.dir, or stop the node, replace the disk with an empty one and start it",
		}
	}
	return took
}

// slowDisks returns the addresses of the voters that have one.
func (r *Replica) slowDisks() (addresses []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.slowDisk != nil {
		addresses = append(addresses, r.cfg.Node.Advertise)
	}
	for _, n := range r.neighbours {
		if n.up && n.slowDisk {
			addresses = append(addresses, n.address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// syncProbe overwrites one page of a file that has no name.
type syncProbe struct {
	dir  string
	file *os.File
}

func (p *syncProbe) time() (_ time.Duration, err error) {
	if p.file == nil {
		if p.file, err = os.CreateTemp(p.dir, ".probe-"); err != nil {
			return 0, err
		}
		_ = os.Remove(p.file.Name())
	}
	began := time.Now()
	if _, err := p.file.WriteAt([]byte{1}, 0); err != nil {
		return 0, err
	}
	err = unix.Fdatasync(int(p.file.Fd()))
	return time.Since(began), err
}

func (p *syncProbe) close() {
	if p.file != nil {
		_ = p.file.Close()
	}
}
