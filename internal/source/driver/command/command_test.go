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
	"farsnap/internal/source/driver/command/commandtest"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

// subject answers `changes` with a script, in which "$@" is the real program.
func subject(t *testing.T, changes string) drivertest.Subject {
	fs := btrfstest.New(t, 2<<30)
	folder := fs.Mount + "/holds"
	require.NoError(t, os.Mkdir(folder, 0o700))
	program := []string{"bash", "-c", commandtest.Script("changes", changes), "-", "../../../../deploy/command/btrfs-snapshots", fs.Subvolume, folder}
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

func TestHardHistoriesWithoutAList(t *testing.T) {
	t.Parallel()
	drivertest.Histories(drivertest.New(t, subject(t, "exit 3")))
}

func takeAfter(t *testing.T, h *drivertest.Harness, script string) *drivertest.Taken {
	cmd := exec.Command("bash", "-ec", script)
	cmd.Dir = h.Live
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return h.Take()
}

// audit is the source's side.
type audit struct {
	suspects []uuid.UUID
	doubts   driver.Doubts
}

func (a *audit) Suspect(id uuid.UUID)  { a.suspects = append(a.suspects, id) }
func (a *audit) Doubts() driver.Doubts { return a.doubts }

func TestAnswers(t *testing.T) {
	t.Parallel()
	script := filepath.Join(t.TempDir(), "changes")
	h := drivertest.New(t, subject(t, ". "+script))
	older := takeAfter(t, h, "mkdir -p a/b c/d e/f; echo 1 >a/b/f; echo 2 >e/f/g")
	newer := takeAfter(t, h, "echo 3 >a/b/f; ln a/b/f c/d/link; rm e/f/g")
	for name, c := range map[string]struct {
		changes, refusal string
		walks, suspect   bool
	}{
		"paths":            {changes: `printf 'path a/b/f\0path c/d/link\0path e/f/g\0end 3\0'`},
		"trees":            {changes: `printf 'tree a\0tree c/\0tree ./e\0path never/was\0end 4\0'`},
		"can't vouch":      {changes: `exit 3`, walks: true},
		"endless":          {changes: `yes; touch "$2/ran on"`, walks: true},
		"omits a link":     {changes: `printf 'path a/b/f\0end 1\0'`, walks: true, suspect: true},
		"silent":           {changes: `true`, refusal: "cut short"},
		"no end":           {changes: `"$@" | head -zn -1`, refusal: "cut short"},
		"a record lost":    {changes: `"$@" | tail -zn +2`, refusal: "miscounted"},
		"lines":            {changes: `printf 'path a\r\nend 1\r\n'`, refusal: "end each record with a NUL"},
		"a last newline":   {changes: `"$@"; echo`, refusal: "goes on after its end"},
		"fails at the end": {changes: `"$@"; echo no licence >&2; exit 1`, refusal: `(exit status 1) and said "no licence"`},
		"outside":          {changes: `printf 'path ../x\0end 1\0'`, refusal: "within the snapshot"},
		"absolute":         {changes: `printf 'path /a\0end 1\0'`, refusal: "a relative path"},
		"no number":        {changes: `printf 'path a\0inode -1\0end 2\0'`, refusal: "record 2"},
	} {
		require.NoError(t, os.WriteFile(script, []byte(c.changes), 0o600))
		d, a := h.Driver.(*Driver), &audit{}
		d.UseAudit(a)
		d.answerBytes = 1 << 20
		before := d.Walks()
		if c.refusal == "" {
			h.Changes(older, newer)
		} else {
			require.ErrorContains(t, d.Changes(t.Context(), older.UUID, newer.UUID, func([]driver.File) error {
				t.Error("a part was emitted")
				return nil
			}), c.refusal, name)
		}
		require.Equal(t, c.walks, d.Walks() > before, name)
		require.Equal(t, c.suspect, len(a.suspects) > 0, name)
		require.NoFileExists(t, h.Live+"/ran on")
	}
}

func TestAWalkKeepsTheStubsOfUnchangedBytes(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, "exit 3"))
	older := takeAfter(t, h, "mkdir d; echo 1 | tee d/{same,moved,disguised}; touch -d @1 d/disguised; truncate -s 2G d/sparse; echo 1 >>d/sparse")
	newer := takeAfter(t, h, "mv d/moved d/sparse .; echo 2 >d/disguised; touch -d @1 d/disguised")
	changes := h.Changes(older, newer)
	require.NotContains(t, changes, newer.Inos["d/same"])
	require.True(t, changes[newer.Inos["moved"]].SameContents && changes[newer.Inos["sparse"]].SameContents)
	require.False(t, changes[newer.Inos["d/disguised"]].SameContents)
}

func TestDoubtsMendAListingWithoutAWalk(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, `"$@"`))
	first := takeAfter(t, h, "mkdir -p a/b c/d; echo 1 | tee a/b/{edited,deleted,right}")
	wrong := takeAfter(t, h, "echo 2 >a/b/edited; rm a/b/deleted; mkdir c/d/new; echo 2 >c/d/new/file")
	newer := takeAfter(t, h, "mv a moved")
	d := h.Driver.(*Driver)
	d.UseCatalog(func(uuid.UUID) (driver.Listing, error) { return h.Listing(first), nil })
	a := &audit{doubts: driver.Doubts{Inos: []tree.Ino{first.Inos["a/b"], first.Inos["c/d"], first.Inos["a/b/edited"], first.Inos["a/b/deleted"]}}}
	d.UseAudit(a)
	var inos []tree.Ino
	require.NoError(t, d.Changes(t.Context(), wrong.UUID, newer.UUID, func(files []driver.File) error {
		for _, f := range files {
			require.False(t, f.SameContents)
			inos = append(inos, f.Attr.Ino)
		}
		return nil
	}))
	want := []tree.Ino{tree.Root, first.Inos["a/b/deleted"]}
	for _, name := range []string{"moved", "moved/b", "moved/b/edited", "c/d", "c/d/new", "c/d/new/file"} {
		want = append(want, newer.Inos[name])
	}
	require.ElementsMatch(t, want, inos)
	require.Zero(t, d.Walks())
	require.Empty(t, a.suspects)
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
	a := &audit{}
	h.Driver.(*Driver).UseAudit(a)
	require.NoError(t, h.Driver.Changes(t.Context(), wrong.UUID, newer.UUID, func(files []driver.File) error {
		require.False(t, slices.ContainsFunc(files, func(f driver.File) bool { return f.SameContents }))
		return nil
	}))
	require.Contains(t, a.suspects, wrong.UUID)
}

func TestTheExampleDoesNotVouchForARollback(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, subject(t, `"$@"`))
	older := takeAfter(t, h, "mkdir -p a/b; echo 1 >a/b/f; btrfs subvolume snapshot . ../saved; echo 2 >a/b/f")
	newer := takeAfter(t, h, `mv "$PWD" ../spoilt; mv ../saved "$PWD"`)
	h.Changes(older, newer)
	require.EqualValues(t, 1, h.Driver.(*Driver).Walks())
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

func TestFrozenAnswers(t *testing.T) {
	const name = "farsnap_site_20260302T140500.000000001Z_01000000-0000-0000-0000-000000000000"
	d := &Driver{program: []string{"sh", "-c", `printf 'nightly /snaps/nightly\0%s /snaps/a b\0end 2\0' ` + name}, owner: "farsnap_site_"}
	holds, err := d.list(t.Context(), identity{})
	require.NoError(t, err)
	require.Equal(t, map[uuid.UUID]hold{{1}: {Name: name, Path: "/snaps/a b", Taken: time.Date(2026, 3, 2, 14, 5, 0, 1, time.UTC)}}, holds)

	records, err := parseAnswer("inode 7\x00same-bytes inode 256\x00path a/b c\n\x00same-bytes tree d\x00end 4\x00")
	require.NoError(t, err)
	said, err := (&top{identity: identity{Inode: 256}}).parse(records)
	require.NoError(t, err)
	require.Equal(t, map[tree.Ino]claim{7: anyChange, tree.Root: keptBytes}, said.inodes)
	require.Equal(t, map[string]claim{"a/b c\n": anyChange, "a": anyChange, "d": keptBytes, ".": keptBytes}, said.paths)
	require.Equal(t, map[string]claim{"d": keptBytes}, said.trees)
}
