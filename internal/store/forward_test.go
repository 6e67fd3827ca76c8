package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
)

// Others may hear of a store's enrolment before it does.
func TestAStoreThatHasNotHeardOfItselfForwardsInNoCircle(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	late := r.nodes[1]
	earlier := proto.CloneOf(late.roster.Load().site)
	earlier.Stores = slices.DeleteFunc(earlier.Stores, func(m *pb.Member) bool { return m.Name == late.name })
	late.roster.Store(late.arrange(earlier))

	ids := files(64, 1000)
	r.read("job", ids)
	require.EqualValues(t, len(ids), r.reads.Load(), "each block crosses once")
}
