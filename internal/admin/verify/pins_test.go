package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire/wiretest"
)

func TestPinsThatNoNodeAnswersForAreUnchecked(t *testing.T) {
	t.Parallel()
	ca := wiretest.NewSite(t)
	mirror, _ := ca.Serve(ca.Identity(pki.Catalog).NewServer())
	voter, stop := ca.Serve(ca.Identity(pki.Catalog).NewServer())
	stop()
	s, err := site.Connect(ca.Identity(pki.Worker), []string{mirror})
	require.NoError(t, err)
	defer s.Close()

	results := auditPins(t.Context(), s, []*pb.Member{{Address: voter}, {Address: mirror}})
	require.Len(t, results, 1)
	require.Equal(t, Unchecked, results[0].State)
}
