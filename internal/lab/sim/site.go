package sim

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/lists"
	"farsnap/internal/meta/plans"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/feed"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	catalogNodes = 3
	// replyBytes is how much a store sends of a long reply at a time.
	replyBytes = 1 << 20
	arenaBytes = 32 << 20
)

// node is a process, and its way to the site. It implements view.Site and feed.Network.
type node struct {
	*process
	world     *world
	number    int
	packs     *feed.Packs    // of an agent or a store
	lists     *lists.Service // of a catalog node
	plans     *plans.Service // likewise
	resealing *atomic.Bool   // of a store
}

// world is the destination site. Its nodes are all made before any runs.
type world struct {
	files                    *namespace
	wan                      *wan
	frame                    func(block.ID) block.Frame
	ring                     place.Ring
	catalogs, stores, agents []*node
	byAddress                map[string]*node
	abandoned                atomic.Int64 // packs, as they were being sent
	orders                   sync.Map     // of the stores, by block.ID

	mu        sync.Mutex
	listCalls map[string]int64 // by method
	fronts    map[*node]bool
	padded    map[*byte][]byte // packs, by their first byte
	arena     []byte
}

func storeAddress(i int) string { return fmt.Sprint("store-", i) }

func (n *node) Latest() *pb.Site { return nil }

func (n *node) Answering() (catalog, store bool) { return true, true }

func (n *node) Stores(id block.ID) []string {
	if order, known := n.world.orders.Load(id); known {
		return order.([]string)
	}
	var order []string
	for _, i := range n.world.ring.Order(id) {
		order = append(order, storeAddress(i))
	}
	n.world.orders.Store(id, order)
	return order
}

func (n *node) Hydrate(ctx context.Context, ask site.Ask, ids []block.ID) (site.Outcome, error) {
	return n.Read(ctx, ask, ids, nil)
}

// Spare has no limit, since the stores have none.
func (n *node) Spare(context.Context) int64 { return 1 << 60 }

// Read asks each block's owner. There are no hedges, and a dead store's blocks are all at the next.
func (n *node) Read(ctx context.Context, ask site.Ask, ids []block.ID, deliver func(block.Frame)) (site.Outcome, error) {
	w := n.world
	byOwner := map[int][]block.ID{}
	for _, id := range ids {
		owner := w.ring.Best(id, func(store int) bool { return !w.stores[store].is(dead) })
		byOwner[owner] = append(byOwner[owner], id)
	}
	var calls sync.WaitGroup
	var mu sync.Mutex
	var total site.Outcome
	for owner, ids := range byOwner {
		calls.Go(func() {
			o, left, err := n.readFrom(ctx, w.stores[owner], ask, ids, deliver)
			if err != nil && ctx.Err() == nil && !n.is(dead) {
				o, _ = n.Read(ctx, ask, left, deliver)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Missing, total.ColdBytes = append(total.Missing, o.Missing...), total.ColdBytes+o.ColdBytes
			total.PulledWireBytes += o.PulledWireBytes
		})
	}
	calls.Wait()
	if n.is(dead) {
		return total, errRefused
	}
	if n.resealing != nil && ask.HydratedOnly {
		n.reseal(ids)
	}
	return total, ctx.Err()
}

// reseal charges a store for sealing a list's pack anew, which holes make free. Like the real
// one on two cores, it leaves a pack as it is while it is sealing another.
func (n *node) reseal(ids []block.ID) {
	if n.resealing.Swap(true) {
		return
	}
	defer n.resealing.Store(false)
	var bytes float64
	for _, id := range ids {
		bytes += float64(id.Len())
	}
	<-n.work(bytes * cpuPerResealedByte)
}

// readFrom returns the blocks that it hasn't delivered, with an error.
func (n *node) readFrom(ctx context.Context, store *node, ask site.Ask, ids []block.ID, deliver func(block.Frame)) (o site.Outcome, left []block.ID, err error) {
	if err := n.call(ctx, store.process); err != nil {
		return o, ids, err
	}
	crossings := map[block.ID]*crossing{}
	for _, id := range ids {
		c, pulled := n.world.wan.want(store.number, id, ask)
		if c == nil {
			o.Missing = append(o.Missing, id)
			continue
		}
		crossings[id], left = c, append(left, id)
		if !c.hydrated() {
			o.ColdBytes += int64(id.Len())
		}
		if pulled {
			o.PulledWireBytes += n.world.files.crossingLength(id)
		}
	}
	for len(left) > 0 {
		var batch []block.ID
		var bytes int64
		rest := slices.DeleteFunc(slices.Clone(left), func(id block.ID) bool {
			if bytes >= replyBytes || !crossings[id].hydrated() {
				return false
			}
			batch, bytes = append(batch, id), bytes+storedLength(id)
			return true
		})
		if len(batch) == 0 {
			select {
			case <-crossings[left[0]].landed:
			case <-ctx.Done():
				return o, left, ctx.Err()
			}
		} else if deliver != nil {
			if err := n.receive(ctx, store, batch, bytes, deliver); err != nil {
				return o, left, err
			}
		} else if ask.Landed != nil {
			ask.Landed(batch)
		}
		left = rest
	}
	return o, nil, nil
}

func (n *node) receive(ctx context.Context, store *node, ids []block.ID, bytes int64, deliver func(block.Frame)) error {
	var blocks float64
	for _, id := range ids {
		blocks += n.world.files.standsFor(id.Stub)
	}
	<-store.work(blocks * cpuPerServedBlock)
	if err := store.send(ctx, n.process, bytes, func() {}); err != nil {
		return err
	}
	for _, id := range ids {
		deliver(n.world.frame(id))
	}
	return nil
}

func (n *node) Sign([32]byte) (certificate, signature []byte, err error) {
	return nil, nil, nil
}

func (n *node) Verify([32]byte, []byte, []byte) error { return nil }

func (n *node) Fetch(ctx context.Context, from feed.Peer, request *pb.PackRequest, heard func(bool)) ([]byte, error) {
	parent := n.world.byAddress[from.Address]
	if err := n.call(ctx, parent.process); err != nil {
		return nil, err
	}
	pack, err := parent.packs.Answer(ctx, request, func() error {
		parent.show(func() { heard(false) })
		return nil
	})
	if down := parent.awake(ctx); down != nil {
		return nil, down
	} else if err != nil {
		return nil, err
	}
	pack = n.world.pad(pack)
	heard(true)
	if err := parent.send(ctx, n.process, int64(cap(pack)), func() { heard(true) }); err != nil {
		n.world.abandoned.Add(1)
		return nil, err
	}
	heard(true)
	return pack, nil
}

// pad gives a pack of holes the capacity that the real one would have, which is what caches count.
// Nobody writes to a pack, so their spare capacities overlap, and all workers share one copy.
func (w *world) pad(pack []byte) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if padded := w.padded[&pack[0]]; padded != nil {
		return padded
	}
	length := len(pack)
	for frame, rest, err := block.Parse(pack); err == nil; frame, rest, err = block.Parse(rest) {
		length += max(int(wireLength(frame.ID(), packedRatio))-len(frame), 0)
	}
	if len(w.arena) < length {
		w.arena = make([]byte, arenaBytes)
	}
	padded := append(w.arena[:0:length], pack...)
	w.arena, w.padded[&pack[0]], w.padded[&padded[0]] = w.arena[len(pack):], padded, padded
	return padded
}

// MayRepeat has no budget: the simulator starves no store.
func (*node) MayRepeat() bool { return true }

// Stretch leaves timeouts as they are: the simulator has no pings.
func (*node) Stretch(d time.Duration) time.Duration { return d }

func (n *node) HomeLists() pb.ListsClient { return pb.NewListsClient(catalogConn{node: n}) }

func (n *node) Lists() pb.ListsClient {
	return pb.NewListsClient(catalogConn{node: n, first: n.number})
}

// Plans spreads them over the nodes, as the real site does.
func (n *node) Plans() pb.PlansClient {
	return pb.NewPlansClient(catalogConn{node: n, byAffinity: true})
}

func (n *node) Catalog() pb.CatalogClient {
	return pb.NewCatalogClient(catalogConn{node: n, first: n.number})
}

// catalogConn reaches the first catalog node that answers, from a given one on.
type catalogConn struct {
	grpc.ClientConnInterface
	node       *node
	first      int
	byAffinity bool
}

func (c catalogConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	n, w := c.node, c.node.world
	for _, option := range options {
		if a, ok := option.(site.Affinity); ok && c.byAffinity {
			c.first = int(a.Key % catalogNodes)
		}
	}
	if err := n.awake(ctx); err != nil {
		return err
	}
	for i := range w.catalogs {
		server := w.catalogs[(c.first+i)%len(w.catalogs)]
		if server.ctx.Err() == nil {
			answer, err := n.ask(ctx, server, method, request.(proto.Message))
			if ctx.Err() != nil {
				return ctx.Err()
			} else if server.ctx.Err() == nil {
				if err == nil {
					proto.Merge(reply.(proto.Message), answer)
				}
				return err
			}
		}
		if h, since := server.state(); h == paused {
			sleepUntil(ctx, since.Add(downAfter))
		}
	}
	return errRefused
}

// ask has a catalog node answer. Its cores are a line, since thousands wait there at once.
func (n *node) ask(ctx context.Context, server *node, method string, request proto.Message) (proto.Message, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(server.ctx, cancel)()
	if err := n.call(ctx, server.process); err != nil {
		return nil, err
	}
	answer, err := server.serve(ctx, method, request)
	if err != nil {
		return nil, err
	}
	w, in, out := n.world, int64(proto.Size(request)), int64(proto.Size(answer))
	w.mu.Lock()
	w.listCalls[path.Base(method)]++
	if place, placed := answer.(*pb.ListPlace); placed {
		w.fronts[n] = place.Front
	}
	w.mu.Unlock()
	server.count(n.process, Load{In: in, Out: out})
	sleepUntil(ctx, later(server.nic.join(float64(in+out)), server.calls.join(cpuPerCall)))
	return answer, n.awake(ctx)
}

func (n *node) serve(ctx context.Context, method string, request proto.Message) (proto.Message, error) {
	files := n.world.files
	switch r := request.(type) {
	case *pb.PathReport:
		return n.lists.Report(ctx, r)
	case *pb.FollowRequest:
		return n.lists.Follow(ctx, r)
	case *pb.Segment:
		return n.lists.Blocks(ctx, r)
	case *pb.JoinRequest:
		return n.lists.Join(ctx, r)
	case *pb.PlanRequest:
		return n.plans.Ask(ctx, r)
	case *pb.CoverRequest:
		return n.plans.Cover(ctx, r)
	case *pb.PlanAsker:
		if method == pb.Plans_Leave_FullMethodName {
			return n.plans.Leave(ctx, r)
		}
		return n.plans.Prepare(ctx, r)
	case *pb.ListRequest:
		return files.list(r), nil
	case *pb.MeasureRequest:
		return files.measure(tree.Ino(r.Dir)), nil
	case *pb.StatRequest:
		if e := files.entries[tree.Ino(r.Ino)]; e != nil {
			return pb.FromEntry(e), nil
		}
		return &pb.EntryReply{}, nil
	}
	return nil, status.Errorf(codes.Unimplemented, "the simulator has no answer to a %T", request)
}
