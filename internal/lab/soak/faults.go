package soak

import (
	"context"
	"errors"
	"fmt"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
)

const store, leader, agent = "store", "catalog", "agent"

// Roles are the machines that a fault can hit. The catalog node is the one that leads.
var Roles = []string{store, leader, lab.Source, agent}

// AllFaults returns each harm to each role, so that no two in a row have the same of either.
func AllFaults(agents bool) (faults []lab.Fault) {
	for round := range lab.Harms {
		for i, role := range Roles {
			if role != agent || agents {
				faults = append(faults, lab.Fault{Harm: lab.Harms[(round+i)%len(lab.Harms)], Role: role})
			}
		}
	}
	return faults
}

func (r *run) faultTime() time.Duration { return r.Period / 6 }

// strike makes the nth fault, and names it.
func (r *run) strike(ctx context.Context, n int) (string, error) {
	fault := r.Faults[n%len(r.Faults)]
	name := lab.Source
	switch fault.Role {
	case store:
		name = fmt.Sprint("store-", n/len(Roles)%r.cluster.Options.Stores)
	case agent:
		name = burst.WorkerName(0)
		r.agentFaults.Add(1)
		defer r.agentFaults.Add(1)
	case leader:
		status, err := r.cluster.AwaitStatus(ctx, r.cluster.Config("catalog-0"), func(s *lab.Status) bool { return s.Leader() != "" })
		if err != nil {
			return "", err
		}
		name = status.Leader()
	}
	end, err := r.cluster.Strike(ctx, fault.Harm, name)
	if err != nil {
		return "", err
	}
	monitor.Sleep(ctx, r.faultTime())
	repair, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), settleTime, errors.New(name+" didn't come back"))
	defer cancel()
	return fmt.Sprint(fault.Harm, " ", name), end(repair)
}
