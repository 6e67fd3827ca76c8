package verify

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// refusals fails each stream with the next of its codes.
type refusals struct {
	grpc.ClientConnInterface
	codes []codes.Code
}

func (r *refusals) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	code := r.codes[0]
	r.codes = r.codes[1:]
	return nil, status.Error(code, "refused")
}

func TestAnAuditThatNeverBeganIsAskedForAgain(t *testing.T) {
	conn := &refusals{codes: []codes.Code{codes.Unavailable, codes.NotFound}}
	_, err := askAuditor(t.Context(), "store", conn, nil, &Progress{})
	require.Equal(t, codes.NotFound, status.Code(err))
}

// frozen is a connection whose handshake never ends.
type frozen struct{}

func (frozen) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	monitor.Sleep(ctx, 2*time.Minute)
	return status.FromContextError(cmp.Or(ctx.Err(), context.DeadlineExceeded)).Err()
}

func (f frozen) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, f.Invoke(ctx, method, nil, nil)
}

func TestAFrozenNodeIsSoonLeftUnchecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		store := auditStore(t.Context(), "store", pb.NewStoreClient(frozen{}), false, &Progress{})
		catalog := auditCatalog(t.Context(), Result{}, frozen{}, nil, &Progress{})
		require.Less(t, time.Since(began), time.Minute)
		require.Equal(t, []string{Unchecked, Unchecked}, []string{store.State, catalog.State})
		require.Equal(t, store.Detail, catalog.Detail)
	})
}
