package neighbour

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/wire/pb"
)

func TestGroupsFillAndCloseRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDirectory()
		attend := func(worker int) []string {
			reply, err := d.Attend(t.Context(), &pb.Attendance{Address: fmt.Sprint("w:", worker)})
			require.NoError(t, err)
			return reply.Addresses
		}
		for worker := range groupSize + 2 {
			assert.Len(t, attend(worker), worker%groupSize+1)
		}
		assert.Equal(t, attend(0), attend(groupSize-1))
		time.Sleep(absence + time.Second)
		attend(0)
		assert.Equal(t, []string{"w:0", fmt.Sprint("w:", groupSize)}, attend(groupSize))

		_, err := d.Attend(t.Context(), &pb.Attendance{Address: "no port"})
		assert.ErrorContains(t, err, "agent.peer_advertise")
	})
}
