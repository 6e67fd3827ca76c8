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
	"google.golang.org/grpc/status"

	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const probeTimeout = 2 * time.Second

// Retire is the operator's side of the call of that name.
func Retire(ctx context.Context, s *site.Site, names []string, dead bool) error {
	current, err := s.Current(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		if member(current, name) == nil {
			return fmt.Errorf("the site has no node named %q; `farsnap status` lists them", name)
		}
	}
	if dead {
		if err := requireSilent(ctx, s, current, names); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	if !dead { // the dead go together, since a majority may need all of them given up
		group.SetLimit(1)
	}
	for _, name := range names {
		group.Go(func() error {
			if _, err := s.Control().Retire(wire.SayWhoAsks(ctx), &pb.RetireRequest{Name: name, Gone: dead}); err != nil {
				return errors.New(status.Convert(err).Message())
			}
			return nil
		})
	}
	return group.Wait()
}

// requireSilent refuses to give up a node that answers under its name, in any role.
func requireSilent(ctx context.Context, s *site.Site, current *pb.Site, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes errgroup.Group
	probe := func(members []*pb.Member, nameAt func(address string) string) {
		for _, m := range members {
			probes.Go(func() error {
				if slices.Contains(names, m.Name) && nameAt(m.Address) == m.Name {
					return fmt.Errorf("%q answers at %s, so it isn't dead; leave out --dead, or stop it first", m.Name, m.Address)
				}
				return nil
			})
		}
	}
	probe(current.Stores, func(address string) string {
		report, _ := s.Store(address).Status(ctx, &pb.Empty{})
		return report.GetName()
	})
	probe(current.Catalogs, func(address string) string {
		standing, _ := pb.NewQuorumClient(s.CatalogNode(address)).Survey(ctx, &pb.Empty{})
		return standing.GetSeat().GetName()
	})
	probe(current.Mirrors, func(address string) string {
		report, _ := pb.NewReplicaClient(s.CatalogNode(address)).Status(ctx, &pb.Empty{})
		return report.GetNode()
	})
	return probes.Wait()
}

// AwaitRetired returns when the site no longer lists the nodes. Meanwhile it says
// what holds them up, each thing once.
func AwaitRetired(ctx context.Context, s *site.Site, names []string, progress func(string)) error {
	said := map[string]bool{}
	for _, name := range names {
		for {
			current, err := s.Current(ctx)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			m := member(current, name)
			if m == nil {
				break
			}
			for _, line := range handOverNews(ctx, s, m) {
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

func member(site *pb.Site, name string) *pb.Member {
	for _, m := range slices.Concat(site.Stores, site.Catalogs, site.Mirrors) {
		if m.Name == name {
			return m
		}
	}
	return nil
}
