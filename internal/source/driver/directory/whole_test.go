package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func TestAReceiveIsAdoptedOnlyOnceItHasEnded(t *testing.T) {
	t.Parallel()
	// A stream's header has 17 bytes. A command's has 10, and begins with the length of the rest. The last has no rest.
	const begun, nearlyEnded = "$((27 + $(od -An -tu4 -j17 -N4 stream)))", "-10"
	for _, below := range []string{"", "/*", "/*/d"} {
		t.Run(below, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, btrfstest.New(t, 300<<20).Mount)
			s.config.Follow += below
			first, second := "snaps/1", "snaps/2"
			if below == "" {
				first, second = "snaps", "snaps"
			}
			h := drivertest.New(t, s.subject(""))
			s.shell(fmt.Sprintf(`mkdir -p data/d %s %s; echo 1 >data/d/one; btrfs subvolume snapshot -r data a; echo 2 >data/d/two
				btrfs subvolume snapshot -r data b; btrfs send a | btrfs receive %[1]s; btrfs send -f stream -p a b`, first, second))
			requireAdopts(t, h, "one")
			for _, length := range []string{begun, nearlyEnded} {
				s.shell("head -c " + length + " stream | btrfs receive " + second + " || true; btrfs property set -f -ts " + second + "/b ro false")
				requireNothingNew(t, h)
				requireProblem(t, h, "half made")
				s.shell("btrfs subvolume delete " + second + "/b")
			}
			s.shell("btrfs receive -f stream " + second)
			requireAdopts(t, h, "two")
		})
	}
}

func TestASubvolumesMakingIsNoRename(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	s.config.Follow += "/s"
	h := drivertest.New(t, s.subject(""))
	s.shell(`echo 1 >data/f; btrfs subvolume snapshot -r data a; mkdir snaps/1; sleep 0.05; ms() { stat -c %.3$1 $2 | tr -d .; }
		touch began; btrfs subvolume snapshot a snaps/1/s; touch snaps/1/s/half snaps/1
		[ $(($(ms Y snaps/1) - $(ms Y began))) -le 400 ] || { sleep 0.05; touch snaps/1/s/late; } # A busy machine has mimicked a rename.`)
	requireNothingNew(t, h)
}

func TestAWritableSnapshotIsAdoptedAgainOnceItIsReadOnly(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	h := drivertest.New(t, s.subject("btrfs subvolume snapshot data %s"))
	s.shell("mkdir data/d; echo one >data/d/f")
	h.Take()
	s.shell("touch snaps/1/d/added; btrfs property set -ts snaps/1 ro true")
	requireAdopts(t, h, "added")
	requireNothingNew(t, h)
}

func TestARenamedMountPointIsNoCopy(t *testing.T) {
	t.Parallel()
	for name, under := range map[string]string{"empty": ":", "with a note": "echo unmounted >snaps/1/note"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := mounting(t)
			h := drivertest.New(t, s.subject(ext4Images))
			s.shell("echo one >data/f; mkdir snaps/1; " + under)
			h.Take()
			s.shell(unmount + "snaps/1; mv snaps/1 snaps/2")
			requireNothingNew(t, h)
			requireProblem(t, h, "nothing mounted")

			s.shell("sleep 0.05; touch data/copied; " + fmt.Sprintf(publish, "snaps/3"))
			requireAdopts(t, h, "copied")
		})
	}
}

func TestARenamedMountPointIsNoFirstSnapshot(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("mkdir snaps/1; sleep 1.1; mv snaps/1 snaps/2")
	requireNothingNew(t, h)
	requireProblem(t, h, "nothing mounted")
}

func TestACopyThatAPowerCutShortenedIsNotAdopted(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("mkdir data/d; echo whole >data/d/f")
	h.Take()
	h.Restart(func() {
		s.shell("cp -a data snaps/.new; truncate -s 2 snaps/.new/d/f; touch -r data/d/f snaps/.new/d/f; sleep 2; mv snaps/.new snaps/$(date +%s)")
	})
	requireNothingNew(t, h)
	requireProblem(t, h, "power cut")
	h.Restart(func() { s.shell("echo >data/d/f; cp -a data snaps/.new; sleep 2; mv snaps/.new snaps/$(date +%s)") })
	_, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
}

func TestARotationDoesNotFinishAReceive(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ send, prune string }{
		"incremental":          {send: "-p a b"},
		"full":                 {send: "b"},
		"its parent is pruned": {send: "-p a b", prune: "btrfs subvolume delete snaps/a;"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, btrfstest.New(t, 300<<20).Mount)
			h := drivertest.New(t, s.subject(""))
			s.shell(`echo 1 >data/one; btrfs subvolume snapshot -r data a; echo 2 >data/two; btrfs subvolume snapshot -r data b
				btrfs send a | btrfs receive snaps; btrfs send -f stream ` + c.send)
			requireAdopts(t, h, "one")
			s.shell("head -c -20 stream | btrfs receive snaps || true; " + c.prune + " mv snaps/b snaps/c")
			requireNothingNew(t, h)
			requireProblem(t, h, "btrfs receive")
		})
	}
}

func TestARotationDoesNotFinishTheFirstReceive(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	h := drivertest.New(t, s.subject(""))
	s.shell("echo 1 >data/one; btrfs subvolume snapshot -r data a; btrfs send -f stream a; head -c -20 stream | btrfs receive snaps || true")
	requireNothingNew(t, h)
	for _, rotate := range []string{"mv snaps/a snaps/b", ":", "mv snaps/b snaps/c"} {
		s.shell(rotate)
		requireNothingNew(t, h)
		requireProblem(t, h, "btrfs receive")
	}
	s.shell("btrfs subvolume snapshot a snaps/.new; echo 2 >snaps/.new/copied; sleep 0.05; mv snaps/.new snaps/d")
	requireAdopts(t, h, "copied")
}
