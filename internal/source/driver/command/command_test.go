package command

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

// subject answers `changes` with a script, in which "$@" is the real program.
func subject(t *testing.T, changes string) drivertest.Subject {
	fs := btrfstest.New(t, 2<<30)
	folder := fs.Mount + "/holds"
	require.NoError(t, os.Mkdir(folder, 0o700))
	program := []string{"bash", "-c", `[ "$4" = changes ] || exec "$@"; ` + changes, "-", "../../../../deploy/command/btrfs-snapshots", fs.Subvolume, folder}
	path := func(s driver.Snapshot) string {
		paths, _ := filepath.Glob(folder + "/*" + s.UUID.String())
		require.Len(t, paths, 1)
		return paths[0]
	}
	state := t.TempDir()
	return drivertest.Subject{
		Open: func() driver.Driver {
			d, err := Open(config.Command{Program: program, Tree: fs.Subvolume}, state, "test", "")
			require.NoError(t, err)
			return d
		},
		Truth: func(s driver.Snapshot) history.Tree {
			truth, err := history.Walk(path(s))
			require.NoError(t, err)
			return truth
		},
		Live: fs.Subvolume, Path: path,
		Unlock:  func(path string) { fs.Btrfs("property", "set", "-ts", path, "ro", "false") },
		Destroy: func(path string) { fs.Btrfs("subvolume", "delete", path) },
	}
}

func TestContract(t *testing.T) {
	t.Parallel()
	drivertest.Run(t, func(t *testing.T) drivertest.Subject { return subject(t, `"$@"`) })
}

func takeAfter(t *testing.T, h *drivertest.Harness, script string) *drivertest.Taken {
	cmd := exec.Command("bash", "-ec", script)
	cmd.Dir = h.Live
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return h.Take()
}

func TestAnswers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ changes, refusal string }{
		"paths":            {`printf 'path a/b/f\0path c/d/link\0path e/f/g\0end 3\0'`, ""},
		"trees":            {`printf 'tree a\0tree c\0tree e\0path never/was\0end 4\0'`, ""},
		"silent":           {`true`, "cut short"},
		"no end":           {`"$@" | head -zn -1`, "cut short"},
		"a record lost":    {`"$@" | tail -zn +2`, "cut short"},
		"fails at the end": {`"$@"; exit 1`, "exit status 1"},
		"can't vouch":      {`exit 3`, "can't vouch for the changes"},
		"endless":          {`timeout 60 yes; touch "$2/ran on"`, "names too many"},
		"outside":          {`printf 'path ../x\0end 1\0'`, "within the snapshot"},
		"omits a link":     {`printf 'path a/b/f\0end 1\0'`, "left out a change"},
	} {
		t.Run(name, func(t *testing.T) {
			h := drivertest.New(t, subject(t, c.changes))
			older := takeAfter(t, h, "mkdir -p a/b c/d e/f; echo 1 >a/b/f; echo 2 >e/f/g")
			newer := takeAfter(t, h, "echo 3 >a/b/f; ln a/b/f c/d/link; rm e/f/g")
			if c.refusal == "" {
				h.Changes(older, newer)
				return
			}
			require.ErrorContains(t, h.Driver.Changes(t.Context(), older.UUID, newer.UUID, func([]driver.File) error {
				t.Error("a part was emitted")
				return nil
			}), c.refusal)
			require.NoFileExists(t, h.Live+"/ran on")
		})
	}
}

func TestRenamedFilesKeepTheirStubsAndHoles(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, `"$@"`))
	older := takeAfter(t, h, "seq 9999 >a; truncate -s 2G b; echo 1 >>b")
	newer := takeAfter(t, h, "mv a c; mv b d")
	changes := h.Changes(older, newer)
	require.True(t, changes[newer.Inos["c"]].SameContents && changes[newer.Inos["d"]].SameContents)
	require.NotEmpty(t, changes[newer.Inos["d"]].Attr.Holes)
}

func TestARenameHidesNoEarlierOmission(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, `"$@"`))
	first := takeAfter(t, h, "echo 1 >a; touch -d @1 a")
	wrong := takeAfter(t, h, "echo 2 >a; touch -d @1 a")
	newer := takeAfter(t, h, "mv a b")
	h.Driver.UseCatalog(func(uuid.UUID) (driver.Listing, error) { return h.Listing(first), nil })
	var suspects []uuid.UUID
	h.Driver.(*Driver).UseAudit(func(id uuid.UUID) { suspects = append(suspects, id) })
	require.ErrorIs(t, h.Driver.Changes(t.Context(), wrong.UUID, newer.UUID, nil), driver.ErrNoDiff)
	require.Equal(t, []uuid.UUID{wrong.UUID}, suspects)
}

func TestTheExampleDoesNotVouchForARollback(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, `"$@"`))
	older := takeAfter(t, h, "mkdir -p a/b; echo 1 >a/b/f; btrfs subvolume snapshot . ../saved; echo 2 >a/b/f")
	newer := takeAfter(t, h, `mv "$PWD" ../spoilt; mv ../saved "$PWD"`)
	require.ErrorIs(t, h.Driver.Changes(t.Context(), older.UUID, newer.UUID, func([]driver.File) error { return nil }), driver.ErrNoDiff)
}

func TestLongPathsAndNestedSubvolumes(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, `"$@"`))
	take := func(script string) *drivertest.Taken {
		out, err := exec.Command("bash", "-ec", `cd "$0"; `+script, h.Live).CombinedOutput()
		require.NoError(t, err, "%s", out)
		s, err := h.Driver.Take(t.Context())
		require.NoError(t, err)
		return &drivertest.Taken{Snapshot: s}
	}
	live, err := os.OpenRoot(h.Live)
	require.NoError(t, err)
	defer live.Close()
	deep := strings.Repeat(strings.Repeat("d", 200)+"/", 50)
	require.NoError(t, live.MkdirAll(deep, 0o755))
	older := h.Listed(take("mkdir -p a/b/c; btrfs subvolume create a/b/c/one; btrfs subvolume create two").Snapshot)
	require.NoError(t, live.WriteFile(deep+"f", []byte("x"), 0o644))
	newer := take("mv a moved")
	gaps, err := h.Driver.Gaps(t.Context(), newer.UUID)
	require.NoError(t, err)
	var ref driver.Ref
	require.NoError(t, h.Driver.Changes(t.Context(), older.UUID, newer.UUID, func(files []driver.File) error {
		ref = refTo(files[slices.IndexFunc(files, func(f driver.File) bool { return f.Attr.IsRegular() })].Attr)
		return nil
	}))
	ref.Path = func() (string, error) { return deep + "f", nil }
	r, err := h.Driver.Open(t.Context(), newer.UUID, ref)
	require.NoError(t, err)
	require.NoError(t, r.Close())
	var paths []string
	for ino, f := range older.Files {
		if ino >= tree.FirstMadeUp {
			path, _ := gaps.MadeUp(f.Links[0])
			paths = append(paths, path)
		}
	}
	require.ElementsMatch(t, []string{"moved/b/c/one", "two"}, paths)
}

// The program lists no snapshot that is out of sight.
func TestASnapshotIsGoneOnlyWhileItsFileSystemIsHere(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, `"$@"`))
	s := takeAfter(t, h, "echo 1 >a")
	r, err := h.Driver.Open(t.Context(), s.UUID, s.Ref("a"))
	require.NoError(t, err)
	defer r.Close()
	require.NoError(t, os.Rename(h.Path(s.Snapshot), filepath.Dir(h.Path(s.Snapshot))+"/away"))
	_, err = r.ReadAt(make([]byte, 1), 0)
	require.ErrorContains(t, err, "out of sight")

	require.NoError(t, errors.Join(os.Rename(h.Live, h.Live+".away"), os.Mkdir(h.Live, 0o755)))
	h.Restart(func() {})
	h.RequireHeld(s)
	require.ErrorContains(t, h.Read(s, "a"), "can't be seen")
	require.NoError(t, errors.Join(os.Remove(h.Live), os.Rename(h.Live+".away", h.Live)))
	h.RequireHeld()
}

func TestFrozenRecord(t *testing.T) {
	d, err := Open(config.Command{}, "testdata/record-1", "", "")
	require.NoError(t, err)
	want := hold{Name: "name", Path: "/snaps/name", Taken: time.Unix(1, 2).UTC(), Top: identity{256, 3}, Released: true}
	require.Equal(t, map[uuid.UUID]hold{{1}: want}, d.known())
}
