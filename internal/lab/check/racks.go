package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
)

const (
	racks = 3
	// mostStores needs more stores than a site has witnesses.
	mostStores, mostWitnesses = "most-stores", 5
)

// loseMachine takes a catalog node and the store of its number for one machine.
func (r *rig) loseMachine(ctx context.Context, who string) (func() error, error) {
	return r.lose(ctx, who, "store"+strings.TrimPrefix(who, "catalog"))
}

func (r *rig) loseRack(ctx context.Context, who string) (func() error, error) {
	return r.lose(ctx, r.rackWith(who)...)
}

func (r *rig) rackWith(who string) []string {
	return lab.InRack(lab.RackOf(who, racks), racks, r.lab.Options.Catalogs, r.lab.Options.Stores)
}

// lose reads some files, cuts the link, and takes some nodes away with their disks. While those are
// gone, a job with a new name must start, and the files must read.
func (r *rig) lose(ctx context.Context, nodes ...string) (func() error, error) {
	pin := fmt.Sprintf("loss-%d", time.Now().UnixNano())
	reads, heal, err := r.readThenCut(ctx, pin)
	if err == nil {
		err = r.settleStores(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, who := range nodes {
		err = errors.Join(err, r.kill(who))
	}
	for _, who := range nodes {
		_, unwiped := r.wipe(ctx, who)
		err = errors.Join(err, unwiped)
	}
	if err != nil {
		return nil, err
	}
	r.startNamedJob(ctx)
	return heal, r.reread(ctx, &viewEntry{Pin: pin, Hydrated: true}, reads)
}

// cutRack cuts a rack off from everything else, as the loss of its switch does.
func (r *rig) cutRack(ctx context.Context, who string) (func() error, error) {
	rack := r.rackWith(who)
	heal, err := r.cut(func(from, to string) bool { return slices.Contains(rack, from) != slices.Contains(rack, to) })
	r.startNamedJob(ctx)
	return heal, err
}

// killMostStores leaves only a bare majority of the witnesses.
func (r *rig) killMostStores(ctx context.Context, _ string) (_ func() error, err error) {
	var witnesses []string
	if err := r.await(ctx, healTimeout, func(ctx context.Context) error {
		report, err := r.catalogs["catalog-0"].Status(ctx, &pb.Empty{})
		if witnesses = report.GetControl().GetWitnesses(); err == nil && len(witnesses) < mostWitnesses {
			err = fmt.Errorf("the witnesses are only %q", witnesses)
		}
		return err
	}); err != nil {
		return nil, err
	}
	r.rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	for _, who := range r.named("store") {
		if !slices.Contains(witnesses[:mostWitnesses/2+1], who) {
			err = errors.Join(err, r.kill(who))
		}
	}
	r.startNamedJob(ctx)
	return nil, err
}

// startNamedJob opens a view under a new name, which must succeed without any healing, and browses it.
func (r *rig) startNamedJob(ctx context.Context) {
	pin := fmt.Sprintf("new-%d", time.Now().UnixNano())
	r.browse(ctx, &viewEntry{Pin: pin, Offline: true})
	r.unpin(ctx, pin)
}
