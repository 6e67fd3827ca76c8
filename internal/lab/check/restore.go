package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/lab"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// restoreCatalogs takes all catalog nodes back to before a pin that has since been evacuated.
func (r *rig) restoreCatalogs(ctx context.Context, _ string) (func() error, error) {
	backup := func(who string) string { return r.backup(who) + ".all" }
	err := r.eachCatalog(r.kill)
	err = errors.Join(err, r.eachCatalog(func(who string) error {
		return errors.Join(os.RemoveAll(backup(who)), r.copyDisk(backup(who), r.lab.Data(who)))
	}))
	if err = errors.Join(err, r.settle(ctx)); err != nil {
		return nil, err
	}
	return r.loseCatalogs(ctx, func(who string) error { return r.copyDisk(r.lab.Data(who), backup(who)) })
}

// wipeCatalogs empties all catalog nodes under an evacuated pin.
func (r *rig) wipeCatalogs(ctx context.Context, _ string) (func() error, error) {
	return r.loseCatalogs(ctx, func(string) error { return nil })
}

// loseCatalogs evacuates a pin, wipes every catalog node and has refill give it a disk. Half of
// the time the job has no view just then, so that only the stores remember its pin, and half of
// the time the nodes start with the link cut. Healing joins the pin by name, and reads under it.
func (r *rig) loseCatalogs(ctx context.Context, refill func(who string) error) (func() error, error) {
	job, err := r.startEvacuatedJob(ctx)
	if err != nil {
		return nil, err
	}
	idle, offline := r.rand.IntN(2) == 0, r.rand.IntN(2) == 0
	r.say("  snapshot %d is evacuated; its job has no view: %v; the link is cut: %v", job.view.Number, idle, offline)
	if idle {
		job.closeView()
	}
	healLink := func() error { return nil }
	if offline {
		healLink, err = r.cutLink(ctx)
	}
	err = errors.Join(err, r.eachCatalog(r.kill), r.eachCatalog(func(who string) error {
		return errors.Join(r.lab.Wipe(who), refill(who), r.sync(who))
	}), r.start(ctx, lab.All))
	return func() error {
		job.closeView()
		if err := errors.Join(healLink(), r.settle(ctx)); err != nil {
			return err
		} else if err := job.open(ctx); err != nil {
			return err
		}
		return job.finish(ctx)
	}, err
}

// restoreSite takes the catalog nodes and the stores back together, as a backup of nodes with both
// roles does, and starts them with the link cut. The clients are paused from the backup to the restore,
// and no pin is being evacuated: nothing at the site could remember what either did meanwhile.
func (r *rig) restoreSite(ctx context.Context, _ string) (func() error, error) {
	if err := errors.Join(r.setBudget(ctx, 0), r.awaitCrowd(ctx), r.settle(ctx)); err != nil {
		return nil, err
	}
	r.clients.signal(syscall.SIGSTOP)
	defer r.clients.signal(syscall.SIGCONT)
	each := func(do func(who, backup string) error) (err error) {
		for _, who := range r.nodes()[1:] {
			err = errors.Join(err, r.kill(who))
		}
		for _, who := range r.nodes()[1:] {
			err = errors.Join(err, do(who, r.backup(who)+".site"))
		}
		return err
	}
	err := each(func(who, backup string) error { return r.copyDisk(backup, r.lab.Data(who)) })
	if err = errors.Join(err, r.settle(ctx)); err != nil { // That takes a newer head.
		return nil, err
	}
	healLink, err := r.cutLink(ctx)
	heal := func() error { return cmp.Or(healLink(), r.settle(ctx), r.reclaimPins(ctx)) }
	return heal, errors.Join(err, each(func(who, backup string) error {
		return errors.Join(r.lab.Wipe(who), r.copyDisk(r.lab.Data(who), backup), r.sync(who), os.RemoveAll(backup))
	}), r.start(ctx, lab.All))
}

// reclaimPins checks that a restored site makes no name unasked, and then does what its status advises.
func (r *rig) reclaimPins(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	if _, err := r.pinAs(ctx, bystander, uuid.NewString(), pb.Sharing_SHARING_UNSET); err == nil || !strings.Contains(err.Error(), pb.NamesUnknown) {
		return notRecovered{errors.Join(errors.New("the restored site didn't refuse a new name"), err)}
	}
	pins, err := lease.List(ctx, r.site.Control())
	for _, pin := range pins {
		if pin.Unclaimed {
			_, failed := r.site.Control().Pin(ctx, &pb.PinRequest{Id: uuid.NewString(), Name: pin.Name, Owner: pin.Owner, Claim: pin.Id})
			if status.Code(failed) != codes.NotFound { // Its client may have ended it meanwhile.
				err = errors.Join(err, failed)
			}
		}
	}
	return errors.Join(err, r.lab.Program().Run(ctx, r.lab.Config("catalog-0"), nil, "dismiss", "--names"))
}

func (r *rig) eachCatalog(do func(who string) error) (err error) {
	for _, who := range r.named("catalog") {
		err = errors.Join(err, do(who))
	}
	return err
}

// retire replaces every catalog node in turn under an evacuated pin, and then retires a store. That
// one and another lose their disks at once, so the third must have all. Healing reads under the pin.
func (r *rig) retire(ctx context.Context, store string) (func() error, error) {
	stores := r.named("store")
	if err := r.resize(ctx, roomyStore, stores...); err != nil {
		return nil, err
	}
	shrink := func() error { return r.resize(ctx, storeCapacity, stores...) }
	job, err := r.startEvacuatedJob(ctx)
	if err != nil {
		return shrink, err
	}
	for _, who := range r.named("catalog") {
		if err := r.retireNode(ctx, who, r.rand.IntN(2) == 0); err != nil {
			return nil, err
		} else if err := r.settle(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.settleStores(ctx); err != nil {
		return nil, err
	} else if err := r.retireNode(ctx, store, false); err != nil {
		return nil, err
	}
	_, err = r.wipe(ctx, r.pick([]string{"store"}, map[string]bool{store: true}))
	return func() error {
		if err := r.settle(ctx); err != nil {
			return err
		} else if err := r.settleStores(ctx); err != nil {
			return err
		}
		return errors.Join(job.finish(ctx), shrink())
	}, err
}

// retireNode runs `farsnap retire`, and leaves the node stopped with an empty disk.
func (r *rig) retireNode(ctx context.Context, who string, dead bool) error {
	r.say("  retire %s; it is dead: %v", who, dead)
	args := []string{"retire", who, fmt.Sprint("--dead=", dead)}
	r.mayEnd[who] = true
	if dead {
		if err := r.kill(who); err != nil {
			return err
		}
	}
	limit, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	if err := r.lab.Program().Run(limit, r.lab.Config(r.pick([]string{"catalog"}, map[string]bool{who: true})), nil, args...); err != nil {
		return notRecovered{err}
	}
	_, err := r.wipe(ctx, who)
	return err
}
