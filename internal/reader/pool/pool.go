// Package pool lets the workers on one pin use each other's disks. Training deals its files out anew
// each epoch, so a worker seldom reads its own again, but together they may hold them all.
//
// Each block has a home among those workers, which a reader asks before the stores. If the home lacks
// it, the reader fetches it itself, on its own account, and passes it on. So nobody waits for the link
// through another worker. A store signs each such block, and every worker that receives it checks that.
// A home that is slow, dead or dishonest therefore costs only time. journal/pooled-disks.md has the reasons.
package pool

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"

	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
	"farsnap/internal/reader/disk"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// A call carries up to callBlocks blocks, and ends with the one that reaches callBytes.
	callBlocks, callBytes = 64, 1 << 20
	// signedField is the number of the blocks in a pb.PoolBlocks.
	signedField = 1
)

// Pool is a worker's part in the pools of all its pins. It is safe for concurrent use.
type Pool struct {
	// Early has a member begin before its time if its job reads much data. Set it before the first Join.
	Early bool

	cache    *disk.Cache
	lists    pb.ListsClient
	verifier *wire.Verifier
	dial     func(address string) grpc.ClientConnInterface

	address atomic.Pointer[string] // nil until it serves
	serving atomic.Int32           // calls
	giving  atomic.Int64           // bytes on their way to their homes

	mu      sync.Mutex
	members map[string]*Member // by pin
}

// New returns the pool of a worker with that cache. Lists reaches the home node.
func New(cache *disk.Cache, lists pb.ListsClient, id *wire.Identity) *Pool {
	return &Pool{
		cache: cache, lists: lists, verifier: id.NewVerifier(pki.Store), members: map[string]*Member{},
		dial: func(address string) grpc.ClientConnInterface { return id.Direct(address, pki.Worker) },
	}
}

// JobOf returns what a cache knows a pin's job as.
func JobOf(pin string) evict.Job { return evict.Job(xxh3.HashString(pin)) }

// Join has the worker take part in a pin's pool from a while after now, until leave is called.
func (p *Pool) Join(pin string, after time.Duration) (m *Member, leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m = p.members[pin]; m == nil {
		ctx, stop := context.WithCancel(context.Background())
		m = &Member{pool: p, pin: pin, job: JobOf(pin), ctx: ctx, stop: stop, from: time.Now().Add(after), due: make(chan struct{}, 1)}
		m.credit.Store(firstCredit)
		p.members[pin] = m
		go m.follow(after / 2) // So all who started together know each other in time.
	}
	m.views++
	return m, sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if m.views--; m.views == 0 {
			delete(p.members, pin)
			m.stop()
		}
	})
}

// eachProven calls take with the frames of a message whose proofs are a store's, and reports whether all were.
func (p *Pool) eachProven(signed []byte, take func(frame block.Frame, proof []byte)) (all bool) {
	all = true
	for count := 0; len(signed) > 0 && count < callBlocks; count++ {
		frame, proof, rest, err := block.ParseSigned(signed)
		if signed = rest; err == nil && p.verifier.CheckProof(frame, proof) == nil {
			take(frame, proof)
		} else {
			all = false
			refusedBlocks.Inc()
		}
	}
	return all
}
