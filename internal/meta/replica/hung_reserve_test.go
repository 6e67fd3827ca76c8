package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire/wiretest"
)

func TestAReserveWhoseDiskHangsSaysThatItIsFailing(t *testing.T) {
	c, err := catalog.OpenOrEmpty(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	defer c.Close()
	cfg := &config.Config{Node: &config.Node{Name: "x", Dir: t.TempDir()}, Destination: &config.Destination{}}
	r := newReplica(cfg, wiretest.NewSite(t).Identity(pki.Store), c)
	for _, stuck := range []bool{false, true} {
		r.reserve = &Reserve{stuck: func() bool { return stuck }}
		holdings, err := r.Holdings(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, stuck, holdings.Failing)
	}
}
