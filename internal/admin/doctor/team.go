package doctor

import (
	"context"
	"errors"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/sources"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/reign"
	"farsnap/internal/source/team"
)

func sourceMachines(ctx context.Context, id *wire.Identity, cfg *config.Config) []string {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return sources.Open(cfg, id).Ask(ctx).All
}

// team checks that this machine of the source finds the others.
func (r *Report) team(ctx context.Context, id *wire.Identity, cfg *config.Config) {
	const check = "machines"
	if id == nil {
		return
	}
	member, err := team.Join(cfg, id)
	if err == nil && cfg.Source.Advertise == "" {
		if err = member.CheckAlone(ctx); err == nil {
			return
		}
	}
	if err != nil {
		r.explained(check, Failure, err.Error())
		return
	}
	holder, err := member.Look(ctx)
	switch {
	case errors.Is(err, reign.ErrNone) && member.WasAlone():
		r.ok(check, "this machine has been the only one, and will go on taking the snapshots")
	case errors.Is(err, reign.ErrNone):
		r.add(check, Warning, team.PlaceRemedy, "%v", err)
	case err != nil:
		r.add(check, Failure, team.PlaceRemedy, "%v", err)
	case holder.Machine.Address == cfg.Source.Advertise:
		r.ok(check, "this machine takes the snapshots")
	default:
		r.ok(check, "%s takes the snapshots, and this machine serves reads", holder.Machine.Address)
	}
	var probes []probe
	for _, address := range member.Others(holder) {
		probes = append(probes, probe{role: pki.Source, address: address})
	}
	runAll(ctx, id, probes)
	for _, p := range probes {
		r.judge(p)
	}
}
