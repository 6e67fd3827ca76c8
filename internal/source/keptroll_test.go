package source

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

type withoutShelter struct{ driver.Driver }

func (withoutShelter) Shelter(context.Context, bool, func(string) error) error {
	return driver.ErrNoShelter
}

func TestASourceWithoutAShelterRemembersItsDecisions(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "farsnap.toml")
	// Each run has a new source.dir, and reverses the decision that it finds.
	for _, retired := range []bool{false, true, false} {
		ctx, stop := context.WithCancel(t.Context())
		s := &daemon{cfg: &config.Source{Dir: t.TempDir()}, configPath: configPath, driver: withoutShelter{}, ledger: &pb.SourceLedger{}}
		s.recallRoll(ctx)
		var found *pb.DestinationLedger
		var err error
		s.mu.Update(func() {
			found = s.ledger.Destinations["site"]
			err = s.decideLocked("site", !retired)
		})
		s.awaitKeptRoll(ctx)
		stop()
		require.NoError(t, err)
		require.Equal(t, retired, found.GetRetired())
		require.Empty(t, s.failures.List())
	}
}
