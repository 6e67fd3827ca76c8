package source_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// backUpBoth copies the directories of the source and the catalog node, and returns what starts both on those copies.
func (a *ashford) backUpBoth() (restore func()) {
	saved := map[string]string{}
	a.backUpTogether(saved, lab.Source, "catalog-0")
	return func() { a.restoreBoth(saved) }
}

func (a *ashford) backUpTogether(saved map[string]string, nodes ...string) {
	for _, who := range nodes {
		saved[who] = a.t.TempDir()
		require.NoError(a.t, a.Kill(who))
		require.NoError(a.t, os.CopyFS(saved[who], os.DirFS(a.Data(who))))
	}
	for _, who := range nodes { // A start takes a snapshot, which mustn't be in only one of the backups.
		require.NoError(a.t, a.Start(a.t.Context(), who))
	}
}

func (a *ashford) restoreBoth(saved map[string]string) {
	for who, dir := range saved {
		require.NoError(a.t, a.Wipe(who))
		require.NoError(a.t, os.CopyFS(a.Data(who), os.DirFS(dir)))
	}
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(a.t, a.Start(a.t.Context(), who))
	}
}

// outlivesARestore evacuates a pin that is newer than the backups.
func (a *ashford) outlivesARestore(restore func()) {
	for range 4 { // more than the restored source takes alone
		a.Run(lab.Source, "snapshot", "--wait")
	}
	check, pinned := a.pin("job", 0), a.report().Newest.Number
	a.overwrite(filesEach / 4)
	a.Run(lab.Source, "snapshot", "--wait")
	require.Eventually(a.t, func() bool { return a.holds()[0].Number > pinned }, hang, 100*time.Millisecond)
	restore()
	a.Run("catalog-0", "wait", "--snapshot", fmt.Sprint(pinned+1))
	a.Run(lab.Source, "snapshot", "--wait")
	require.Contains(a.t, a.Run("catalog-0", "pins"), "job")
	check()
}

func TestAnEvacuatedPinOutlivesARestoreOfBothCatalogs(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 1<<20, lab.Options{Catalogs: 1, Stores: 1, HoldBudget: 1 << 20})
	a.outlivesARestore(a.backUpBoth())
}

func TestAnEvacuatedPinOutlivesBackupsFromDifferentTimes(t *testing.T) {
	t.Parallel()
	for earlier, later := range map[string]string{lab.Source: "catalog-0", "catalog-0": lab.Source} {
		t.Run(earlier, func(t *testing.T) {
			t.Parallel()
			a, saved := newAshford(t, 1<<20, lab.Options{Catalogs: 1, Stores: 1, HoldBudget: 1 << 20}), map[string]string{}
			a.backUpTogether(saved, earlier)
			a.Run(lab.Source, "snapshot", "--wait")
			a.Run("catalog-0", "wait", "--snapshot", fmt.Sprint(a.report().Newest.Number))
			a.backUpTogether(saved, later)
			a.outlivesARestore(func() { a.restoreBoth(saved) })
		})
	}
}

func TestAnEvacuatedPinOutlivesBackupsThatTheSourceHasOutgrown(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 1<<20, lab.Options{Catalogs: 1, Stores: 1, HoldBudget: 1 << 20})
	restore := a.backUpBoth()
	// These changes outweigh the tree, so the source reclaims the backups' head.
	many, random := filepath.Join(a.fs.Subvolume, "many"), rand.NewChaCha8([32]byte{1})
	require.NoError(t, os.Mkdir(many, 0o755))
	name := make([]byte, 120)
	for range 8000 {
		_, _ = random.Read(name)
		require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%x", many, name), nil, 0o644))
	}
	a.Run(lab.Source, "snapshot", "--wait")
	require.NoError(t, os.RemoveAll(many))
	a.outlivesARestore(restore)
}

func TestALiveNameGetsNoSecondTreeAfterARestoreOfEverything(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 1<<10, lab.Options{Catalogs: 1, Stores: 1})
	restore := a.backUpBoth()
	a.Run(lab.Source, "snapshot", "--wait")
	a.pin("job", 0)
	a.Run(lab.Source, "snapshot", "--wait")
	require.NoError(t, a.Wipe("store-0"))
	restore()
	require.NoError(t, a.Start(t.Context(), "store-0"))
	a.pin("", 0)
	_, err := client.Open(t.Context(), a.WorkerConfig(0), client.Options{Pin: "job"})
	require.ErrorContains(t, err, pb.NamesUnknown)
}

// Another destination may be away with the snapshots that the backup lacks.
func TestARestoredSourceGivesNoNumberTwice(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 1<<10, lab.Options{Catalogs: 1, Stores: 1})
	head, restore := a.report().Newest, a.backUp()
	for range 3 {
		a.Run(lab.Source, "snapshot", "--wait")
	}
	given := a.report().Newest.Number
	require.NoError(t, a.Kill("catalog-0"))
	restore()

	site := a.asDestination()
	var err error
	request := &pb.SyncRequest{Destination: "lagging", Site: []byte("the other site"), Head: head, Complete: true}
	request.Catalog = []*pb.Snapshot{request.Head}
	for deadline := time.Now().Add(hang); request.Last.GetOffer().GetNumber() == 0; {
		require.True(t, time.Now().Before(deadline), "no offer: %v", err)
		request.Last, err = site.Sync(t.Context(), request)
	}
	require.Greater(t, request.Last.Offer.Number, given)
	require.Equal(t, given, request.Last.Given, "a site whose stores can't vouch for it must get that far")
}

// asDestination calls the source as a catalog node does.
func (a *ashford) asDestination() pb.SourceClient {
	cfg, err := config.Load(a.Config("catalog-0"))
	require.NoError(a.t, err)
	id, err := wire.LoadIdentity(cfg.TLS)
	require.NoError(a.t, err)
	conn, err := id.Dial(cfg.Destination.Source, pki.Source)
	require.NoError(a.t, err)
	a.t.Cleanup(func() { _ = conn.Close() })
	return pb.NewSourceClient(conn)
}

// The store is down, so no rescue gets anywhere before the catalogs go.
func TestPinsThatAwaitARescueOutliveBothCatalogs(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 1<<20, lab.Options{Catalogs: 1, Stores: 1, HoldBudget: 1 << 20})
	evacuated, first := a.pin("evacuated", 0), a.report().Newest.Number
	a.overwrite(filesEach / 4)
	a.Run(lab.Source, "snapshot", "--wait")
	require.Eventually(t, func() bool { return a.holds()[0].Number > first }, hang, 100*time.Millisecond)
	a.Run(lab.Source, "snapshot", "--wait")
	plain := a.pin("plain", 1)
	a.Run(lab.Source, "snapshot", "--wait")

	evacuated() // What no store has goes with the holds.
	plain()
	head := a.report().Newest.Number
	require.NoError(t, a.Kill("store-0"))
	a.stopAndDeleteHolds()
	a.restart(a.Wipe, lab.Source)
	a.Run(lab.Source, "snapshot")
	require.Eventually(t, func() bool { // A start releases a snapshot that was never offered.
		d := a.report().Destinations[0]
		return max(d.Offer.GetNumber(), d.Acknowledged.GetNumber()) > head
	}, hang, 10*time.Millisecond)

	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, a.Wipe(who))
	}
	for _, who := range []string{lab.Source, "catalog-0", "store-0"} {
		require.NoError(t, a.Start(t.Context(), who))
	}
	a.Run(lab.Source, "snapshot", "--wait")
	a.pin("fresh", 2)()
	pins := a.Run("catalog-0", "pins")
	require.Contains(t, pins, "evacuated")
	require.Contains(t, pins, "plain")
	evacuated()
	plain()
}
