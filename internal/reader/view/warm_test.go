package view_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// endsInAFetch is a site whose link is cut, and a lease that ends once something waits for it.
type endsInAFetch struct {
	view.Site
	view.Lease
	ended chan struct{}
}

func (endsInAFetch) Pin() *pb.Pin             { return &pb.Pin{} }
func (e endsInAFetch) Ended() <-chan struct{} { return e.ended }

func (e endsInAFetch) Hydrate(ctx context.Context, _ site.Ask, _ []block.ID) (site.Outcome, error) {
	close(e.ended)
	<-ctx.Done()
	return site.Outcome{}, ctx.Err()
}

func TestAWarmWaitsNoLongerThanItsPinLives(t *testing.T) {
	t.Parallel()
	both := endsInAFetch{ended: make(chan struct{})}
	v := view.NewHostOn(both, nil, 1<<20).Reopen(both, view.Options{}, tree.Entry{})
	defer v.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := v.Warm(ctx, []block.ID{{}})
	require.ErrorIs(t, err, view.ErrStale)
}
