package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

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
	group, ctx := errgroup.WithContext(ctx)
	if !dead { // the dead go together, since a majority may need all of them given up
		group.SetLimit(1)
	}
	for _, name := range names {
		group.Go(func() error {
			if _, err := s.Control().Retire(ctx, &pb.RetireRequest{Name: name, Gone: dead}); err != nil {
				return errors.New(status.Convert(err).Message())
			}
			return nil
		})
	}
	return group.Wait()
}

// AwaitRetired returns when the site no longer lists the nodes.
func AwaitRetired(ctx context.Context, s *site.Site, names []string, progress func(string)) error {
	for _, name := range names {
		current, err := s.Current(ctx)
		for told := false; err == nil && member(current, name) != nil; current, err = s.Next(ctx, current.Revision) {
			if member(current, name).Retiring && !told {
				progress(fmt.Sprintf("%q is handing its data over; if it is dead, use --dead", name))
				told = true
			}
		}
		if err != nil {
			return err
		}
		progress(fmt.Sprintf("%q is retired; stop it, and remove it from destination.catalogs if it is there", name))
	}
	return nil
}

func member(site *pb.Site, name string) *pb.Member {
	for _, m := range slices.Concat(site.Stores, site.Catalogs) {
		if m.Name == name {
			return m
		}
	}
	return nil
}
