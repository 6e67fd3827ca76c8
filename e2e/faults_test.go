package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/driver/history"
)

// tangles are the changes that lose a file's identity or its children.
var tangles = []string{
	`mv a moved; echo new > a`,
	`mv b t; mv c b; mv t c`,
	`touch -r d t; echo DDDD 1<> d; touch -r t d; rm t`,
	`rm e; mkdir e; echo inside > e/f`,
	`mv big top/child/`,
	`mv top/child t; mv top t/child; mv t top`,
	`rm link1; echo more >> link2`,
}

func TestTangledChangesUnderAWarmCache(t *testing.T) {
	for _, step := range []int{1, len(tangles)} {
		t.Run(fmt.Sprint(step, " to a snapshot"), func(t *testing.T) {
			s := newSite(t)
			inLive := func(script string) { shell(t, `cd "$1"; `+script, s.btrfs.Subvolume) }
			inLive(`for f in a b c d e; do echo $f$f$f$f > $f; done; mkdir -p big top/child; echo linked > link1; ln link1 link2; ln link1 top/link3
				for i in $(seq 50); do echo $i > big/$i; done`)
			s.up()
			for done := 0; ; done += step {
				want, err := history.Walk(s.btrfs.Subvolume)
				require.NoError(t, err)
				if done == len(tangles) {
					inLive(`rm -r top; echo leaked > a`) // after the snapshot, before it is read
				}
				got, err := history.Walk(s.mount("worker-0", "--look-ahead"))
				require.NoError(t, err)
				require.NoError(t, want.Compare(got), "after %q", tangles[:done])
				if done == len(tangles) {
					return
				}
				for _, script := range tangles[done : done+step] {
					inLive(script)
				}
				s.snapshot()
			}
		})
	}
}

func TestADiffPassesAStalledReadOfTheFileThatItChanges(t *testing.T) {
	s := newSite(t)
	old := s.write("f", 1<<20)
	s.up()
	mount, stores := s.mount("worker-0"), []string{"store-0", "store-1", "store-2"}
	for _, store := range stores {
		require.NoError(t, s.Pause(store))
	}
	read := make(chan []byte, 1)
	go func() {
		data, err := os.ReadFile(mount + "/f")
		assert.NoError(t, err)
		read <- data
	}()
	changed := s.write("f", 1<<20)
	for i := range 20_000 {
		s.write(fmt.Sprint("d/", i), 0)
	}
	// The catalog nodes apply the diff. It becomes the head once the stores know, and the read then waits for the link.
	s.Run("source", "snapshot")
	require.Eventually(t, func() bool {
		output, _ := s.Command("catalog-0", "status").Output() // A problem is also in the exit code.
		return bytes.Contains(output, []byte("too few stores can record changes"))
	}, 3*time.Minute, 100*time.Millisecond)
	s.link(lab.LinkCut)
	require.NoError(t, s.Resume(lab.Destination))
	s.Run("worker-0", "wait", "--snapshot", "2")
	later := s.mount("worker-0")
	require.Empty(t, read, "no store can have answered")
	s.link(lab.LinkHeal)
	require.True(t, string(old) == string(<-read))
	s.requireFile(later+"/f", changed)
}

func TestAWorkerThatCanReachOnlyALaggingNodeWaits(t *testing.T) {
	s := newSite(t)
	s.write("f", 100)
	s.up()
	require.NoError(t, s.Pause("catalog-2"))
	newer := s.write("f", 100)
	s.snapshot()
	require.NoError(t, errors.Join(s.Pause("catalog-0"), s.Pause("catalog-1"), s.Resume("catalog-2")))
	var got bytes.Buffer
	at := labtest.Dir(t)
	job := s.Command("worker-1", "run", "--at", at, "cat", at+"/f")
	job.Stdout = &got
	require.NoError(t, job.Start())
	time.Sleep(10 * time.Second) // It has tried each node by then.
	require.NoError(t, s.Resume(lab.Destination))
	require.NoError(t, job.Wait())
	assert.Equal(t, newer, got.Bytes())
}

// In a btrfs snapshot they all have inode 2.
func TestNestedSubvolumesAreDistinctDirectoriesThatGiveErrors(t *testing.T) {
	s := newSite(t)
	for _, name := range []string{"one", "two"} {
		s.btrfs.Btrfs("subvolume", "create", s.live(name))
		s.write(name+"/hidden", 1)
	}
	s.up()
	mount := s.mount("worker-0")
	assert.Equal(t, "d .\nd ./one\nd ./two\n", shell(t, `cd "$1"; find . -maxdepth 1 -printf '%y %p\n' | sort`, mount))
	_, err := os.ReadDir(mount + "/one")
	assert.ErrorIs(t, err, syscall.EIO)
	_, err = os.Stat(mount + "/two/hidden")
	assert.ErrorIs(t, err, syscall.EIO)
	assert.Equal(t, "3\n", shell(t, `cd "$1"; stat -c %i . one two | sort -u | wc -l`, mount))
}

var hugeEntries = flag.Int("huge-entries", 200_000, "the size of the huge directory; 10,000,000 take 8 GB of disk and half an hour")

func TestManyLargeFilesAndAHugeDirectoryTakeBoundedMemory(t *testing.T) {
	const files, fileSize, listers, mostBytes = 5000, 1 << 30, 50, 1 << 30
	s, entries := newSite(t), *hugeEntries
	for i := range files {
		name := fmt.Sprint("large/", i)
		s.write(name, 1)
		require.NoError(t, os.Truncate(s.live(name), fileSize))
	}
	shell(t, `mkdir "$1"; cd "$1"; seq "$2" | xargs -P 2 touch`, s.live("huge"), fmt.Sprint(entries))
	source := s.btrfs.Config()
	s.Lab = labtest.Up(t, lab.Options{Btrfs: &source, Workers: 1, AgentCache: 64 << 20}) // The default cache alone is 1 GiB.
	names, _ := s.Names(lab.All)
	// New processes, since the heap that the seed left would hide as much growth.
	require.NoError(t, s.Kill(lab.All))
	require.NoError(t, s.Start(t.Context(), lab.All))
	mount := s.mount("worker-0")
	began := time.Now()
	var clients sync.WaitGroup
	for i := range files {
		clients.Go(func() {
			if f, err := os.Open(fmt.Sprint(mount, "/large/", i)); assert.NoError(t, err) {
				defer f.Close()
				_, err = f.Read(make([]byte, 4096))
				assert.NoError(t, err)
			}
		})
	}
	for range listers {
		clients.Go(func() { assert.Equal(t, entries, s.countEntries("huge")) })
	}
	clients.Wait()
	t.Logf("all clients were done in %v", time.Since(began))
	for _, name := range names {
		peak := s.peakMemory(name)
		t.Logf("%s peaked at %d MB", name, peak/1e6)
		assert.Less(t, peak, int64(mostBytes), name)
	}
}

func (s *site) peakMemory(name string) int64 {
	process, err := procfs.NewProc(s.PID(name))
	require.NoError(s.t, err)
	status, err := process.NewStatus()
	require.NoError(s.t, err)
	return int64(status.VmHWM)
}

// countEntries lists a directory through a library client of its own.
func (s *site) countEntries(dir string) (count int) {
	fsys, err := client.Open(s.t.Context(), s.WorkerConfig(0), client.Options{CacheSize: 4 << 20})
	if !assert.NoError(s.t, err) {
		return 0
	}
	defer fsys.Close()
	f, err := fsys.Open(dir)
	for err == nil {
		var some []fs.DirEntry
		some, err = f.(fs.ReadDirFile).ReadDir(4096)
		count += len(some)
	}
	assert.ErrorIs(s.t, err, io.EOF)
	return count
}

// A paused node stands for a machine that has died without closing its connections.
func TestJobsGoOnWithOneCatalogNodeAndOneStoreDead(t *testing.T) {
	const dirs, files, promisedStall = 12, 6, 5 * time.Second
	for how, stop := range map[string]func(*lab.Cluster, string) error{"killed": (*lab.Cluster).Kill, "silent": (*lab.Cluster).Pause} {
		for node := range 3 {
			t.Run(fmt.Sprint(how, node), func(t *testing.T) {
				s := newSite(t)
				want := map[string][]byte{}
				for i := range dirs * files {
					name := fmt.Sprintf("d%d/f%d", i%dirs, i)
					want[name] = s.write(name, 1000)
				}
				s.up()
				mount := s.mount("worker-0")
				clock := startMachineClock(t)
				var stall time.Duration
				readDirs := func(top string, from, to int) {
					for i := range dirs * files {
						if name := fmt.Sprintf("d%d/f%d", i%dirs, i); i%dirs >= from && i%dirs < to {
							stall = max(stall, clock.time(func() { s.requireFile(filepath.Join(top, name), want[name]) }))
						}
					}
				}
				readDirs(mount, 0, 2)
				require.NoError(t, stop(s.Cluster, fmt.Sprint("catalog-", node)))
				require.NoError(t, stop(s.Cluster, fmt.Sprint("store-", node)))
				readDirs(mount, 2, 8)
				t.Logf("the running job's longest stall was %v", stall)
				assert.Less(t, stall, promisedStall)
				began := time.Now()
				fresh := s.mount("worker-1")
				t.Logf("a new job then started in %v", time.Since(began))
				readDirs(fresh, 0, 2)

				require.NoError(t, stop(s.Cluster, fmt.Sprint("catalog-", (node+1)%3)))
				stall = 0
				readDirs(mount, 8, dirs)
				t.Logf("without a majority, the longest stall was %v", stall)
			})
		}
	}
}

// A timeout that grew with each pause would fail this.
func TestAStoreThatDiesAfterSeveralPausesStallsJobsBriefly(t *testing.T) {
	const pauses, files, promisedStall = 3, 20, 5 * time.Second
	s := newSite(t)
	want := map[string][]byte{}
	for i := range (pauses + 1) * files {
		name := fmt.Sprintf("d%d/f", i)
		want[name] = s.write(name, 1000)
	}
	s.up()
	mount, clock := s.mount("worker-0"), startMachineClock(t)
	for round := range pauses + 1 {
		require.NoError(t, s.Pause("store-0"))
		var stall time.Duration
		for i := range files {
			name := fmt.Sprintf("d%d/f", round*files+i)
			stall = max(stall, clock.time(func() { s.requireFile(filepath.Join(mount, name), want[name]) }))
		}
		t.Logf("after %d pauses, the longest stall was %v", round, stall)
		assert.Less(t, stall, promisedStall)
		require.NoError(t, s.Resume("store-0"))
		time.Sleep(time.Second)
	}
}
