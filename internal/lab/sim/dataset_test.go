package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

// sample is so long that a few thousand are beyond a region.
const sample = 1 << 20

func shuffled(files []*tree.Entry) []*tree.Entry {
	files = slices.Clone(files)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	return files
}

// train has eight readers take the files in turn, and read the start of each.
func (r rig) train(files []*tree.Entry) {
	var readers sync.WaitGroup
	for first := range 8 {
		readers.Go(func() {
			for i := first; i < len(files); i += 8 {
				r.read(0, files[i], 0, 1<<10)
			}
		})
	}
	readers.Wait()
}

func TestALoaderGetsItsDataSetThoughANodeDies(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5, LinkMBps: 1000}, func(r rig) {
		var train, test []*tree.Entry
		r.layOut(func(t madeTree) {
			train, test = t.files("train-%04d.jpg", 4000, sample), t.files("test-%04d.jpg", 1000, sample)
		})
		files := shuffled(train)
		r.train(files[:440])
		time.Sleep(time.Second)
		require.NotNil(t, r.home())
		r.home().strike(dead)
		assert.Less(t, r.coldWaits(func() { r.train(files[440:]) }), 400)
		assert.EqualValues(t, len(train)*sample, r.crossed(train))
		assert.Less(t, r.crossed(test), int64(100*sample))
		assert.Nil(t, r.home())
	})
}

func TestAShortJobSetsOffNoDataSet(t *testing.T) {
	for _, classes := range []int{1, 200} {
		withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
			var files []*tree.Entry
			r.layOut(func(t madeTree) {
				for class := range classes {
					files = append(files, t.files(fmt.Sprint("train/", class, "/%d"), 6000/classes, sample)...)
				}
			})
			r.train(shuffled(files)[:300])
			assert.Less(t, r.crossed(files), int64(500*sample), "%d classes", classes)
		})
	}
}

func TestAPlanStaysJustAheadOfALoaderThatGoesByName(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5, LinkMBps: 1000}, func(r rig) {
		var files []*tree.Entry
		r.layOut(func(t madeTree) { files = t.files("%05d.jpg", 20_000, 250<<10) })
		waits := r.coldWaits(func() {
			for _, file := range files[:6000] {
				r.read(0, file, 0, 1<<10)
				time.Sleep(time.Millisecond)
			}
		})
		assert.Less(t, waits, 450)
		assert.Zero(t, r.crossed(files[15_000:]))
		time.Sleep(time.Minute)
		assert.Nil(t, r.home(), "its bytes go unread")
	})
}

func TestWithoutLookAheadADataSetIsCountedForAdvice(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5, NoLookAhead: true}, func(r rig) {
		var files []*tree.Entry
		r.layOut(func(t madeTree) {
			for class := range 20 {
				files = append(files, t.files(fmt.Sprint("train/", class, "/%d.jpg"), 100, 10<<10)...)
			}
		})
		r.train(shuffled(files)[:500])
		assert.EqualValues(t, 500*10<<10, r.crossed(files))
		set := r.workers[0].view.Stats().DataSet
		require.NotNil(t, set)
		assert.EqualValues(t, len(files), set.Files)
	})
}
