package pool

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/lists"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/disk"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/worker/helper"
)

var porter = helper.Define("farsnap-porter", func([]string) error { return disk.Porter() })

const pin, ample, pause = "pin", 2 * time.Minute, 20 * time.Millisecond

type worker struct {
	*Member
	address string
	stop    func()
}

// job is some workers on one pin, with a store's key.
type job struct {
	*wiretest.Site
	t       *testing.T
	store   *wire.Identity
	workers []*worker
}

func newJob(t *testing.T, workers int, capacity int64) *job {
	t.Parallel()
	j := &job{Site: wiretest.NewSite(t), t: t}
	j.store = j.Identity(pki.Store)
	catalog := j.Identity(pki.Catalog).NewServer()
	lists.New(nil).Register(catalog)
	home, _ := j.Serve(catalog)
	for range workers {
		id, cache := j.Identity(pki.Worker), disk.Open(disk.Options{Dirs: []string{t.TempDir()}, Capacity: capacity, Porter: porter.Command})
		t.Cleanup(cache.Close)
		p, server, w := New(cache, pb.NewListsClient(j.Dial(home, pki.Worker, pki.Catalog)), id), id.NewServer(), &worker{}
		p.Register(server, "")
		w.address, w.stop = j.Serve(server)
		p.address.Store(&w.address)
		var leave func()
		w.Member, leave = p.Join(pin, 0)
		t.Cleanup(leave)
		j.workers = append(j.workers, w)
	}
	for _, w := range j.workers {
		j.until(func() bool {
			return w.Active() && len(w.homes.Load().peers) == workers && w.pool.cache.Usage().Room > 0
		})
	}
	return j
}

func TestAJobThatReadsMuchDataBeginsEarly(t *testing.T) {
	j := newJob(t, 2, 8<<20)
	var members []*Member
	for _, w := range j.workers {
		w.pool.Early = true
		m, leave := w.pool.Join("another", time.Hour)
		t.Cleanup(leave)
		m.Took(joinAfter)
		members = append(members, m)
	}
	for _, m := range members {
		j.until(func() bool { h := m.homes.Load(); return h != nil && len(h.peers) == len(members) })
		assert.False(t, m.Active())
		m.Took(useAfter - joinAfter)
		assert.True(t, m.Active())
	}
}

// until repeats a step, since a busy machine can make any home late.
func (j *job) until(step func() bool) {
	j.t.Helper()
	require.Eventually(j.t, step, ample, pause)
}

// files are of noise, text and zeros in turn.
func files(count int, size int64) (ids []block.ID) {
	for ino := range tree.Ino(count) {
		ids = block.Span(ids, tree.Stub{Ino: ino, Size: size}, 0, size)
	}
	return ids
}

var frames sync.Map

func frameOf(id block.ID) block.Frame {
	if frame, made := frames.Load(id); made {
		return frame.(block.Frame)
	}
	data := make([]byte, id.Len())
	_, _ = rand.NewChaCha8([32]byte(id.Append(nil))).Read(data[:[]int{len(data), len(data) / 2, 0}[id.Stub.Ino%3]])
	frames.Store(id, block.Seal(nil, id, data, block.Fast))
	return frameOf(id)
}

// ask returns what the homes didn't send, and fails the test for a frame that is wrong or wasn't asked for.
func (j *job) ask(w *worker, ids []block.ID, patience time.Duration) *Lacking {
	var mu sync.Mutex
	var got []block.ID
	lacking := w.Get(j.t.Context(), ids, patience, func(frame block.Frame) {
		mu.Lock()
		defer mu.Unlock()
		got = append(got, frame.ID())
		assert.True(j.t, bytes.Equal(frameOf(frame.ID()), frame))
	})
	assert.ElementsMatch(j.t, ids, append(got, lacking.IDs...))
	return lacking
}

// read does as a view does, and returns how many blocks came from the store.
func (j *job) read(w *worker, ids []block.ID) int {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return w.pool.cache.Copy(w.job, id, 0, make([]byte, id.Len())) })
	lacking := j.ask(w, ids, ample)
	for _, id := range lacking.IDs {
		if give := lacking.Giver(); give != nil {
			give(frameOf(id), j.proofBy(j.store, frameOf(id)))
		}
	}
	return len(lacking.IDs)
}

func (j *job) proofBy(signer *wire.Identity, frame block.Frame) []byte {
	proof, err := signer.Prove(frame)
	assert.NoError(j.t, err)
	return proof
}

func (w *worker) own(ids []block.ID) []block.ID {
	return slices.DeleteFunc(ids, func(id block.ID) bool { return !w.IsHome(id) })
}

func TestDataThatFitsOnlyAllDisksTogetherComesFromNoStore(t *testing.T) {
	j, ids := newJob(t, 4, 10<<20), files(360, 100_000) // 18 MB, as they are packed
	j.until(func() bool {
		fetched := 0
		rand.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
		for i, share := range slices.Collect(slices.Chunk(ids, len(ids)/len(j.workers))) {
			w := j.workers[i]
			fetched += j.read(w, share)
			for _, id := range slices.DeleteFunc(slices.Clone(share), w.IsHome) {
				w.pool.cache.Put(w.job, frameOf(id), disk.Spare)
			}
		}
		t.Log(fetched, "blocks came from the store")
		return fetched == 0
	})
}

func TestOnlyAStoresProofOfThatFrameCounts(t *testing.T) {
	j := newJob(t, 2, 64<<20)
	reader, home := j.workers[0], j.workers[1]
	ids := home.own(files(100, 5000))[:4]
	forged := func(i int) block.Frame { return block.Seal(nil, ids[i], bytes.Repeat([]byte{7}, 5000), block.Plain) }
	proofs := [][]byte{j.proofBy(j.Identity(pki.Worker), forged(0)), j.proofBy(wiretest.NewSite(t).Identity(pki.Store), forged(1)), j.proofBy(j.store, frameOf(ids[2])), nil}
	var signed []byte
	for i, proof := range proofs {
		signed = block.AppendSigned(signed, forged(i), proof)
	}
	conn := j.Identity(pki.Worker).Direct(home.address, pki.Worker)
	require.NoError(t, conn.Invoke(t.Context(), pb.Pool_Put_FullMethodName, &pb.PoolBlocks{Pin: pin, Signed: append(signed, "rubbish"...)}, &pb.Empty{}))
	later := home.own(files(100, 1))[:1]
	j.until(func() bool { return j.read(reader, later) == 0 })
	assert.False(t, slices.ContainsFunc(ids, home.pool.cache.Has), "a home takes no forgery")

	j.until(func() bool {
		for i, proof := range proofs {
			home.pool.cache.PutSigned(home.job, forged(i), proof)
		}
		return home.pool.cache.Has(ids[len(ids)-1])
	})
	assert.Equal(t, len(ids), j.read(reader, ids), "nor does a reader")
	j.until(func() bool { return j.read(reader, ids) == 0 })
}

func TestASilentOrDeadHomeIsLeftAloneUntilItIsBack(t *testing.T) {
	j := newJob(t, 3, 64<<20)
	reader, bad, good := j.workers[0], j.workers[1], j.workers[2]
	bad.stop()
	lost := bad.own(files(100, 5000))
	assert.Len(t, j.ask(reader, lost, ample).IDs, len(lost))
	j.until(func() bool { return j.read(reader, good.own(files(100, block.Size+1))[:4]) == 0 })

	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	p := newPeer("silent", reader.pool.dial(silent.Addr().String()))
	p.rest = longestRest
	call := func() error {
		return p.call(t.Context(), pause, pb.Pool_Get_FullMethodName, &pb.PoolRequest{}, &pb.PoolBlocks{})
	}
	assert.Error(t, call())
	assert.ErrorIs(t, call(), errResting)
	p.restEnds = time.Now()
	assert.NotErrorIs(t, call(), errResting)
}

func TestAWorkerSendsOnlyAMultipleOfWhatItReadsAndOnlyForItsPins(t *testing.T) {
	j := newJob(t, 2, 64<<20)
	reader, home := j.workers[0], j.workers[1]
	ids := home.own(files(100, 5000))[:1]
	j.until(func() bool { return j.read(reader, ids) == 0 })
	conn := j.Identity(pki.Worker).Direct(home.address, pki.Worker)
	get := func(pin string) (sent int, code codes.Code) {
		var reply pb.PoolBlocks
		err := conn.Invoke(context.Background(), pb.Pool_Get_FullMethodName, &pb.PoolRequest{Pin: pin, Ids: block.PackIDs(ids)}, &reply)
		return len(reply.Signed), status.Code(err)
	}
	home.credit.Store(0)
	home.Read(10_000)
	total := 0
	j.until(func() bool {
		sent, code := get(pin)
		total += sent
		return code == codes.ResourceExhausted
	})
	assert.InDelta(t, sendFactor*10_000+3000, total, 3000)
	home.Read(10_000)
	_, code := get("another")
	assert.Equal(t, codes.NotFound, code)
}

func TestAJoiningWorkerMovesOnlyItsShare(t *testing.T) {
	var before homes
	for i := range 5 {
		before.peers = append(before.peers, newPeer(fmt.Sprintf("10.0.0.%d:7410", i), nil))
	}
	joiner := newPeer("10.0.0.5:7410", nil)
	after, shares := homes{peers: append([]*peer{joiner}, before.peers...)}, map[*peer]int{}
	for _, id := range files(6000, 1) {
		shares[after.of(id)]++
		assert.True(t, after.of(id) == joiner || after.of(id) == before.of(id))
	}
	for _, p := range after.peers {
		assert.InDelta(t, 1000, shares[p], 100)
	}
}
