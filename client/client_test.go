package client_test

import (
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/tree"
)

func init() { labtest.DetectRaces = true }

// site is a lab on a synthetic source.
type site struct {
	*labtest.Lab
	t     *testing.T
	model *synthetic.Model
}

func up(t *testing.T, files int64, changes ...int64) *site {
	t.Parallel()
	model, err := synthetic.New(synthetic.Spec{Files: files, Seed: 7})
	require.NoError(t, err)
	options := lab.Options{Synthetic: &config.Synthetic{Files: files, Seed: 7, Changes: changes}, RTT: config.Duration(30 * time.Millisecond), Catalogs: 1, Stores: 2, Copies: 1}
	return &site{Lab: labtest.Up(t, options), t: t, model: model}
}

// open returns a client and the truth about its snapshot.
func (s *site) open(options client.Options) (*client.FS, synthetic.Tree) {
	fsys, err := client.Open(s.t.Context(), s.WorkerConfig(0), options)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { assert.NoError(s.t, fsys.Close()) })
	truth, err := s.model.Snapshot(fsys.Snapshot().UUID)
	require.NoError(s.t, err)
	return fsys, truth
}

// readShared reads the first n files of a job's start, and checks them.
func readShared(t *testing.T, fsys *client.FS, truth synthetic.Tree, n int) (size int64) {
	for _, read := range truth.SharedReads()[:n] {
		_, err := fsys.Stat(read.Missing)
		assert.ErrorIs(t, err, fs.ErrNotExist)
		data, err := fsys.ReadFile(read.Path)
		assert.NoError(t, err)
		assert.True(t, int64(len(data)) == read.File.Size && read.File.Has(data, 0), read.Path)
		size += read.File.Size
	}
	return size
}

type readerAt interface {
	fs.File
	ReadAt([]byte, int64) (int, error)
}

func openBig(t *testing.T, fsys *client.FS, truth synthetic.Tree) (readerAt, synthetic.Entry) {
	want, err := truth.Lookup(synthetic.BigRandom)
	require.NoError(t, err)
	file, err := fsys.Open(synthetic.BigRandom)
	require.NoError(t, err)
	return file.(readerAt), want
}

func TestPassesFSTest(t *testing.T) {
	s := up(t, 2000)
	fsys, truth := s.open(client.Options{Subtree: synthetic.SharedSet})
	// TestFS reads every file a byte at a time, so it gets a small directory.
	top, _ := truth.Lookup(synthetic.SharedSet)
	best, bestFiles := "", []string(nil)
	for path, dir := range truth.Walk(&top) {
		if !dir.IsDir() {
			continue
		}
		var files []string
		var size int64
		for below, e := range truth.Walk(dir) {
			if size += e.Size; e.IsRegular() {
				files = append(files, strings.TrimPrefix(below, path+"/"))
			}
		}
		if size < 1<<20 && len(files) > len(bestFiles) {
			best, bestFiles = path, files
		}
	}
	require.Greater(t, len(bestFiles), 10)
	sub, _ := s.open(client.Options{Subtree: best})
	require.NoError(t, fstest.TestFS(sub, bestFiles...))
	nested, _ := s.open(client.Options{Subtree: best, Subtrees: []string{best + "/", synthetic.SharedSet}})
	shown, err := fs.ReadDir(nested, ".")
	require.NoError(t, err)
	assert.Len(t, shown, 1, "only the way to the subtrees")
	_, err = fs.Stat(nested, best+"/"+bestFiles[0])
	require.NoError(t, err)
	_, err = fsys.Open("../x")
	assert.ErrorIs(t, err, fs.ErrInvalid)
}

func TestWalkShowsTheWholeTreeAndMovesNoContents(t *testing.T) {
	s := up(t, 100_000)
	fsys, truth := s.open(client.Options{LookAhead: true, CacheSize: 1 << 20})
	want := map[string]tree.Attr{}
	top, _ := truth.Lookup(".")
	for path, e := range truth.Walk(&top) {
		want[path] = e.Attr
	}
	moved := s.Moved(func() {
		require.NoError(t, fs.WalkDir(fsys, ".", func(path string, _ fs.DirEntry, err error) error {
			if err != nil || path == "." {
				return err
			}
			info, err := fsys.Lstat(path)
			require.NoError(t, err)
			got := *info.Sys().(*client.Attr)
			got.Version = tree.Version{}
			require.Equal(t, want[path], got, path)
			delete(want, path)
			return nil
		}))
	})
	assert.Empty(t, want)
	assert.Less(t, moved, int64(200_000))
}

func TestOnlyOpenedFilesCrossByDefaultAndOnce(t *testing.T) {
	s := up(t, 100_000)
	var size int64
	moved := s.Moved(func() {
		var readers sync.WaitGroup
		for i := range 4 {
			fsys, truth := s.open(client.Options{})
			readers.Go(func() {
				if n := readShared(t, fsys, truth, 150); i == 0 {
					size = n
				}
				assert.Zero(t, fsys.Stats().LookAheadBytes)
			})
		}
		readers.Wait()
	})
	assert.Less(t, moved, size, "these files compress, so a second copy or a neighbour would show")
}

func TestLookAheadSavesMostRoundTrips(t *testing.T) {
	s := up(t, 100_000)
	fsys, truth := s.open(client.Options{LookAhead: true})
	files := len(truth.SharedReads())
	size := readShared(t, fsys, truth, files)
	stats := fsys.Stats()
	assert.Less(t, stats.ColdWaits, int64(files/4))
	assert.Less(t, stats.GuessedWireBytes, 2*size+256<<20)
	assert.Positive(t, stats.LookAheadUnreadBytes)
	assert.Less(t, stats.LookAheadUnreadBytes, stats.LookAheadBytes)
}

func TestAFollowerFetchesInBulkWithATinyCache(t *testing.T) {
	s := up(t, 250_000)
	leader, truth := s.open(client.Options{LookAhead: true})
	files := len(truth.SharedReads())
	readShared(t, leader, truth, files)
	follower, _ := s.open(client.Options{CacheSize: 8 << 20})
	moved := s.Moved(func() { readShared(t, follower, truth, files) })
	assert.Less(t, follower.Stats().StoreWaits, int64(files/10))
	assert.Less(t, moved, int64(200_000))

	// Another order gets wrong hints, and right bytes.
	contrary, _ := s.open(client.Options{CacheSize: 8 << 20})
	for _, read := range slices.Backward(truth.SharedReads()) {
		data, err := contrary.ReadFile(read.Path)
		require.NoError(t, err)
		require.True(t, read.File.Has(data, 0), read.Path)
	}
}

func TestAFollowerOnANewerSnapshotGathersWhatChanged(t *testing.T) {
	s := up(t, 500_000, 100_000)
	read := func() (*client.FS, []synthetic.SharedRead) {
		fsys, truth := s.open(client.Options{LookAhead: true})
		for _, read := range truth.SharedReads() {
			if read.File != nil {
				data, err := fsys.ReadFile(read.Path)
				require.NoError(t, err)
				require.True(t, read.File.Has(data, 0), read.Path)
			}
		}
		return fsys, truth.SharedReads()
	}
	_, before := read()
	s.Run("source", "snapshot", "--wait")
	read() // It hydrates the new contents.
	follower, after := read()
	var changed int64
	for i, now := range after {
		if old := before[i].File; now.File != nil && now.File.Size != old.Size {
			changed++
		}
	}
	require.Greater(t, changed, int64(40))
	assert.Less(t, follower.Stats().StoreWaits, changed/2)
}

func TestScatteredReadsAndStreamsOfALargeFile(t *testing.T) {
	s := up(t, 1_000_000)
	fsys, truth := s.open(client.Options{CacheSize: 16 << 20})
	file, want := openBig(t, fsys, truth)
	random := rand.New(rand.NewPCG(1, 2))
	var read int64
	check := func(offset int64, n int) {
		p := make([]byte, n)
		_, err := file.ReadAt(p, offset)
		require.NoError(t, err)
		require.True(t, want.Has(p, offset), "%d bytes at %d", n, offset)
		read += int64(n)
	}
	moved := s.Moved(func() {
		for range 60 {
			check(random.Int64N(want.Size-8<<20), 1+random.IntN(2<<20))
		}
	})
	assert.Less(t, moved, 3*read+256<<20)

	before := fsys.Stats().ColdWaits
	for offset := int64(12345); offset < 100<<20; offset += 100_000 {
		check(offset, 100_000)
	}
	assert.Less(t, fsys.Stats().ColdWaits-before, int64(40), "of 400 blocks")
}

func TestParallelStreamsOfText(t *testing.T) {
	s := up(t, 1_000_000)
	fsys, truth := s.open(client.Options{})
	want, err := truth.Lookup(synthetic.BigText)
	require.NoError(t, err)
	file, err := fsys.Open(synthetic.BigText)
	require.NoError(t, err)
	var streams sync.WaitGroup
	for i, size := range []int{100_000, 128 << 10, 1 << 20} {
		streams.Go(func() {
			p, start := make([]byte, size), int64(i)<<30
			for offset := start; offset < start+30<<20; offset += int64(size) {
				_, err := file.(readerAt).ReadAt(p, offset)
				assert.True(t, err == nil && want.Has(p, offset), "at %d: %v", offset, err)
			}
		})
	}
	streams.Wait()
}

func TestReadsTimeOutOrWaitWhileTheLinkIsCut(t *testing.T) {
	s := up(t, 2000)
	hasty, truth := s.open(client.Options{ReadTimeout: 2 * time.Second})
	patient, _ := s.open(client.Options{})
	reads := slices.DeleteFunc(truth.SharedReads(), func(r synthetic.SharedRead) bool { return r.File.Size == 0 })
	_, err := s.Link(t.Context(), lab.LinkCut)
	require.NoError(t, err)
	done := make(chan error, 1)
	go func() {
		_, err := patient.ReadFile(reads[0].Path)
		done <- err
	}()
	_, err = hasty.ReadFile(reads[0].Path)
	require.ErrorIs(t, err, client.ErrTimeout)
	require.Empty(t, done)
	_, err = s.Link(t.Context(), lab.LinkHeal)
	require.NoError(t, err)
	require.NoError(t, <-done)

	require.NoError(t, patient.Close())
	_, err = patient.ReadFile(reads[0].Path)
	assert.ErrorIs(t, err, fs.ErrClosed)
}
