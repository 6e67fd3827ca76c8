package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
)

func TestFrozen(t *testing.T) {
	const mark uint64 = 1<<53 + 1 // A float would round it.
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			h, err := openHighWater(dir)
			require.NoError(t, err)
			require.NoError(t, h.raise(mark))
		},
		Read: func(t *testing.T, dir string) error {
			h, err := openHighWater(dir)
			if err == nil {
				require.Equal(t, mark, h.get())
			}
			return err
		},
		Supersede: frozen.StateFile("high-water.json", highWaterFormat),
	}.Test(t)
}
