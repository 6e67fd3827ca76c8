package lab_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

func TestAProcessThatIsCutOffRunsButCannotBeReached(t *testing.T) {
	testenv.NeedRoot(t)
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1, Cuttable: true})
	answers := func(name string) func() bool {
		return func() bool {
			metrics, err := l.Metrics(t.Context(), name)
			return err == nil && metrics["go_goroutines"] > 0
		}
	}
	heal, err := l.CutOff("store-0")
	require.NoError(t, err)
	require.False(t, answers("store-0")())
	require.Eventually(t, answers("catalog-0"), time.Minute, 10*time.Millisecond)
	require.NoError(t, heal())
	require.Eventually(t, answers("store-0"), time.Minute, 10*time.Millisecond)
	require.NoError(t, l.Down())
	require.NoDirExists(t, l.Cgroup)
}
