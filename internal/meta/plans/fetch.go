package plans

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	batchBlocks = 2048
	// batchesOut is how many an order has under way. Those that start together tend to end together,
	// and the link idles until the next have reached the source. So this covers a whole environment.
	batchesOut = 64
	// blockGap, for each of its blocks, follows a batch. Otherwise they would reach the source in any order.
	// It allows several times the rate of a source.
	blockGap = 5 * time.Microsecond
)

var askedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_plan_asked_bytes_total", Help: "Bytes that this node's plans have asked the stores to hydrate, before compression.",
})

// fetching is what a plan has asked of the stores.
type fetching struct {
	asked map[blockKey]*batch
	// opened are the files that an asker's job has opened. Their readers fetch what they need of them.
	opened   map[tree.Ino]bool
	nextCall time.Time
	landings int64

	askedBytes, landedBytes, wireBytes int64
}

// blockKey names a block within one snapshot.
type blockKey struct {
	file  tree.Ino
	index int64
}

func keyOf(id block.ID) blockKey { return blockKey{id.Stub.Ino, id.Index} }

type batch struct {
	length int64
	landed bool // or the stores have given up
}

func (p *plan) hasLandedLocked(id block.ID) bool {
	b := p.asked[keyOf(id)]
	return b == nil || b.landed
}

// wanted returns the most that one call could buy.
func (o *order) wanted() int64 {
	if o.asked == len(o.blocks) {
		return 0
	}
	return min(int64(batchesOut-o.out)*pb.PlanBatchBytes, pb.MaxPlanGrant)
}

// buyLocked starts the next batches of an asker's order, as far as the grant goes, and returns their blocks.
func (p *plan) buyLocked(a *asker, grant int64) (bought []block.ID) {
	o := a.order
	for calls := 0; calls < pb.MaxPlanGrant/pb.PlanBatchBytes && o.out < batchesOut; calls++ {
		b := &batch{}
		ids := p.cutLocked(o, b, min(grant, pb.PlanBatchBytes))
		if len(ids) == 0 {
			break
		}
		p.startLocked(a, b, ids)
		bought, grant = append(bought, ids...), grant-b.length
	}
	return bought
}

// cutLocked puts the next blocks of an order in a batch, but for those that nobody need ask for.
func (p *plan) cutLocked(o *order, b *batch, most int64) (ids []block.ID) {
	for ; o.asked < len(o.blocks); o.asked++ {
		id := o.blocks[o.asked]
		if p.asked[keyOf(id)] != nil || p.opened[id.Stub.Ino] {
			continue
		}
		if len(ids) == batchBlocks || b.length+int64(id.Len()) > most {
			break
		}
		p.asked[keyOf(id)] = b
		ids, b.length = append(ids, id), b.length+int64(id.Len())
	}
	return ids
}

// startLocked charges a batch to an asker at its full length, and once it has landed at what has crossed for it.
func (p *plan) startLocked(a *asker, b *batch, ids []block.ID) {
	o, now := a.order, time.Now()
	delay := max(p.nextCall.Sub(now), 0)
	p.nextCall = now.Add(delay + time.Duration(len(ids))*blockGap)
	o.out++
	a.reserved += b.length
	p.askedBytes += b.length
	p.claim.grow(int64(len(ids)) * askedCost)
	askedBytes.Add(float64(b.length))
	go func() {
		monitor.Sleep(p.ctx, delay)
		// A job that opens what couldn't be fetched asks for that itself, and hears why.
		outcome, _ := p.service.stores.Hydrate(p.ctx, site.Ask{Class: pb.Class_CLASS_LOOK_AHEAD, Job: a.job}, ids)
		p.Update(func() {
			b.landed = true
			o.out--
			a.reserved -= b.length
			a.spent += outcome.PulledWireBytes
			p.landings++
			p.landedBytes += b.length
			p.wireBytes += outcome.PulledWireBytes
		})
	}()
}
