package selection

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
)

// censusOf has a job miss 400 of the files that it reads, among 100,000 in a row.
func censusOf(seed uint64, reads func(at int) bool) DataSet {
	const files = 100_000
	var sample []tree.Entry
	for _, at := range rand.New(rand.NewPCG(seed, 0)).Perm(files) {
		if len(sample) < 400 && reads(at) {
			sample = append(sample, tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Ino(at)}, Size: 10}})
		}
	}
	c := NewCensus(sample)
	for at := range tree.Ino(files) {
		c.Add(File{Stub: tree.Stub{Ino: at, Size: 10}})
	}
	return c.DataSet()
}

func TestASampleShowsWhereADataSetLies(t *testing.T) {
	for name, c := range map[string]struct {
		reads func(at int) bool
		files int
	}{
		"everywhere":          {func(int) bool { return true }, 100_000},
		"all but a tenth":     {func(at int) bool { return at/10_000 != 4 }, 90_000},
		"one shard":           {func(at int) bool { return at/1000 == 37 }, 1000},
		"five classes of 100": {func(at int) bool { return at/1000%20 == 19 }, 5000},
	} {
		for seed := range uint64(5) {
			set, covered := censusOf(seed, c.reads), 0
			for at := range 100_000 {
				if c.reads(at) && set.Has(int64(at)) {
					covered++
				}
			}
			assert.False(t, set.InOrder, name)
			assert.Greater(t, covered, c.files*98/100, name)
			assert.Less(t, set.Files, int64(c.files*11/10), name)
			assert.Equal(t, 10*set.Files, set.Bytes, name)
			assert.NotEmpty(t, set.Probes, name)
		}
	}
}
