package client_test

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/durable"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
)

func TestALoaderTakesLittleMoreThanItsShard(t *testing.T) {
	s := up(t, 1_000_000)
	first, truth := s.open(client.Options{LookAhead: true})
	reads := truth.SharedReads()
	readShared(t, first, truth, len(reads))
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(reads), func(i, j int) { reads[i], reads[j] = reads[j], reads[i] })
	loader, _ := s.open(client.Options{})
	for _, read := range reads[:len(reads)/8] {
		data, err := loader.ReadFile(read.Path)
		require.NoError(t, err)
		require.True(t, read.File.Has(data, 0), read.Path)
	}
	stats := loader.Stats()
	assert.Less(t, stats.SiteBytes, 2*stats.ReadBytes+16<<20)
	assert.Positive(t, stats.Prefetch.Region.ReadBytes, "what the budget allows is still prefetched")
}

// longestSavedList returns the bytes of its blocks.
func (s *site) longestSavedList() (most int64) {
	files, _ := filepath.Glob(filepath.Join(s.Data("catalog-0"), "lists", "*.json"))
	for _, file := range files {
		var saved struct {
			User          uint32
			Created       time.Time
			Blocks, Names []byte
			Authors       []uint64
		}
		assert.NoError(s.t, durable.Load(file, 3, &saved))
		ids, err := block.UnpackIDs(saved.Blocks)
		assert.NoError(s.t, err)
		var bytes int64
		for _, id := range ids {
			bytes += int64(id.Len())
		}
		most = max(most, bytes)
	}
	return most
}

func TestAReadingListOutlivesARestart(t *testing.T) {
	s := up(t, 250_000)
	run := func(options client.Options) client.Stats {
		fsys, truth := s.open(options)
		readShared(t, fsys, truth, len(truth.SharedReads()))
		return fsys.Stats()
	}
	run(client.Options{LookAhead: true})
	read := run(client.Options{}).ReadBytes
	// A slow front reports seldom, so its list may first be saved without its end.
	require.Eventually(t, func() bool { return s.longestSavedList() > read/100*95 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, s.Kill("catalog-0"))
	require.NoError(t, s.Start(t.Context(), "catalog-0"))
	stats := run(client.Options{})
	assert.Greater(t, stats.Prefetch.List.ReadBytes, stats.ReadBytes/10*8)
	assert.Less(t, stats.Prefetch.List.FetchedBytes, stats.ReadBytes/10*11)
}

func TestTheManyReadersOfALargeFileTakeItAsAFeed(t *testing.T) {
	s := up(t, 1_000_000)
	var views []*client.FS
	var files []readerAt
	var want synthetic.Entry
	for range 10 {
		fsys, truth := s.open(client.Options{CacheSize: 64 << 20})
		file, err := fsys.Open(synthetic.BigText)
		require.NoError(t, err)
		want, err = truth.Lookup(synthetic.BigText)
		require.NoError(t, err)
		views, files = append(views, fsys), append(files, file.(readerAt))
	}
	unfed := func(fsys *client.FS) bool { return fsys.Stats().Prefetch.FileFeed.ReadBytes == 0 }
	p := make([]byte, 300_000)
	for offset := int64(0); offset < 60<<20 || slices.ContainsFunc(views, unfed); offset += int64(len(p)) {
		for _, file := range files {
			_, err := file.ReadAt(p, offset)
			require.True(t, err == nil && want.Has(p, offset), "at %d: %v", offset, err)
		}
	}
}
