package lease

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
)

func TestFrozen(t *testing.T) {
	const mark uint64 = 1<<53 + 1 // A float would round it.
	pin := &pb.Pin{Id: "id", Name: "train", Owner: &pb.Owner{Uid: 7}, Revision: int64(mark), Site: []byte("site"), Snapshot: &pb.Snapshot{Number: mark, Uuid: []byte("0123456789abcdef")}}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			h, err := openHighWater(dir)
			require.NoError(t, err)
			require.NoError(t, h.raise(mark))
			h.remember(pin)
			unnamed, _, err := openUnnamedDir(dir)
			require.NoError(t, err)
			unnamed.add("pin-id")
		},
		Read: func(t *testing.T, dir string) error {
			h, err := openHighWater(dir)
			if err != nil {
				return err
			}
			require.Equal(t, mark, h.get())
			if !strings.HasSuffix(t.Name(), "/1.zip") && !strings.HasSuffix(t.Name(), "/2.zip") {
				require.EqualExportedValues(t, shownPins{pin}, h.shown())
			}
			_, ids, err := openUnnamedDir(dir)
			if strings.HasSuffix(t.Name(), "/1.zip") {
				require.Empty(t, ids)
			} else {
				require.Equal(t, map[string]bool{"pin-id": !strings.HasSuffix(t.Name(), "/3.zip")}, ids, "one with an identity is a copy")
			}
			return err
		},
		Supersede: frozen.StateFile("high-water.json", highWaterFormat),
	}.Test(t)
}
