package source

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

func withNewDir(t *testing.T, shelter driver.Sheltering) *daemon {
	return &daemon{cfg: &config.Source{Dir: t.TempDir()}, configPath: t.TempDir() + "/farsnap.toml", backup: catalogcopy.Copy{Shelter: shelter}, ledger: &pb.SourceLedger{}}
}

func TestWhatASourceKeptWithoutAShelterMovesThere(t *testing.T) {
	shelter := t.TempDir()
	s := withNewDir(t, shelterIn{dir: shelter})
	require.NoError(t, durable.Save(s.configPath+".destinations.json", 1, []string{"west #retired=7"}))
	require.NoError(t, durable.Save(filepath.Join(s.cfg.Dir, ledger.File), 1, map[string]int{"maybe_given": 1003}))
	ctx, stop := context.WithCancelCause(t.Context())
	require.NoError(t, errors.Join(s.migrate(ctx, beforeShelter), s.openShelter(ctx, stop)))
	stop(nil)
	s.awaitSheltered()
	require.NoFileExists(t, s.configPath+".destinations.json")

	s = withNewDir(t, nil)
	require.NoError(t, s.shelterPass(t.Context(), shelter))
	require.True(t, s.ledger.Destinations["west"].GetRetired())
	require.EqualValues(t, 1003, s.loop.taken)
}

// answering can't tell whether there is a shelter, until it is sure that there is none.
type answering struct {
	driver.Defaults
	sure atomic.Bool
}

func (a *answering) Shelter(context.Context, bool, func(string) error) error {
	if a.sure.Load() {
		return driver.ErrNoShelter
	}
	return errors.New("unmounted")
}

func TestASourceInDoubtOfItsShelterStartsAndGivesNoNumberIfThereIsNone(t *testing.T) {
	shelter := &answering{}
	s := withNewDir(t, shelter)
	ctx, stop := context.WithCancelCause(t.Context())
	require.NoError(t, s.openShelter(ctx, stop))
	require.Len(t, s.failures.List(), 1)
	shelter.sure.Store(true)
	require.ErrorIs(t, s.recallGiven(t.Context()), driver.ErrNoShelter)
	<-ctx.Done()
	require.ErrorContains(t, context.Cause(ctx), NoShelterRemedy)
}
