package catalog

import (
	"bytes"
	"slices"
	"sync"

	"farsnap/internal/model/tree"
)

const (
	// inheritBytes is about how much of a diff's names is looked up at a time.
	inheritBytes = 512 << 10
	// maxHeirBytes ends that pass early, since what it finds may be far longer than
	// the names. The rest are then looked up one by one.
	maxHeirBytes = 4 * inheritBytes
)

// heir gives each file with unchanged contents the version under its former name.
//
// That name is most often the same, or in the same directory. A seek there and back
// would load two blocks from every level, so the heir gathers some names, and reads
// them and their former names in one rising pass.
type heir struct {
	writer  *writer
	names   []changedName
	renamed []int  // the names whose former name is another
	data    []byte // what the names point into
	encoded []byte
}

type changedName struct {
	key, value, formerly []byte
	old, former          []byte // the base's values under key and formerly; nil if not looked up
}

var spareHeirs = sync.Pool{New: func() any { return &heir{data: make([]byte, 0, 2*inheritBytes)} }}

// inherit writes the records that fill puts, as a recorder made them.
func inherit(w *writer, fill func(put func(key, value []byte) error) error) error {
	h := spareHeirs.Get().(*heir)
	h.writer = w
	if err := fill(h.put); err != nil {
		return err
	}
	if err := h.flush(); err != nil {
		return err
	}
	h.writer = nil
	spareHeirs.Put(h)
	return nil
}

func (h *heir) put(key, value []byte) error {
	if key[0] != NamesSpace { // These all come before the first name.
		return h.writer.put(key, value)
	}
	n := changedName{key: h.keep(key), value: h.keep(value)}
	if len(value) > 0 {
		var a tree.Attr
		formerly, err := tree.DecodeAttr(n.value, &a, &tree.Usual)
		if err != nil {
			return err
		}
		if n.formerly = formerly; len(formerly) > 0 && !bytes.Equal(formerly, key) {
			h.renamed = append(h.renamed, len(h.names))
		}
	}
	h.names = append(h.names, n)
	if len(h.data) < inheritBytes {
		return nil
	}
	return h.flush()
}

// keep returns a copy of b, which is never nil.
func (h *heir) keep(b []byte) []byte {
	h.data = append(h.data, b...)
	return h.data[len(h.data)-len(b):]
}

func (h *heir) flush() error {
	if err := h.lookUp(); err != nil {
		return err
	}
	for i := range h.names {
		n := &h.names[i]
		value, err := h.inherited(n)
		if err == nil {
			err = h.writer.putOver(n.key, value, func([]byte) ([]byte, error) { return h.stored(n.key, n.old) })
		}
		if err != nil {
			return err
		}
	}
	h.names, h.renamed, h.data = h.names[:0], h.renamed[:0], h.data[:0]
	return nil
}

func (h *heir) lookUp() (err error) {
	var lastKey, lastValue []byte // A former name is usually a changed one too.
	get := func(key []byte) []byte {
		if !bytes.Equal(key, lastKey) {
			if err != nil || len(h.data) >= maxHeirBytes {
				return nil
			}
			lastValue, err = h.writer.stored(key)
			lastKey, lastValue = key, h.keep(lastValue)
		}
		return lastValue
	}
	slices.SortFunc(h.renamed, func(a, b int) int { return bytes.Compare(h.names[a].formerly, h.names[b].formerly) })
	renamed := h.renamed
	getFormer := func(upTo []byte) {
		for ; len(renamed) > 0 && (Range{Hi: upTo}).Contains(h.names[renamed[0]].formerly); renamed = renamed[1:] {
			n := &h.names[renamed[0]]
			n.former = get(n.formerly)
		}
	}
	for i := range h.names {
		n := &h.names[i]
		getFormer(n.key)
		n.old = get(n.key)
		if bytes.Equal(n.formerly, n.key) {
			n.former = n.old
		}
	}
	getFormer(nil)
	return err
}

// stored returns the base's value under key, given what lookUp found.
func (h *heir) stored(key, found []byte) ([]byte, error) {
	if found != nil || len(key) == 0 {
		return found, nil
	}
	return h.writer.stored(key)
}

// inherited returns the value to store for n.
func (h *heir) inherited(n *changedName) ([]byte, error) {
	value := n.value[:len(n.value)-len(n.formerly)]
	former, err := h.stored(n.formerly, n.former)
	if len(former) == 0 || err != nil {
		return value, err
	}
	var is, was tree.Attr
	if _, err := tree.DecodeAttr(value, &is, &tree.Usual); err != nil {
		return nil, err
	}
	if err := decodeAttr(former, &was); err != nil {
		return nil, h.writer.batch.catalog.check(err)
	}
	if was.IsRegular() && was.FileID == is.FileID && was.Size == is.Size {
		is.Version, is.Holes = was.Version, was.Holes
	}
	h.encoded = tree.AppendAttr(h.encoded[:0], &is, &tree.Usual)
	return h.encoded, nil
}
