package neighbour

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"farsnap/internal/rpc/pb"
)

func TestGroupsFillAndCloseRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDirectory()
		attend := func(worker int) []string {
			reply, err := d.Attend(t.Context(), &pb.Attendance{Address: fmt.Sprint("127.0.0.1:", worker)})
			require.NoError(t, err)
			return reply.Addresses
		}
		for worker := range groupSize + 2 {
			assert.Len(t, attend(worker), worker%groupSize+1)
		}
		assert.Equal(t, attend(0), attend(groupSize-1))
		time.Sleep(absence + time.Second)
		attend(0)
		assert.Equal(t, []string{"127.0.0.1:0", fmt.Sprint("127.0.0.1:", groupSize)}, attend(groupSize))

		_, err := d.Attend(t.Context(), &pb.Attendance{Address: "no port"})
		assert.ErrorContains(t, err, "agent.peer_listen")
	})
}

func TestAWorkerOnAllInterfacesIsListedWhereItCallsFrom(t *testing.T) {
	ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9), Port: 50000}})
	reply, err := NewDirectory().Attend(ctx, &pb.Attendance{Address: "[::]:7410"})
	require.NoError(t, err)
	assert.Equal(t, []string{"127.0.0.9:7410"}, reply.Addresses)
}
