package reusetest

import (
	"flag"
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "of the first history")
	histories = flag.Uint64("histories", 1, "for each driver and size of store")
	rounds    = flag.Int("rounds", 8, "snapshots in a history")
)

// diskSize is that of a sparse image.
func diskSize() int64 { return 6<<30 + int64(*rounds)*(96<<20) }

// adopted is the directory driver, on the snapshots that publish makes.
func adopted(t *testing.T, publish func(fs *btrfstest.FS, path string)) Subject {
	fs, taken := btrfstest.New(t, diskSize()), 0
	return Subject{
		Lab: lab.Options{Directory: &config.Directory{Follow: fs.Mount + "/version-*"}}, Live: fs.Subvolume,
		Publish: func() {
			taken++
			publish(fs, fmt.Sprintf("%s/version-%05d", fs.Mount, taken))
		},
		Squeeze: func() func() {
			fs.Btrfs("filesystem", "resize", fmt.Sprint(diskSize()/3), fs.Mount)
			return func() { fs.Btrfs("filesystem", "resize", "max", fs.Mount) }
		},
	}
}

// The zfs driver's tests run the same histories.
func TestReusedBlocksAndHolesAreTheSourcesBytes(t *testing.T) {
	for name, subject := range map[string]func(*testing.T) Subject{
		"btrfs": func(t *testing.T) Subject {
			fs := btrfstest.New(t, diskSize())
			return Subject{Lab: lab.Options{Btrfs: new(fs.Config())}, Live: fs.Subvolume}
		},
		"directory of snapshots": func(t *testing.T) Subject {
			return adopted(t, func(fs *btrfstest.FS, path string) { fs.Btrfs("subvolume", "snapshot", "-r", fs.Subvolume, path) })
		},
		"directory of copies": func(t *testing.T) Subject {
			return adopted(t, func(fs *btrfstest.FS, path string) {
				labtest.Output(t, exec.Command("cp", "-a", fs.Subvolume, path))
				require.NoError(t, lab.FinishCopy(path))
			})
		},
	} {
		for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
			for stores, cramped := range map[string]bool{"roomy": false, "cramped": true} {
				t.Run(fmt.Sprint(name, "/", stores, "/", seed), func(t *testing.T) {
					t.Parallel()
					Run(t, subject(t), History{Seed: seed, Rounds: *rounds, Cramped: cramped})
				})
			}
		}
	}
}
