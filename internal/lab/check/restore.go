package check

import (
	"context"
	"errors"
	"os"

	"farsnap/internal/lab"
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
	job, err := r.startJobToEvacuate(ctx)
	if err != nil {
		return nil, err
	} else if err := job.evacuate(ctx); err != nil {
		job.end(ctx)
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

func (r *rig) eachCatalog(do func(who string) error) (err error) {
	for _, who := range r.named("catalog") {
		err = errors.Join(err, do(who))
	}
	return err
}
