package verify_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/admin/verify"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
)

func init() { labtest.DetectRaces = true }

// audit runs `farsnap verify`, and returns each result by name.
func audit(t *testing.T, l *labtest.Lab, as string, wantStatus int, args ...string) map[string]verify.Result {
	t.Helper()
	cmd := l.Command(as, append([]string{"verify", "--json"}, args...)...)
	output, _ := cmd.Output()
	require.Equal(t, wantStatus, cmd.ProcessState.ExitCode(), "%s", output)
	var report verify.Report
	require.NoError(t, json.Unmarshal(output, &report))
	require.Equal(t, wantStatus == 0, report.OK)
	results := map[string]verify.Result{}
	for _, r := range report.Results {
		results[r.Name] = r
	}
	return results
}

// notSound leaves the states that are worth a word.
func notSound(results map[string]verify.Result) map[string]string {
	states := map[string]string{}
	for name, r := range results {
		if r.State != verify.Sound {
			states[name] = r.State
		}
	}
	return states
}

// flip inverts one bit, a third of the way into the largest file that matches.
func flip(t *testing.T, l *labtest.Lab, name, pattern string) {
	paths, err := filepath.Glob(filepath.Join(l.Data(name), pattern))
	require.NoError(t, err)
	var largest string
	var data []byte
	for _, path := range paths {
		if contents, _ := os.ReadFile(path); len(contents) > len(data) {
			largest, data = path, contents
		}
	}
	file, err := os.OpenFile(largest, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	at := len(data) / 3
	for bytes.Contains(data[at-100:at+100], make([]byte, 8)) { // A store's padding has no checksum.
		at++
	}
	_, err = file.WriteAt([]byte{data[at] ^ 0x10}, int64(at))
	require.NoError(t, err)
}

const (
	tables   = "catalog/v2/*.sst"
	segments = "store/*.seg"
)

// readSome returns the contents of the first files of the head, with a new client.
func readSome(t *testing.T, l *labtest.Lab) map[string][]byte {
	view, err := client.Open(t.Context(), l.WorkerConfig(0), client.Options{})
	require.NoError(t, err)
	defer view.Close()
	files := map[string][]byte{}
	require.NoError(t, fs.WalkDir(view, "env", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() && len(files) < 100 {
			files[path], err = fs.ReadFile(view, path)
		}
		return err
	}))
	require.NotEmpty(t, files)
	return files
}

func TestFlippedBitsAreFoundAndRepaired(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Stores: 2})
	want := readSome(t, l)
	// This also fills the catalogs' caches, which must not hide what follows.
	results := audit(t, l, "store-0", 0, "--all-snapshots")
	require.Len(t, results, 5)
	require.Empty(t, notSound(results))
	assert.Greater(t, results["catalog-1"].Entries, int64(2000))
	require.Empty(t, notSound(audit(t, l, lab.Source, 0, "--listing")))

	flip(t, l, "catalog-1", tables)
	flip(t, l, "store-1", segments)
	results = audit(t, l, "catalog-0", 0)
	assert.Equal(t, map[string]string{"catalog-1": verify.Repaired, "store-1": verify.Repaired}, notSound(results))
	assert.EqualValues(t, 1, results["store-1"].RepairedBlocks)
	assert.Empty(t, notSound(audit(t, l, "worker-0", 0)))
	assert.Equal(t, want, readSome(t, l))
	assert.NotContains(t, l.Run("store-0", "status"), "farsnap verify")

	flip(t, l, lab.Source, tables)
	assert.Equal(t, map[string]string{lab.Source: verify.Repaired}, notSound(audit(t, l, lab.Source, 0, "--listing")))
	l.Run(lab.Source, "snapshot", "--wait")

	require.NoError(t, l.Kill("store-0"))
	require.NoError(t, l.Kill("catalog-2"))
	assert.Equal(t, map[string]string{"catalog-2": verify.Unchecked, "store-0": verify.Unchecked}, notSound(audit(t, l, "catalog-0", 3)))
}

func TestDamageWithoutAnotherCopyIsLeftWrongUntilTheSourceIsBack(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1})
	want := readSome(t, l)
	require.NoError(t, l.Kill(lab.Source))
	flip(t, l, "catalog-0", tables)
	assert.Equal(t, map[string]string{"catalog-0": verify.Damaged}, notSound(audit(t, l, "store-0", 3)))

	require.NoError(t, l.Start(t.Context(), lab.Source))
	l.Run(lab.Source, "snapshot", "--wait")
	assert.Empty(t, notSound(audit(t, l, "store-0", 0)))
	assert.Len(t, readSome(t, l), len(want))
}

func TestABlockThatNobodyHasAnyMoreIsLeftWrong(t *testing.T) {
	t.Parallel()
	top := labtest.Dir(t)
	file := filepath.Join(top, "copy", "env", "noise")
	require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o755))
	noise := make([]byte, 100_000)
	_, _ = rand.Read(noise)
	require.NoError(t, os.WriteFile(file, noise, 0o644))
	require.NoError(t, lab.FinishCopy(filepath.Join(top, "copy")))
	l := labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: top + "/*"}, Catalogs: 1, Stores: 1})
	readSome(t, l)
	require.NoError(t, l.Stop(lab.Source)) // It has the file open.
	require.NoError(t, os.Remove(file))
	require.NoError(t, l.Start(t.Context(), lab.Source))
	flip(t, l, "store-0", segments)
	result := audit(t, l, "store-0", 3)["store-0"]
	assert.Equal(t, verify.Damaged, result.State)
	assert.Contains(t, result.Detail, "1 could not be replaced")
}

// runSource replaces the lab's source with one whose driver is wrapped.
func runSource(t *testing.T, l *labtest.Lab, wrap func(driver.Driver) driver.Driver) {
	require.NoError(t, l.Stop(lab.Source))
	cfg, err := config.Load(l.SourceConfig())
	require.NoError(t, err)
	cfg.Source.CatalogCopy = t.TempDir()
	ended := make(chan error)
	go func() {
		ended <- source.Run(t.Context(), cfg, func(_ *config.Config, dir string, _ bool) (driver.Driver, error) {
			d, err := synthetic.Open(*cfg.Source.Synthetic, dir)
			return wrap(d), err
		})
	}()
	t.Cleanup(func() { assert.NoError(t, <-ended) })
	l.Run("store-0", "wait", "--snapshot", "2")
}

// forgetful loses the changes of some files from its diffs.
type forgetful struct{ driver.Driver }

func (f forgetful) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	return f.Driver.Changes(ctx, older, newer, func(files []driver.File) error {
		return emit(slices.DeleteFunc(slices.Clone(files), func(f driver.File) bool { return f.SameContents && f.Attr.IsRegular() && f.Attr.Ino%2 == 0 }))
	})
}

func TestAListingFindsWhatADiffMissed(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1})
	runSource(t, l, func(d driver.Driver) driver.Driver { return forgetful{d} })

	require.Empty(t, notSound(audit(t, l, lab.Source, 0)), "the digest covers only what the driver reported")
	result := audit(t, l, lab.Source, 0, "--listing")[lab.Source]
	assert.Equal(t, verify.Repaired, result.State)
	assert.Regexp(t, `snapshot 2 differs from the file system in \d+ names, such as \[".*/`, result.Detail)
	assert.Empty(t, notSound(audit(t, l, lab.Source, 0, "--listing")))
	l.Run("store-0", "wait", "--snapshot", "3")
}

// stale gives other bytes for some files, as a snapshot does before a late write lands.
type stale struct {
	driver.Driver
	on *atomic.Bool
}

func (s stale) Open(ctx context.Context, id uuid.UUID, ref driver.Ref) (driver.Reader, error) {
	r, err := s.Driver.Open(ctx, id, ref)
	if err == nil && s.on.Load() && ref.ID.Ino%3 == 0 {
		r = staleReader{r}
	}
	return r, err
}

type staleReader struct{ driver.Reader }

func (r staleReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.Reader.ReadAt(p, offset)
	p[0]++
	return n, err
}

func TestContentsThatDifferFromTheSourceAreReplaced(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 2})
	var wrong atomic.Bool
	wrong.Store(true)
	runSource(t, l, func(d driver.Driver) driver.Driver { return stale{d, &wrong} })
	before := readSome(t, l)
	wrong.Store(false)
	require.Eventually(t, func() bool { // Until then, a second copy of wrong bytes may be on its way.
		results := audit(t, l, "catalog-0", 0)
		require.Empty(t, notSound(results), "the checksums are right")
		return results["store-0"].Blocks == results["store-1"].Blocks && results["store-0"].Blocks >= int64(len(before))/2
	}, time.Minute, 100*time.Millisecond)

	results := audit(t, l, "catalog-0", 0, "--contents")
	assert.Equal(t, map[string]string{"store-0": verify.Repaired, "store-1": verify.Repaired}, notSound(results))
	assert.Contains(t, results["store-0"].Detail, "differed from the source")
	moved := l.Moved(func() { assert.Empty(t, notSound(audit(t, l, "catalog-0", 0, "--contents"))) })
	assert.Less(t, moved, results["store-0"].Bytes/4, "only hashes cross the link")

	_, err := l.Link(t.Context(), lab.LinkCut)
	require.NoError(t, err)
	mended := readSome(t, l)
	assert.NotEqual(t, before, mended)
	assert.Contains(t, audit(t, l, "catalog-0", 3, "--contents")["store-0"].Detail, "can't compare with the source")
	_, err = l.Link(t.Context(), lab.LinkHeal)
	require.NoError(t, err)
	for _, store := range []string{"store-0", "store-1"} {
		require.NoError(t, l.Wipe(store))
	}
	for _, store := range []string{"store-0", "store-1"} {
		require.NoError(t, l.Start(t.Context(), store))
	}
	assert.Equal(t, readSome(t, l), mended, "as if fetched afresh")
}

func TestItSaysWhereToRunIt(t *testing.T) {
	for cfg, want := range map[*config.Config]string{
		{Node: &config.Node{}}:   "run it there",
		{Agent: &config.Agent{}}: "has no [destination] section",
	} {
		_, err := verify.Run(t.Context(), cfg, &pb.AuditRequest{Listing: cfg.Node != nil}, &verify.Progress{})
		assert.ErrorContains(t, err, want)
	}
}
