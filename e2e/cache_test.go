package e2e

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/admin/status"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/model/block"
	"farsnap/internal/reader/disk"
	"farsnap/internal/reader/view"
)

// dataSet is files with known contents, in the order in which they are read.
type dataSet struct {
	names         []string
	contents      [][]byte
	bytes, blocks int64
}

func (s *site) dataSet(small int) *dataSet {
	d := &dataSet{}
	for i := range small + 1 {
		name, size := fmt.Sprintf("set/%d/%d", i%7, i), 20_000+i
		if i == small {
			size = 9 << 20
		}
		d.names, d.contents = append(d.names, name), append(d.contents, s.write(name, size))
		d.bytes, d.blocks = d.bytes+int64(size), d.blocks+block.Count(int64(size))
	}
	return d
}

func (s *site) statusOf(worker string) (report status.Report) {
	s.RunJSON(&report, worker, "status")
	return report
}

// epoch reads a data set through a new view, which must be the worker's only one.
func (s *site) epoch(worker string, d *dataSet, flags ...string) view.Stats {
	at := s.mount(worker, flags...)
	defer s.Run(worker, "unmount", at)
	for i, name := range d.names {
		s.requireFile(filepath.Join(at, name), d.contents[i])
	}
	return s.statusOf(worker).Views[0].Stats
}

// until repeats a step whose result a busy machine can spoil, since the cache leaves out what its disk is too slow for.
func (s *site) until(what string, step func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !step(); {
		require.True(s.t, time.Now().Before(deadline), what)
	}
}

func TestAReturningWorkerTakesOnlyWhatHasChanged(t *testing.T) {
	const worker = "worker-0"
	s := newSite(t)
	d, source := s.dataSet(600), s.btrfs.Config()
	s.Lab = labtest.Up(t, lab.Options{Btrfs: &source, Catalogs: 1, Stores: 2, Workers: 1, DiskCache: 64 << 20})
	restart := func() {
		require.NoError(t, s.Kill(worker))
		require.NoError(t, s.Start(t.Context(), worker))
	}
	s.until("the disk has it all", func() bool {
		restart()
		stats := s.epoch(worker, d)
		return stats.SiteBytes == 0 && stats.DiskBytes >= d.bytes
	})
	assert.GreaterOrEqual(t, s.statusOf(worker).DiskCache.Blocks, d.blocks)

	s.until("little more than the changes comes", func() bool {
		for i := 30; i < 600; i += 50 {
			d.contents[i] = s.write(d.names[i], len(d.contents[i]))
		}
		s.snapshot()
		restart()
		stats := s.epoch(worker, d)
		t.Logf("%d of %d bytes came from the site", stats.SiteBytes, d.bytes)
		return stats.SiteBytes < d.bytes/20
	})

	s.Run(worker, "agent", "--stop", "--erase-cache")
	left, err := os.ReadDir(filepath.Join(s.CacheDisk(worker), disk.Folder))
	require.NoError(t, err)
	assert.Empty(t, left)
}

func TestALoaderLeadsAStreamFromTheDiskAndPassesDamage(t *testing.T) {
	const worker = "worker-0"
	s := newSite(t)
	d, source := &dataSet{names: []string{"shards/0"}, contents: [][]byte{s.write("set/shards/0", 64<<20+5)}}, s.btrfs.Config()
	s.Lab = labtest.Up(t, lab.Options{Btrfs: &source, Catalogs: 1, Stores: 2, Workers: 1, DiskCache: 128 << 20, AgentCache: 8 << 20})
	pause := time.Millisecond
	s.until("the loader has made most of the pages", func() bool {
		at := s.mount(worker, "--subtree=set")
		defer s.Run(worker, "unmount", at)
		file, err := os.Open(filepath.Join(at, d.names[0]))
		require.NoError(t, err)
		defer file.Close()
		for want := range slices.Chunk(d.contents[0], 1<<20) {
			got := make([]byte, len(want))
			_, err := io.ReadFull(file, got)
			require.NoError(t, err)
			require.True(t, bytes.Equal(want, got))
			time.Sleep(pause)
		}
		pause = min(4*pause, 100*time.Millisecond)
		views := s.statusOf(worker).Views
		if len(views) == 0 { // On a machine that stalls, status gives up on the agent.
			return false
		}
		led := views[0].Stats.Prefetch.Loader.FetchedBytes
		t.Logf("the loader read %d bytes", led)
		return led > 32<<20
	})

	segments, _ := filepath.Glob(filepath.Join(s.CacheDisk(worker), disk.Folder, "*0.pages"))
	require.NotEmpty(t, segments)
	for _, path := range segments {
		require.NoError(t, os.Truncate(path, 100_000))
	}
	assert.Positive(t, s.epoch(worker, d, "--subtree=set").SiteBytes)
}
