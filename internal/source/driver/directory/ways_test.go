package directory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

func TestOnlyTheUsersWayGuards(t *testing.T) {
	testenv.NeedRoot(t)
	for name, c := range map[string]struct {
		follow, closed string
		mode           os.FileMode
		owner          int
		live           string
		link           string // to an open directory
		bind           [2]string
		ignored        bool // the config says that the folder doesn't count
		guards         bool
	}{
		"above the live tree":             {follow: "a/data/.snapshots/*", closed: "a", mode: 0o700, guards: true},
		"its hidden folder":               {follow: "a/data/.snapshots/*", closed: "a/data/.snapshots", mode: 0o750, guards: true},
		"an ignored hidden folder":        {follow: "a/data/.snapshots/*", closed: "a/data/.snapshots", mode: 0o750, ignored: true},
		"one that looks like snapper's":   {follow: "a/.snapshots/*/snapshot", closed: "a/.snapshots", mode: 0o750, guards: true},
		"a number in such a folder":       {follow: "a/.snapshots/*/snapshot", closed: "a/.snapshots/1", mode: 0o700, guards: true},
		"above a part of the tree":        {follow: "a/.zfs/snapshot/*/b/c", live: "a/b/c", closed: "a/b", mode: 0o750, guards: true},
		"above a part that has gone":      {follow: "a/.zfs/snapshot/*/b/c", live: "a/b", closed: "a/b", mode: 0o750, guards: true},
		"a folder beside the tree":        {follow: "a/.snapshots/data.*", closed: "a", mode: 0o750, guards: true},
		"above a part of one beside":      {follow: "a/.snapshots/data.*/b", live: "a/b", closed: "a/.snapshots/data.1", mode: 0o750, guards: true},
		"above a part of snapper's":       {follow: "a/.snapshots/*/snapshot/b/c", live: "a/b/c", closed: "a/b", mode: 0o750, guards: true},
		"a link named snapshot":           {follow: "a/data/.snapshots/*/snapshot", link: "a/data/snapshot", closed: "a", mode: 0o750, guards: true},
		"a link in place of a part":       {follow: "a/data/.snap/*/b", link: "a/data/b", closed: "a", mode: 0o750, guards: true},
		"a closed one named snapshot":     {follow: "a/.snapshots/*/snapshot/b", live: "a/snapshot/b", closed: "a/snapshot", mode: 0o700},
		"the part mounted in the open":    {follow: "a/.snap/*/b", live: "a/b", closed: "a/.snap/1", mode: 0o700, bind: [2]string{"a/b", "open"}},
		"root's folder of copies":         {follow: "a/copies/*", closed: "a/copies", mode: 0o700, guards: true},
		"an ignored folder of copies":     {follow: "a/copies/*", closed: "a/copies", mode: 0o700, ignored: true},
		"above an ignored folder":         {follow: "a/copies/*", closed: "a", mode: 0o700, ignored: true, guards: true},
		"a user's folder of copies":       {follow: "a/copies/*", closed: "a/copies", mode: 0o700, owner: 7, guards: true},
		"a group's folder of copies":      {follow: "a/copies/*", closed: "a/copies", mode: 0o750, guards: true},
		"above the folder":                {follow: "a/copies/*", closed: "a", mode: 0o700, guards: true},
		"within a copy":                   {follow: "a/copies/*/b", closed: "a/copies/1", mode: 0o700, guards: true},
		"also mounted in the open":        {follow: "a/b/data/.snap/*", closed: "a", mode: 0o700, bind: [2]string{"a/b", "open"}},
		"mounted only in the closed":      {follow: "a/b/data/.snap/*", closed: "a", mode: 0o700, bind: [2]string{"a/b", "a/c"}, guards: true},
		"mounted with the closed":         {follow: "a/b/data/.snap/*", closed: "a", mode: 0o700, bind: [2]string{"a", "open"}, guards: true},
		"only a part mounted in the open": {follow: "a/data/.snap/*", closed: "a", mode: 0o700, bind: [2]string{"a/data/.snap", "open"}, guards: true},
	} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir() + "/"
			require.NoError(t, os.Chmod(filepath.Dir(filepath.Clean(top)), 0o755))
			match := top + strings.Replace(c.follow, "*", "1", 1)
			for _, dir := range []string{match, top + c.live, top + c.bind[1]} {
				require.NoError(t, os.MkdirAll(dir, 0o755))
			}
			if c.link != "" {
				require.NoError(t, os.Symlink(top, top+c.link))
			}
			require.NoError(t, os.Chown(top+c.closed, c.owner, 7))
			require.NoError(t, os.Chmod(top+c.closed, c.mode))
			if c.bind[0] != "" {
				testenv.Need(t, "a bind mount", unix.Mount(top+c.bind[0], top+c.bind[1], "", unix.MS_BIND, ""))
				defer func() { require.NoError(t, unix.Unmount(top+c.bind[1], unix.MNT_DETACH)) }()
			}
			ways, err := WaysTo(config.Directory{Follow: top + c.follow, IgnoreFolderMode: c.ignored}, match)
			require.NoError(t, err)
			if !c.guards {
				assert.Empty(t, ways)
			} else if assert.NotEmpty(t, ways) {
				assert.Equal(t, top+c.closed, ways[0][0].Name)
			}
		})
	}
}

func TestSnappersFolderGuardsOnlySnapshotsOfAnotherTree(t *testing.T) {
	fs := btrfstest.New(t, 256<<20)
	folder := fs.Subvolume + "/.snapshots"
	fs.Btrfs("subvolume", "create", folder)
	fs.Btrfs("subvolume", "create", fs.Mount+"/other")
	require.NoError(t, os.Chmod(folder, 0o750))
	for number, of := range map[string]string{"/1": fs.Subvolume, "/2": fs.Mount + "/other"} {
		require.NoError(t, os.Mkdir(folder+number, 0o755))
		fs.Btrfs("subvolume", "snapshot", "-r", of, folder+number+"/snapshot")
		ways, err := WaysTo(config.Directory{Follow: folder + "/*/snapshot"}, folder+number+"/snapshot")
		require.NoError(t, err)
		guards := len(ways) > 0 && ways[0][len(ways[0])-1].Name == folder
		assert.Equal(t, of != fs.Subvolume, guards, of)
	}
}
