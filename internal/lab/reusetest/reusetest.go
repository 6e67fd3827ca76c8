// Package reusetest holds reused blocks and holes against the source's bytes. It edits a few
// files at random, and meanwhile has a site read, evict, reclaim, evacuate and restart. The truth
// is what the live files held when each snapshot was taken.
package reusetest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/model/block"
	"farsnap/internal/source/driver/history"
)

const (
	files, editsPerRound = 4, 5
	maxPins              = 3
	// Cramped stores are about as large as one snapshot. Roomy ones never evict of their own accord.
	crampedStore, roomyStore = 8 << 20, 1 << 30
	timeout                  = 2 * time.Minute
)

// Subject is a source's file system.
type Subject struct {
	// Lab has the driver's section, and may have the program.
	Lab lab.Options
	// Live is the empty directory that the source's snapshots show.
	Live string
	// Publish, unless nil, makes a snapshot of Live for the driver to adopt.
	Publish func()
	// Squeeze is for a driver that can't tell what holds cost. It takes most of the free space until undo.
	Squeeze func() (undo func())
}

// History says what Run does. The seed determines the edits and the steps, but not how those
// interleave with the site's own work.
type History struct {
	Seed    uint64
	Rounds  int // each takes a snapshot; at least one for each step
	Cramped bool
}

// pin is a snapshot that is mounted, and the truth about it.
type pin struct {
	name, mount string
	files       map[string][]byte
}

type run struct {
	*labtest.Lab
	Subject
	t    *testing.T
	rand *rand.Rand
	pins []*pin // oldest first

	holeBytes int64
	counts    map[string]float64 // of the stores' earlier runs
}

// Run fails the test at the first wrong byte, and if the history never met what it is meant to test.
func Run(t *testing.T, subject Subject, h History) {
	testenv.NeedFUSE(t)
	r := &run{Subject: subject, t: t, rand: rand.New(rand.NewPCG(h.Seed, 1)), counts: map[string]float64{}}
	editor, err := history.NewEditor(r.Live, h.Seed, files)
	require.NoError(t, err)
	r.publish()
	o := subject.Lab
	o.Catalogs, o.Stores, o.Workers, o.Copies = 1, 2, 1, 1+r.rand.IntN(2)
	o.Interval, o.ReclaimInterval, o.StoreCapacity = config.Duration(time.Hour), config.Duration(100*time.Millisecond), roomyStore
	if r.Squeeze == nil {
		o.HoldBudget = 4 << 10
	}
	steps, wanted := []func(){r.readSome, r.evictSome, r.restartAlone, r.evacuate}, []string{"reused", "reclaimed"}
	if h.Cramped {
		o.StoreCapacity, steps, wanted = crampedStore, steps[:2], []string{"evicted"}
	}
	r.Lab = labtest.Up(t, o)
	r.readAll(r.pinHead(1))

	for round := range h.Rounds {
		done, err := editor.Mutate(editsPerRound)
		require.NoError(t, err)
		t.Logf("seed %d, snapshot %d: %q", h.Seed, round+2, done)
		r.publish()
		r.Run(lab.Source, "snapshot", "--wait")
		r.pinHead(round + 2)
		if len(r.pins) > maxPins {
			r.unpin(r.pins[r.rand.IntN(maxPins)])
		}
		if round%len(steps) == 0 {
			r.rand.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
		}
		steps[round%len(steps)]()
	}
	if h.Cramped {
		r.overflow(h.Rounds + 2)
	}
	for _, p := range r.pins {
		r.readAll(p)
	}
	r.Run("catalog-0", "verify", "--contents")
	r.unpinOld()
	for _, what := range wanted {
		require.Eventually(t, func() bool { return r.bytes(what) > 0 }, timeout, 50*time.Millisecond, "nothing was %s", what)
	}
	require.Equal(t, o.Directory == nil, r.holeBytes > 0, "only the directory driver lists no holes")
	t.Logf("bytes: %.0f reused, %.0f reclaimed, %.0f evicted, %d in holes", r.bytes("reused"), r.bytes("reclaimed"), r.bytes("evicted"), r.holeBytes)
}

func (r *run) publish() {
	if r.Publish != nil {
		r.Publish()
	}
}

func (r *run) pinHead(number int) *pin {
	p := &pin{name: fmt.Sprint("snapshot-", number), mount: labtest.Dir(r.t), files: map[string][]byte{}}
	entries, err := os.ReadDir(r.Live)
	require.NoError(r.t, err)
	for _, e := range entries {
		p.files[e.Name()], err = os.ReadFile(filepath.Join(r.Live, e.Name()))
		require.NoError(r.t, err)
	}
	r.Run("worker-0", "mount", p.mount, "--pin", p.name)
	r.t.Cleanup(func() { _ = r.Command("worker-0", "unmount", p.mount).Run() }) // unpin may have done so.
	r.pins = append(r.pins, p)
	r.checkHoles(p)
	return p
}

func (r *run) unpin(p *pin) {
	r.Run("worker-0", "unmount", p.mount)
	r.Run("worker-0", "unpin", p.name)
	r.pins = slices.DeleteFunc(r.pins, func(other *pin) bool { return other == p })
}

func (r *run) unpinOld() {
	for len(r.pins) > 1 {
		r.unpin(r.pins[0])
	}
}

// checkHoles requires zeros wherever the mount's lseek finds a hole.
func (r *run) checkHoles(p *pin) {
	for name, want := range p.files {
		f, err := os.Open(filepath.Join(p.mount, name))
		require.NoError(r.t, err)
		for from := int64(0); from < int64(len(want)); {
			start, err := f.Seek(from, unix.SEEK_HOLE)
			require.NoError(r.t, err)
			if from, err = f.Seek(start, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
				from, err = int64(len(want)), nil
			}
			require.NoError(r.t, err)
			require.True(r.t, bytes.Equal(want[start:from], make([]byte, from-start)), "%s: %q has data in its hole from %d to %d", p.name, name, start, from)
			r.holeBytes += from - start
		}
		require.NoError(r.t, f.Close())
	}
}

// read checks a range of each file through a new client, whose cache is empty.
func (r *run) read(p *pin, choose func(size int) (start, end int)) {
	fsys, err := client.Open(r.t.Context(), r.WorkerConfig(0), client.Options{Pin: p.name, ReadTimeout: timeout})
	require.NoError(r.t, err)
	defer fsys.Close()
	for _, name := range slices.Sorted(maps.Keys(p.files)) {
		want := p.files[name]
		f, err := fsys.Open(name)
		require.NoError(r.t, err)
		info, err := f.Stat()
		require.NoError(r.t, err)
		require.EqualValues(r.t, len(want), info.Size(), "%s: %q", p.name, name)
		start, end := choose(len(want))
		got := bytes.Repeat([]byte{1}, end-start)
		_, err = io.ReadFull(io.NewSectionReader(f.(io.ReaderAt), int64(start), int64(len(got))), got)
		require.NoError(r.t, err, "%s: %q", p.name, name)
		require.True(r.t, bytes.Equal(want[start:end], got), "%s: %q has wrong bytes between %d and %d", p.name, name, start, end)
	}
}

func (r *run) readAll(p *pin) { r.read(p, func(size int) (int, int) { return 0, size }) }

// readSome leaves the stores with parts of several versions, older ones last too.
func (r *run) readSome() {
	for _, i := range r.rand.Perm(len(r.pins)) {
		r.read(r.pins[i], func(size int) (start, end int) {
			start = r.rand.IntN(size + 1)
			return start, min(start+r.rand.IntN(6*block.Size), size)
		})
	}
}

func (r *run) evictSome() {
	r.readSome()
	p := r.pins[r.rand.IntN(len(r.pins))]
	r.Run("worker-0", "evict", "--pin", p.name, slices.Sorted(maps.Keys(p.files))[r.rand.IntN(files)])
	r.readAll(r.pins[r.rand.IntN(len(r.pins))])
}

// overflow reads more than the stores hold, since a history's files may compress and fit.
func (r *run) overflow(snapshot int) {
	noise := make([]byte, len(stores)*crampedStore+1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	require.NoError(r.t, os.WriteFile(filepath.Join(r.Live, "noise"), noise, 0o644))
	r.publish()
	r.Run(lab.Source, "snapshot", "--wait")
	r.readAll(r.pinHead(snapshot))
}

// restartAlone requires that the newest version, once read, needs neither the source nor the
// versions whose blocks it reused.
func (r *run) restartAlone() {
	newest := r.pins[len(r.pins)-1]
	r.readAll(r.pins[0])
	r.readAll(newest)
	r.unpinOld()
	for _, what := range []string{"reused", "reclaimed", "evicted"} {
		r.counts[what] = r.bytes(what)
	}
	r.link(lab.LinkCut)
	for _, store := range stores {
		require.NoError(r.t, errors.Join(r.Kill(store), r.Start(r.t.Context(), store)))
	}
	r.readAll(newest)
	r.link(lab.LinkHeal)
}

// evacuate requires that the old pins have all their bytes when the source has only the head, and
// the stores only what they may not drop.
func (r *run) evacuate() {
	if r.Squeeze != nil {
		defer r.Squeeze()()
	}
	require.Eventually(r.t, func() bool {
		var holds []struct{}
		return r.Program().Run(r.t.Context(), r.SourceConfig(), &holds, "holds") == nil && len(holds) == 1
	}, timeout, 100*time.Millisecond, "the old holds stay")
	for _, p := range r.pins {
		r.Run("worker-0", "evict", "--pin", p.name, "/")
	}
	for _, p := range r.pins {
		r.readAll(p)
	}
}

var stores = []string{"store-0", "store-1"}

// bytes returns a count of the stores'.
func (r *run) bytes(what string) float64 {
	sum := r.counts[what]
	for _, store := range stores {
		metrics, _ := r.Metrics(r.t.Context(), store) // A store that is too busy to answer counts for nothing.
		sum += metrics["farsnap_store_"+what+"_bytes_total"]
	}
	return sum
}

func (r *run) link(action lab.LinkAction) {
	_, err := r.Link(r.t.Context(), action)
	require.NoError(r.t, err)
}
