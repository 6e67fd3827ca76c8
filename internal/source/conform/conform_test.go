package conform

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/command/commandtest"
)

func TestEachLieIsCaught(t *testing.T) {
	// "$@" is the real program, with the tree, the folder, the verb and its names.
	for name, c := range map[string]struct{ verb, script, fault string }{
		"honest":           {"*", `"$@"`, ""},
		"an old tree":      {"take", `old=$(ls "$3" | head -1); [ -z "$old" ] || set -- "$1" "$3/$old" "${@:3}"; "$@"`, "differs from the live tree"},
		"no changes":       {"changes", `printf 'end 0\0'`, "left out a change"},
		"only contents":    {"changes", `"$@" | grep -z ^inode; printf 'end %d\0' "$("$@" | grep -zc ^inode)"`, "left out a change"},
		"false same-bytes": {"changes", `"$@" | sed -z 's/^inode/same-bytes &/'`, "to the bytes of"},
		"never vouches":    {"changes", `exit 3`, ""},
		"lists the newest": {"list", `"$@" | sed -z 's/^end.*/another/' | sort -z | tail -zn1; printf 'end 1\0'`, "`list` names 1"},
		"releases nothing": {"release", `printf 'end 0\0'`, "still there"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := btrfstest.New(t, 2<<30)
			folder := fs.Mount + "/holds"
			require.NoError(t, os.Mkdir(folder, 0o700))
			program := []string{"bash", "-c", commandtest.Script(c.verb, c.script), "-", "../../../deploy/command/btrfs-snapshots", fs.Subvolume, folder}
			err := Run(t.Context(), config.Command{Program: program, Tree: fs.Subvolume}, 5, 1, io.Discard)
			if c.fault == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.fault)
			}
			files, _ := os.ReadDir(fs.Subvolume)
			snapshots, _ := os.ReadDir(folder)
			require.Empty(t, files)
			require.Equal(t, c.verb == "release", len(snapshots) > 0)
		})
	}
}
