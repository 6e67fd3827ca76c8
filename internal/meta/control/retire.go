package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

const probeTimeout = 2 * time.Second

var errNoAgreement = errors.New("the catalog nodes did not agree in time; without a majority they wait until each one " +
	"answers or is retired with --dead, and `farsnap status` names those")

// Retire is the operator's side of the call of that name. The catalog nodes have the timeout
// for each answer. While they say that it is too early, it says why, and asks again.
func Retire(ctx context.Context, s *site.Site, names []string, dead bool, timeout time.Duration, progress func(string)) error {
	limited, cancel := context.WithTimeoutCause(ctx, timeout, errNoAgreement)
	defer cancel()
	for _, name := range names {
		if err := awaitKnown(limited, s, name, dead, progress); err != nil {
			return err
		}
	}
	if dead {
		if err := requireSilent(ctx, s, s.Latest(), names); err != nil {
			return err
		}
	}
	if len(names) > 1 {
		if err := checkTogether(ctx, s, names, dead); err != nil {
			return err
		}
	}
	retired := make([]string, len(names))
	group, ctx := errgroup.WithContext(ctx)
	if !dead { // the dead go together, since a majority may need all of them given up
		group.SetLimit(1)
	}
	for i, name := range names {
		group.Go(func() error {
			for said := ""; ; monitor.Sleep(ctx, time.Second) {
				limited, cancel := context.WithTimeoutCause(ctx, timeout, errNoAgreement)
				_, err := s.Control().Retire(wire.SayWhoAsks(limited), &pb.RetireRequest{Name: name, Gone: dead})
				cancel()
				switch reason := status.Convert(err).Message(); {
				case err == nil:
					retired[i] = name
					return nil
				case ctx.Err() != nil:
					return ctx.Err()
				case status.Code(err) != codes.Aborted:
					return errors.New(reason)
				case reason != said:
					said = reason
					progress(reason)
				}
			}
		})
	}
	err := group.Wait()
	if retired = without(retired, func(name string) bool { return name == "" }); err != nil && len(retired) > 0 {
		return fmt.Errorf("%w; the retirement of %q had already been accepted, and goes on", err, retired)
	}
	return err
}

// checkTogether refuses at once what the catalog nodes, which take one name at a time, would refuse only after the first.
func checkTogether(ctx context.Context, s *site.Site, names []string, dead bool) error {
	if !pki.HasRole(s.Identity().Certificate(), pki.Catalog) {
		return errors.New("only a catalog node's certificate can retire several nodes; run this on one")
	}
	if dead {
		return nil
	}
	current := s.Latest()
	leaves := func(m *pb.Member) bool { return slices.Contains(names, m.Name) }
	if staying := current.Staying(); len(staying) > 0 && len(slices.DeleteFunc(slices.Clone(staying), leaves)) == 0 {
		return fmt.Errorf("no other store could take over from %q; add one first", names)
	}
	if !slices.ContainsFunc(current.Catalogs, leaves) {
		return nil
	}
	seated, serving := map[string]bool{}, map[string]bool{}
	for _, m := range current.Catalogs {
		seated[m.Name] = true
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		standing, _ := site.Inquire(probe, probeTimeout, pb.NewQuorumClient(s.CatalogNode(m.Address)).Survey)
		if cancel(); standing.GetPhase() == pb.Standing_PHASE_SERVING && !standing.OutOfTouch {
			serving[m.Name] = true
		}
	}
	for i, name := range names {
		if !seated[name] {
			continue
		}
		delete(seated, name)
		delete(serving, name)
		if 2*len(serving) <= len(seated) {
			return fmt.Errorf("without %q only %d of %d catalog nodes would be serving, which is no majority; start or add another, or retire the dead ones first",
				names[:i+1], len(serving), len(seated))
		}
	}
	return nil
}

// awaitKnown returns once the site lists a node, or a store remembers a dead one. Catalog nodes that were
// wiped or restored list only those that have enrolled since, so absence proves nothing at first.
func awaitKnown(ctx context.Context, s *site.Site, name string, dead bool, progress func(string)) error {
	for said := false; ; {
		current, err := s.Current(ctx)
		if err != nil || member(current, name) != nil {
			return err
		}
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		state, err := s.Control().Pins(probe, &pb.PinsRequest{OnlyIds: true})
		cancel()
		doubt, unlisted := err != nil || state.Unvouched, isUnlisted(ctx, s, current, name)
		probe, cancel = context.WithTimeout(ctx, probeTimeout) // This copy of the site may be late.
		_, err = s.Next(probe, current.Revision)
		cancel()
		switch {
		case ctx.Err() != nil:
			return errors.New(notYetListed(name))
		case err == nil:
		case unlisted && dead:
			return nil
		case !unlisted && !doubt:
			return errors.New(noSuchNode(name))
		case !said:
			said = true
			progress(notYetListed(name))
		}
	}
}

// isUnlisted reports whether some store remembers another of that name, which the site has forgotten.
func isUnlisted(ctx context.Context, s *site.Site, current *pb.Site, name string) bool {
	return slices.ContainsFunc(current.Stores, func(m *pb.Member) bool {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		report, _ := site.Inquire(ctx, site.ReportPatience, s.Store(m.Address).Status)
		return slices.Contains(report.GetUnlisted(), name)
	})
}

// requireSilent refuses to give up a node that answers under its name, in any role.
func requireSilent(ctx context.Context, s *site.Site, current *pb.Site, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes errgroup.Group
	probe := func(members []*pb.Member, role pki.Role, nameAt func(address string) (string, error)) {
		for _, m := range members {
			if !slices.Contains(names, m.Name) {
				continue
			}
			probes.Go(func() error {
				switch name, err := nameAt(m.Address); {
				case name == m.Name:
					return fmt.Errorf("%q answers at %s, so it isn't dead; leave out --dead, or stop it first", m.Name, m.Address)
				case status.Code(err) == codes.Unimplemented && s.Identity().NameAt(ctx, m.Address, role) == m.Name:
					return fmt.Errorf("%q answers at %s, so it isn't dead, but it has another release or role; mend that, or stop it first", m.Name, m.Address)
				}
				return nil
			})
		}
	}
	probe(current.Stores, pki.Store, func(address string) (string, error) {
		report, err := site.Inquire(ctx, probeTimeout, s.Store(address).Status)
		return report.GetName(), err
	})
	probe(current.Catalogs, pki.Catalog, func(address string) (string, error) {
		standing, err := site.Inquire(ctx, probeTimeout, pb.NewQuorumClient(s.CatalogNode(address)).Survey)
		return standing.GetSeat().GetName(), err
	})
	probe(current.Mirrors, pki.Catalog, func(address string) (string, error) {
		report, err := site.Inquire(ctx, probeTimeout, pb.NewReplicaClient(s.CatalogNode(address)).Status)
		return report.GetNode(), err
	})
	return probes.Wait()
}

// AwaitRetired returns when the site no longer lists the nodes. Meanwhile it says
// what holds them up, each thing once.
func AwaitRetired(ctx context.Context, s *site.Site, names []string, progress func(string)) error {
	said, stores := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		for wasStaying := false; ; {
			current, err := s.Current(ctx)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			for _, m := range current.Stores {
				stores[m.Name] = true
			}
			var news []string
			if m := member(current, name); m != nil {
				news = handOverNews(ctx, s, m)
			} else if stores[name] && !slices.Contains(current.Retired, name) {
				news = []string{fmt.Sprintf("the catalog nodes have lost their list of stores; %q must enrol again before it can hand its data over", name)}
			} else {
				break
			}
			// The site and the store have both forgotten, unless this copy of the site is only late.
			staying := slices.ContainsFunc(current.Stores, func(m *pb.Member) bool { return m.Name == name && !m.Retiring })
			if staying && wasStaying {
				news = append(news, retireAgain(ctx, s, name)...)
			}
			wasStaying = staying
			for _, line := range news {
				if !said[line] {
					said[line] = true
					progress(line)
				}
			}
			wait, cancel := context.WithTimeout(ctx, time.Second)
			_, _ = s.Next(wait, current.Revision)
			cancel()
		}
		progress(fmt.Sprintf("%q is retired; stop it, and remove it from destination.catalogs if it is there", name))
	}
	return nil
}

// retireAgain returns why the catalog nodes refuse, if they do.
func retireAgain(ctx context.Context, s *site.Site, name string) []string {
	_, err := s.Control().Retire(wire.SayWhoAsks(ctx), &pb.RetireRequest{Name: name})
	if code := status.Code(err); code != codes.FailedPrecondition && code != codes.Aborted && code != codes.PermissionDenied {
		return nil
	}
	return []string{fmt.Sprintf("the catalog nodes have forgotten that %q is retiring, and can't retire it again yet: %s", name, status.Convert(err).Message())}
}

func handOverNews(ctx context.Context, s *site.Site, m *pb.Member) []string {
	if !m.Retiring {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	report, err := s.Store(m.Address).Status(ctx, &pb.Empty{})
	if err != nil {
		return []string{fmt.Sprintf("%q doesn't answer, so it can't hand its data over; start it, or use --dead if its disk is lost", m.Name)}
	}
	news := []string{fmt.Sprintf("%q is handing its data over", m.Name)}
	for _, problem := range report.Problems {
		if strings.Contains(problem.What, " can't ") { // The others have counts and times, which change at each look.
			news = append(news, problem.What+"; "+problem.Remedy)
		}
	}
	return news
}

func noSuchNode(name string) string {
	return fmt.Sprintf("the site has no node named %q; `farsnap status` lists them", name)
}

func notYetListed(name string) string {
	return fmt.Sprintf("the catalog nodes may have lost their list of nodes, and %q has yet to enrol again; check the name, and start it if it is down", name)
}

func member(site *pb.Site, name string) *pb.Member {
	for _, m := range slices.Concat(site.Stores, site.Catalogs, site.Mirrors) {
		if m.Name == name {
			return m
		}
	}
	return nil
}
