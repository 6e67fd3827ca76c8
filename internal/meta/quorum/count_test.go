package quorum

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestTransactionsThatAreUnderWayShareOneCount(t *testing.T) {
	_, e := lone(t)
	defer e.stop()
	made := 0
	for range 2 {
		var burst []*Tx
		for range 5 {
			made++
			require.NoError(t, e.do(t.Context(), func(tx *Tx) error { tx.Put(fmt.Sprint("pin/", made), &pb.Empty{}); return nil }))
			burst = append(burst, &Tx{e: e, revision: e.KV().Rev()})
		}
		for _, tx := range burst {
			require.Equal(t, made, tx.Count("pin/"))
			require.Zero(t, tx.Count("job/"))
		}
	}
}
