package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
)

// The faults that the judge has to know.
const (
	kill         = "kill"
	wipeWorker   = "wipe-worker"
	restoreSite  = "restore-site"
	movePool     = "move-pool"
	unmount      = "unmount"
	wipeSite     = "wipe-catalogs"
	damagedCache = "damaged-cache"
	restartAgent = "restart-agent" // only as the healing of a damaged cache
	badParents   = "bad-parents"
)

// A tiny store soon evicts, and a roomy one seldom does.
const tinyStore, roomyStore = 8 << 20, 3 * storeCapacity

// errVoid is a fault that did no harm, and so doesn't count.
var errVoid = errors.New("that fault doesn't count")

type fault struct {
	name    string
	targets []string // kinds of process
	// do returns what heals the fault, if starting every process doesn't.
	do    func(r *rig, ctx context.Context, who string) (heal func() error, err error)
	extra int    // further copies in each deck but the first
	needs string // a key of rig.leftOut
	lossy bool   // it destroys confirmed data on one node
	alone bool   // it needs a sound lab
	crowd bool   // it starts one
	real  bool   // it changes the source's tree, which a synthetic source doesn't have
}

// excludes keeps a round within what farsnap promises to survive.
func (f fault) excludes(other fault) bool {
	return f.alone || other.alone || f.lossy && other.lossy || f.crowd && other.crowd
}

var (
	withDisks = []string{lab.Source, "catalog", "store"}
	daemons   = []string{lab.Source, "catalog", "store", "worker"}
)

var faults = []fault{
	{name: kill, targets: daemons, extra: 9, do: func(r *rig, _ context.Context, who string) (func() error, error) { return nil, r.kill(who) }},
	{name: "pause", targets: daemons, extra: 5, do: func(r *rig, _ context.Context, who string) (func() error, error) {
		return func() error { return r.lab.Resume(who) }, r.lab.Pause(who)
	}},
	{name: "partition", targets: daemons, extra: 5, do: (*rig).partition},
	{name: "one-way", targets: daemons, extra: 5, do: (*rig).oneWay},
	{name: "link-cut", targets: []string{"the link"}, extra: 1, do: func(r *rig, ctx context.Context, _ string) (func() error, error) { return r.cutLink(ctx) }},
	{name: "power-loss", targets: withDisks, extra: 5, needs: loopDisks, do: func(r *rig, _ context.Context, who string) (func() error, error) {
		return nil, r.powerOff(who)
	}},
	{name: "full-disk", targets: withDisks, extra: 3, needs: loopDisks, do: func(r *rig, _ context.Context, who string) (func() error, error) {
		r.mayEnd[who] = true
		return r.disks[who].Fill()
	}},
	{name: "wipe", targets: withDisks, extra: 1, lossy: true, do: (*rig).wipe},
	{name: "lose-disk", targets: []string{manyDisks}, extra: 2, lossy: true, do: (*rig).loseDisk},
	{name: "old-disk", targets: withDisks, extra: 1, lossy: true, do: (*rig).oldDisk},
	{name: "flip-bits", targets: withDisks, extra: 1, lossy: true, do: (*rig).flipBits},
	{name: wipeWorker, targets: []string{"worker"}, needs: mounts, do: (*rig).wipe},
	{name: damagedCache, targets: []string{"worker"}, extra: 1, needs: mounts, do: (*rig).damageCache},
	{name: "full-cache", targets: []string{"worker"}, extra: 1, needs: cacheDisks, do: (*rig).fillCache},
	{name: "hung-cache", targets: []string{"worker"}, extra: 1, needs: tracedAgents, do: (*rig).hangCache},
	{name: movePool, targets: []string{lab.Source}, extra: 1, lossy: true, do: (*rig).movePool},
	{name: "break-holds", targets: []string{"the source's holds"}, alone: true, do: (*rig).breakHolds},
	{name: "eviction", targets: []string{"store"}, alone: true, do: (*rig).shrinkStore},
	{name: "keep", targets: []string{"a rule"}, alone: true, do: (*rig).keepThrough},
	{name: "evacuation", targets: []string{lab.Source}, alone: true, do: (*rig).evacuate},
	{name: "blackout", targets: []string{lab.Destination}, alone: true, do: (*rig).blackout},
	{name: "restore-catalogs", targets: []string{"all catalog nodes"}, alone: true, do: (*rig).restoreCatalogs},
	{name: wipeSite, targets: []string{"all catalog nodes"}, alone: true, do: (*rig).wipeCatalogs},
	{name: "retire", targets: []string{"store"}, alone: true, do: (*rig).retire},
	{name: "outage", targets: []string{"store"}, alone: true, do: (*rig).outage},
	{name: "burst", targets: []string{"a crowd"}, extra: 5, crowd: true, do: (*rig).burst},
	{name: "bad-front", targets: []string{"a crowd"}, extra: 2, needs: mounts, alone: true, crowd: true, do: (*rig).badFront},
	{name: "bad-parent", targets: []string{"a crowd"}, extra: 2, needs: mounts, alone: true, crowd: true, do: (*rig).badParent},
	{name: badParents, targets: []string{"a crowd"}, needs: mounts, alone: true, crowd: true, do: (*rig).spoilParents},
	{name: "wrong-lists", targets: []string{"a crowd"}, alone: true, crowd: true, do: (*rig).falsifyLists},
	{name: "all-pins", targets: []string{"a user"}, alone: true, do: (*rig).takeAllPins},
	{name: "others-pin", targets: []string{"a user"}, alone: true, do: (*rig).takeOthersPin},
	{name: "huge-xattrs", targets: []string{"a user"}, real: true, alone: true, do: (*rig).hugeXattrs},
	{name: "abandoned-reads", targets: []string{"a user"}, alone: true, do: (*rig).abandonReads},
	{name: "read-errors", targets: []string{"all stores"}, needs: tracing, alone: true, do: (*rig).failReads},
	{name: "slow-source", targets: []string{lab.Source}, needs: tracing, alone: true, do: (*rig).slowSource},
	{name: unmount, targets: []string{lab.Source}, alone: true, do: (*rig).unmountSnapshots},
	{name: "slow-way", targets: []string{"catalog"}, extra: 2, do: (*rig).slowWay},
	{name: restoreSite, targets: []string{lab.Destination}, alone: true, do: (*rig).restoreSite},
	{name: "lose-machine", targets: []string{"catalog"}, alone: true, do: (*rig).loseMachine},
	{name: "lose-rack", targets: []string{"catalog"}, alone: true, do: (*rig).loseRack},
	{name: "cut-rack", targets: []string{"catalog"}, alone: true, do: (*rig).cutRack},
	{name: mostStores, targets: []string{"all but three stores"}, alone: true, do: (*rig).killMostStores},
	{name: handover, targets: []string{"the taker"}, extra: 3, alone: true, do: (*rig).handOver},
}

// FaultNames lists the kinds of fault.
func FaultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func (r *rig) chooseFaults() (deck []fault, err error) {
	for _, name := range r.options.Faults {
		if !slices.Contains(FaultNames(), name) {
			return nil, fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(FaultNames(), ", "))
		}
	}
	for _, f := range faults {
		if slices.Equal(f.targets, daemons) || slices.Equal(f.targets, withDisks) && r.leftOut[f.needs] == "" {
			r.overlapping = append(r.overlapping, f)
		}
		switch why, limited := r.leftOut[f.needs]; {
		case len(r.options.Faults) > 0 && !slices.Contains(r.options.Faults, f.name):
		case f.name == movePool && r.options.Source != zfsSource:
		case f.name == unmount && r.options.Source != directorySource:
		case f.name == handover && r.options.Readers == 0:
		case f.name == mostStores && r.options.Stores <= mostWitnesses:
		case f.real && r.options.Source == syntheticSource:
		case r.options.Small && !slices.Contains([]string{kill, "pause", "link-cut", movePool}, f.name):
			r.leftOut[f.name] = "needs a full lab"
		case limited:
			r.leftOut[f.name] = why
		default:
			deck = append(deck, f)
		}
	}
	if why, limited := r.leftOut[loopDisks]; limited && r.options.Source != syntheticSource && r.options.Source != zfsSource {
		return nil, fmt.Errorf("the %s source is on a loop device: %s; or use --source synthetic", r.options.Source, why)
	} else if len(deck) == 0 {
		return nil, errors.New("none of those faults can be had here; run as root, or choose other faults or another source")
	}
	return deck, nil
}

// partition cuts who off from everyone, or only from one catalog node.
func (r *rig) partition(_ context.Context, who string) (func() error, error) {
	other := r.pick([]string{"catalog"}, map[string]bool{who: true})
	fromAll := r.rand.IntN(3) > 0
	return r.cut(func(from, to string) bool {
		return (from == who || to == who) && (fromAll || from == other || to == other)
	})
}

// oneWay stops what who sends, or what it is sent.
func (r *rig) oneWay(_ context.Context, who string) (func() error, error) {
	mute := r.rand.IntN(2) == 0
	return r.cut(func(from, to string) bool { return mute && from == who || !mute && to == who })
}

func (r *rig) cut(blocks func(from, to string) bool) (func() error, error) {
	heal := r.network.Cut(func(from, to string) bool { return from != to && blocks(from, to) }, r.rand.IntN(2) == 0)
	return func() error { heal(); return nil }, nil
}

func (r *rig) cutLink(ctx context.Context) (heal func() error, err error) {
	_, err = r.lab.Link(ctx, lab.LinkCut)
	return func() error {
		_, err := r.lab.Link(ctx, lab.LinkHeal)
		return err
	}, err
}

// restartWith restarts a process with a changed config.
func (r *rig) restartWith(ctx context.Context, who string, change func(*config.Config)) error {
	if err := errors.Join(r.kill(who), r.configure(who, change)); err != nil {
		return err
	}
	return r.start(ctx, who)
}

func (r *rig) resize(ctx context.Context, capacity config.Size, stores ...string) (err error) {
	for _, who := range stores {
		err = errors.Join(err, r.restartWith(ctx, who, func(cfg *config.Config) {
			cfg.Node.Store.Capacity = max(capacity, config.Size(len(cfg.Node.Store.Dirs)*config.MinCapacity))
		}))
	}
	return err
}

// shrinkStore makes a store far too small, and returns once it has evicted.
func (r *rig) shrinkStore(ctx context.Context, who string) (func() error, error) {
	if err := r.resize(ctx, tinyStore, who); err != nil {
		return nil, err
	}
	err := r.await(ctx, healTimeout/2, func(ctx context.Context) error {
		report, err := r.stores[who].Status(ctx, &pb.Empty{})
		if err == nil && report.EvictedBytes == 0 {
			err = errors.New("nothing was evicted")
		}
		return err
	})
	return func() error { return r.resize(ctx, storeCapacity, who) }, void(err)
}

func void(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errVoid, err)
}
