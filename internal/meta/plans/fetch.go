package plans

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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
)

var askedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_plan_asked_bytes_total", Help: "Bytes that this node's plans have asked the stores to hydrate, before compression.",
})

// fetching is what a plan has asked of the stores.
type fetching struct {
	asked map[blockKey]bool // true once it has landed, or the stores have given up
	// opened are the files that an asker's job has opened. Their readers fetch what they need of them.
	opened   map[tree.Ino]bool
	landings int64 // of whole batches

	askedBytes, landedBytes, wireBytes int64
}

// blockKey names a block within one snapshot.
type blockKey struct {
	file  tree.Ino
	index int64
}

func keyOf(id block.ID) blockKey { return blockKey{id.Stub.Ino, id.Index} }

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
		ids, length := p.cutLocked(o, min(grant, pb.PlanBatchBytes))
		if len(ids) == 0 {
			break
		}
		p.startLocked(a, ids, length)
		bought, grant = append(bought, ids...), grant-length
	}
	return bought
}

// cutLocked returns the next batch of an order. It passes over the blocks that nobody need ask for.
func (p *plan) cutLocked(o *order, most int64) (ids []block.ID, length int64) {
	for ; o.asked < len(o.blocks); o.asked++ {
		id := o.blocks[o.asked]
		landed, asked := p.asked[keyOf(id)]
		switch {
		case landed, !asked && p.opened[id.Stub.Ino]:
			o.landed = append(o.landed, int32(o.asked))
			continue
		case asked:
		case len(ids) == batchBlocks || length+int64(id.Len()) > most:
			return ids, length
		default:
			p.asked[keyOf(id)] = false
			ids, length = append(ids, id), length+int64(id.Len())
		}
		o.awaited[keyOf(id)] = int32(o.asked)
	}
	return ids, length
}

// startLocked charges a batch to an asker at its full length, and once it has landed at what has crossed for it.
func (p *plan) startLocked(a *asker, ids []block.ID, length int64) {
	o := a.order
	o.out++
	a.reserved += length
	p.askedBytes += length
	p.claim.grow(int64(len(ids)) * askedCost)
	askedBytes.Add(float64(length))
	b := batch{order: o, job: a.job, ids: ids, length: length}
	small := isSmall(o.blocks)
	// Without its program a job can do nothing, so that comes whatever it displaces. Data doesn't.
	b.needsRoom = !p.listing.hasCode && (p.yields || !small)
	if !p.yields {
		b.turn = p.service.line.enter(a.user, p.subtree, ids, small)
	}
	queued := b.turn != nil && !b.turn.hasBegun()
	if queued {
		o.queued++
	}
	go func() {
		if queued {
			b.turn.awaitBeginning(p.ctx)
			p.Update(func() { o.queued-- })
		}
		outcome := p.hydrate(b)
		p.Update(func() {
			p.landLocked(ids)
			o.out--
			a.reserved -= length
			a.spent += outcome.PulledWireBytes
			p.landings++
			p.wireBytes += outcome.PulledWireBytes
		})
	}()
}

// batch is some blocks of an order that an asker has bought.
type batch struct {
	order     *order
	job       string
	ids       []block.ID
	length    int64
	turn      *stay // nil if the plan yields
	needsRoom bool  // that the stores can spare
}

// hydrate ends the order at a batch that lacks room. The job's misses then find a data set, which is told so.
func (p *plan) hydrate(b batch) site.Outcome {
	ask := site.Ask{Class: pb.Class_CLASS_BACKGROUND, Job: b.job}
	if b.turn != nil {
		defer b.turn.end()
		b.turn.await(p.ctx)
		// Under load all batches end together, so askers would take nothing until the link had finished.
		ask.Class, ask.Landed = pb.Class_CLASS_LOOK_AHEAD, func(some []block.ID) {
			b.turn.landed(some)
			p.Update(func() { p.landLocked(some) })
		}
	}
	if b.needsRoom {
		room := b.length + int64(len(b.ids))*frameCost
		if !p.service.spare.take(p.ctx, room) {
			p.Update(func() { b.order.blocks, b.order.cramped = b.order.blocks[:b.order.asked], true })
			return site.Outcome{}
		}
		defer p.service.spare.landed(room)
	}
	// A job that opens what couldn't be fetched asks for that itself, and hears why.
	outcome, _ := p.service.stores.Hydrate(p.ctx, ask, b.ids)
	return outcome
}

func (p *plan) landLocked(ids []block.ID) {
	for _, id := range ids {
		key := keyOf(id)
		if landed, asked := p.asked[key]; landed || !asked {
			continue
		}
		p.asked[key] = true
		p.landedBytes += int64(id.Len())
		for _, o := range p.orders {
			if at, awaited := o.awaited[key]; awaited {
				o.landed = append(o.landed, at)
				delete(o.awaited, key)
			}
		}
	}
}
