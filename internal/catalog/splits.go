package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/tree"
)

// maxSplits and leastSplitBytes bound how finely Splits divides a range.
const (
	maxSplits       = 128
	leastSplitBytes = 512 << 10
)

// Splits returns rising keys inside r that divide a Diff into parts of about
// equal work. It reads no records: it goes by where tables begin.
func (c *Catalog) Splits(from, to tree.Snapshot, r Range) ([][]byte, error) {
	db, err := c.acquire()
	if err != nil {
		return nil, err
	}
	defer c.release()
	if from.Number == 0 {
		samples, err := db.samples(Range{r.within(FilesSpace).Lo, r.within(NamesSpace).Hi})
		return splitBy(samples, r), err
	}
	return db.changeSplits(span{from.Number + 1, to.Number}, r)
}

// changeSplits goes by the tree's tables as much as by those of the changes. Many
// small snapshots have too few of their own, and looking up scattered changes is
// work that lies all over the tree.
func (db *database) changeSplits(snapshots span, r Range) ([][]byte, error) {
	keys := snapshots.changes()
	size, sizeErr := db.EstimateDiskUsage(keys.Lo, keys.Hi)
	if size < leastSplitBytes {
		return nil, sizeErr
	}
	changes, changesErr := db.samples(keys)
	whole, wholeErr := db.samples(Range{[]byte{FilesSpace}, []byte{NamesSpace + 1}})
	for i := range whole {
		whole[i].size = size / uint64(len(whole))
	}
	return splitBy(append(changes, whole...), r), cmp.Or(changesErr, wholeErr)
}

// sample is the record key at which so many bytes begin.
type sample struct {
	key  []byte
	size uint64
}

// samples describes the tables that begin within a range of stored keys.
func (db *database) samples(tables Range) (samples []sample, err error) {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(tables.Lo, tables.Hi))
	for _, table := range slices.Concat(levels...) {
		key := table.Smallest.UserKey
		if len(key) <= suffixLen || !tables.Contains(key) {
			continue
		}
		if key[0] == changesSpace {
			key = key[9:]
		} else {
			key, _ = splitVersion(key)
		}
		if _, ok := ParseKey(key); ok {
			samples = append(samples, sample{key, table.Size})
		}
	}
	return samples, err
}

func splitBy(samples []sample, r Range) (splits [][]byte) {
	samples = slices.DeleteFunc(samples, func(s sample) bool { return !r.Contains(s.key) })
	slices.SortFunc(samples, func(a, b sample) int { return bytes.Compare(a.key, b.key) })
	var total, size uint64
	for _, s := range samples {
		total += s.size
	}
	for _, s := range samples {
		if size >= max(total/maxSplits, leastSplitBytes) && bytes.Compare(s.key, r.Lo) > 0 {
			splits, size, r.Lo = append(splits, bytes.Clone(s.key)), 0, s.key
		}
		size += s.size
	}
	return splits
}
