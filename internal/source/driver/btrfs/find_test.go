package btrfs

import (
	"errors"
	"os"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

func TestFindTakesOnlyTheHoldsOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change, subvolume, deployment         string
		samePath, keptState, running, unasked bool
		found                                 bool
	}{
		"a new source.dir":               {change: "mv data renamed", subvolume: "renamed", deployment: "ashford", found: true},
		"a new CA":                       {subvolume: "data", deployment: "new", samePath: true, found: true},
		"a rollback":                     {change: "mv data old; btrfs subvolume snapshot old data", subvolume: "data", deployment: "new", found: true},
		"a source that has stopped":      {subvolume: "data", deployment: "ashford", keptState: true},
		"an old source.dir that stays":   {change: "mv data renamed", subvolume: "renamed", deployment: "ashford", keptState: true, found: true},
		"another CA's, after a move":     {change: "mv data renamed", subvolume: "renamed", deployment: "new", keptState: true},
		"one that runs on after a move":  {change: "mv data renamed", subvolume: "renamed", deployment: "ashford", keptState: true, running: true},
		"a source that is running":       {subvolume: "data", deployment: "ashford", running: true},
		"another source's destination":   {subvolume: "data", deployment: "ashford", unasked: true},
		"the source of a clone":          {change: "btrfs subvolume snapshot data clone", subvolume: "clone", deployment: "ashford", samePath: true},
		"another tree at the same place": {change: "mv data old; btrfs subvolume create data", subvolume: "data", deployment: "ashford", samePath: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs, stateDir := btrfstest.New(t, imageSize), t.TempDir()
			first, err := Resume(config.Btrfs{Subvolume: fs.Subvolume, Snapshots: fs.Mount + "/first"}, stateDir, "ashford")
			require.NoError(t, err)
			hold, err := first.Take(t.Context())
			require.NoError(t, errors.Join(err, first.NoteDestinations([]string{"kestrel"})))
			if c.running {
				defer first.Close()
			} else {
				require.NoError(t, first.Close())
			}
			if !c.keptState {
				require.NoError(t, os.RemoveAll(stateDir))
			}
			if !c.samePath {
				stateDir = t.TempDir()
			}
			shell(t, fs.Mount, c.change)
			cfg := config.Btrfs{Subvolume: fs.Mount + "/" + c.subvolume}
			d, err := Resume(cfg, stateDir, c.deployment)
			require.NoError(t, err)
			defer func() { d.Close() }()
			isHeld := func() bool {
				held, err := d.Held(t.Context())
				require.NoError(t, err)
				return len(held) > 0 && held[0].UUID == hold.UUID
			}
			needed := []uuid.UUID{hold.UUID}
			if c.unasked {
				needed[0] = uuid.New()
			}
			_, err = d.Find(needed, func([]string) error { return os.ErrPermission })
			require.Equal(t, c.found, err != nil)
			require.False(t, isHeld(), "its destinations aren't on record")

			found, err := d.Find(needed, func(roll []string) error {
				require.Equal(t, []string{"kestrel"}, roll)
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, c.found, found)
			require.Equal(t, c.found, isHeld())
			require.False(t, d.NeverOffered(hold.UUID))

			require.NoError(t, errors.Join(d.Close(), os.RemoveAll(stateDir)))
			d, err = Resume(cfg, stateDir, c.deployment)
			require.NoError(t, err)
			require.Equal(t, c.found, isHeld(), "after another loss")
		})
	}
}
