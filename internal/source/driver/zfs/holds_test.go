package zfs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

// command is a step for race.
func (s *site) command(script string) func() error {
	return func() error {
		out, err := exec.Command("sh", "-ec", fmt.Sprintf("P=%s; D=%s; %s", s.pool, s.config.Dataset, script)).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, out)
		}
		return nil
	}
}

func (s *site) requireHolds(count int) []driver.Snapshot {
	s.t.Helper()
	held, err := s.driver.Held(s.t.Context())
	require.NoError(s.t, err)
	require.Len(s.t, held, count)
	return held
}

func TestRenamesLoseNoSnapshot(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "zfs create $D/a; echo one >a/f; for n in 1 2 3 4 5; do zfs snapshot -r $P@$n; done")
	older := f.last
	f.step("echo two >a/f")
	defer race(t, f.command("zfs rename -u $D/a $D/b; zfs rename -u $D/b $P/c; zfs rename -u $P/c $D/a"))()
	for range 6 {
		f.h.Restart(func() {})
		require.NoError(t, f.h.Read(older, "a/f"))
		require.Equal(t, older.Files, f.h.Scan(older))
		f.h.Changes(older, f.last)
		f.driver.mounts.close(func(*mount) bool { return true })
		require.NoError(t, f.h.Read(f.last, "a/f"))
		require.Empty(t, f.driver.Problems())
	}
}

// This zfs renames the child during each of its first few listings of snapshots, which then miss it.
const zfsThatMisses = `#!/bin/sh
n=$(cat $0.count)
case "$*" in list*snapshot*-r*) [ $n -lt 4 ] || exec /bin/zfs "$@" ;; *) exec /bin/zfs "$@" ;; esac
echo $((n + 1)) >$0.count
/bin/zfs "$@" | grep -v /child
/bin/zfs rename -u %[1]s/child$n %[1]s/child$((n + 1))
`

func TestAListingThatMissesAChildIsNoLoss(t *testing.T) {
	f := follow(newSite(t, newPool(t), ""), "zfs create $D/child0; echo one >child0/f")
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/zfs", fmt.Appendf(nil, zfsThatMisses, f.config.Dataset), 0o755))
	require.NoError(t, os.WriteFile(dir+"/zfs.count", []byte("0"), 0o644))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	f.h.Restart(func() {})
	require.NoError(t, f.h.Read(f.last, "child0/f"))
	require.Empty(t, f.driver.Problems())
}

func TestAnotherDeploymentTakesNoHolds(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "echo one >f")
	require.NoError(t, f.driver.NoteDestinations([]string{"kestrel"}))
	trial := Home{"trial", t.TempDir()}
	f.h.Restart(func() {
		_, err := Open(f.config, trial)
		require.ErrorContains(t, err, "another farsnap deployment")
		used, err := HasHolds(t.Context(), f.config)
		require.True(t, used, err)
	})
	for _, between := range []func(){
		func() { f.home.Dir = t.TempDir() },       // a standby
		func() { f.home.Deployment = "a-new-CA" }, // with the same source.dir
		func() { f.home.Dir = t.TempDir() },
		func() { f.home = Home{"both", t.TempDir()}; f.shell("zfs set farsnap:deployment=both $D") },
	} {
		f.h.Restart(between)
		f.h.RequireHeld(f.last)
		f.h.ReadAll(f.last)
	}

	// Once it holds nothing, the dataset is anybody's.
	f.h.Release(f.last)
	f.h.Restart(func() { f.home = trial })
	names, err := f.driver.Destinations()
	require.NoError(t, err)
	require.Empty(t, names)
}

// holdAsVersion1 does what the driver did before deployments were marked, and returns the hold's UUID.
// The script makes the snapshots $D@$S and $D/a@$S.
func (s *site) holdAsVersion1(flags, script string) uuid.UUID {
	owner, id := fmt.Sprintf("%08x", uint32(xxh3.HashString(s.config.Dataset))), newID(time.Now())
	s.shell(fmt.Sprintf("O=%s; zfs set farsnap:owner=$O $D; %s; T=farsnap:$O:v1:%x:2; zfs hold $T:0:%s:/ $D@$S; zfs hold $T:1:%[4]s:/a $D/a@$S", owner, script, id[:], flags))
	return id
}

const madeByVersion1 = "S=farsnap-$O-20270101T000000.000Z; zfs snapshot -o farsnap:made-by=$O -r $D@$S"

// alreadyHeld has the harness check a hold that the driver found.
type alreadyHeld struct {
	driver.Driver
	held driver.Snapshot
}

func (a alreadyHeld) Take(context.Context) (driver.Snapshot, error) { return a.held, nil }

func TestHoldsOfVersion1AreTakenOn(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]string{"as it was": "true", "on a dataset that was replaced": "zfs inherit farsnap:owner $D"} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, newPool(t), "")
			s.shell("zfs create $D/a; echo one >f; echo one >a/f; echo same >a/same")
			id := s.holdAsVersion1("mr", madeByVersion1)
			s.shell(lose)
			h := s.harness()
			old := s.requireHolds(1)[0]
			require.Equal(t, id, old.UUID)
			h.Driver = alreadyHeld{s.driver, old}
			f := &follower{s, h, h.Take()}
			h.Driver = s.driver
			first := f.last
			require.Equal(t, map[string]bool{"a/f": false}, f.step("echo two >a/f"))
			h.ReadAll(first)
			h.Release(first)
			require.Eventually(t, func() bool { return len(s.snapshots()) == 2 }, hang, time.Second)
		})
	}
}

func TestAReusedNameTakesNoHolds(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.shell("zfs create $D/a")
	s.holdAsVersion1("mr", madeByVersion1)
	s.shell("cd /; zfs rename $D $P/archive; zfs create $D")
	h := s.harness()
	h.RequireHeld()
	first := h.Take()

	// The source whose dataset is replaced keeps its own, even on a standby.
	for _, dir := range []string{s.home.Dir, t.TempDir()} {
		h.Restart(func() {
			s.shell(fmt.Sprintf("cd /; zfs rename $D $P/aside%d; zfs create $D", serial.Add(1)))
			s.home.Dir = dir
		})
		h.RequireHeld(first)
	}
	h.Restart(func() { s.shell("cd /; zfs rename $D $P/last; zfs create $D"); s.home = Home{"another", t.TempDir()} })
	h.RequireHeld()
	h.Take()
	require.Len(t, s.snapshots(), 4)
}

func TestACopiedTagIsNoHold(t *testing.T) {
	t.Parallel()
	for name, hold := range map[string]func(*site){
		"made":               func(*site) {},
		"followed":           func(s *site) { s.config.Follow = "auto*"; s.shell("zfs snapshot -r $D@auto") },
		"made by version 1":  func(s *site) { s.holdAsVersion1("mr", madeByVersion1) },
		"taken by version 1": func(s *site) { s.holdAsVersion1("fr", "S=auto; zfs snapshot -r $D@$S") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, newPool(t), "")
			s.shell("zfs create $D/a")
			hold(s)
			h := s.harness()
			if !strings.Contains(name, "version 1") {
				h.Take()
			}
			held := s.requireHolds(1)[0]
			copied := s.pool + "/backup@" + s.nameOf(held)
			s.shell("zfs send -p --holds $D@" + s.nameOf(held) + " | zfs receive -u $P/backup")
			h.Release(&drivertest.Taken{Snapshot: held})
			h.Restart(func() {})
			h.RequireHeld()
			h.Restart(func() {})
			require.Contains(t, s.snapshots(), copied)
		})
	}
}

func TestABusySnapshotDelaysOnlyItself(t *testing.T) {
	t.Parallel()
	f := follow(newSite(t, newPool(t), ""), "zfs create $D/a; echo one >f")
	busy := f.last
	name := f.config.Dataset + "@" + f.nameOf(busy.Snapshot)
	r, err := f.driver.Open(t.Context(), busy.UUID, busy.Ref("f"))
	require.NoError(t, err)
	defer r.Close()
	f.step("")
	f.h.Release(busy)
	require.Eventually(t, func() bool {
		space, err := f.driver.Space(t.Context())
		return err == nil && space.Freeing.IsZero() && len(f.snapshots()) == 3
	}, hang, time.Second)
	require.Len(t, f.driver.Problems(), 1)
	require.Contains(t, f.driver.Problems()[0].What, name)
	require.NoError(t, r.Close())
	require.Eventually(t, func() bool { return len(f.driver.Problems()) == 0 && !slices.Contains(f.snapshots(), name) }, hang, time.Second)
}

func TestALockedChildLeavesNoSnapshots(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.shell("zfs create " + encrypted(t) + " $D/secret; zfs create $D/secret/inner; zfs umount $D/secret; zfs unload-key $D/secret")
	s.harness()
	for range 3 {
		taken, err := s.driver.Take(t.Context())
		require.NoError(t, err)
		require.NoError(t, s.driver.Release(t.Context(), taken.UUID))
	}
	require.Eventually(t, func() bool { return len(s.snapshots()) == 0 }, hang, time.Second)
}
