package verify

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
