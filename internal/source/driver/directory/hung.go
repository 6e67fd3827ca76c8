package directory

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"farsnap/internal/base/stuck"
	"farsnap/internal/model/block"
	"farsnap/internal/source/driver"
)

// walkCalls are those that walks and comparisons make. Each reads a few blocks or names.
var walkCalls = stuck.New("it", time.Minute, 1024)

// calls counts those that were made through one top, and have yet to return.
type calls struct{ running atomic.Int64 }

// do doesn't end with its caller's context, so that only a call which hangs is left behind.
func (c *calls) do(call func() error) error {
	return walkCalls.Do(context.Background(), func() error {
		c.running.Add(1)
		defer c.running.Add(-1)
		return call()
	})
}

// get is do for a call with a result. One that comes too late is left to the garbage collector.
func get[T any](c *calls, call func() (T, error)) (none T, _ error) {
	var result T
	if err := c.do(func() (err error) { result, err = call(); return err }); err != nil {
		return none, err
	}
	return result, nil
}

// blockReader reads a file for a walk or a comparison.
type blockReader struct {
	calls  *calls
	file   driver.Reader
	buffer *[block.Size]byte // nil once a read that hangs has it
	long   []byte            // takes its place for reads of several blocks
}

func (c *calls) blocksOf(file driver.Reader) *blockReader {
	return &blockReader{calls: c, file: file, buffer: buffers.Get().(*[block.Size]byte)}
}

// read returns bytes that are good until the next call.
func (r *blockReader) read(offset, length int64) ([]byte, error) {
	data := r.buffer[:min(length, block.Size)]
	if length > block.Size {
		r.long = slices.Grow(r.long[:0], int(length))
		data = r.long[:length]
	}
	_, err := get(r.calls, func() (int, error) { return r.file.ReadAt(data, offset) })
	if errors.Is(err, stuck.ErrHung) {
		r.buffer = nil
		return nil, err
	}
	return data, err
}

func (r *blockReader) close() {
	if r.buffer == nil {
		go r.file.Close() // That may wait for the read.
		return
	}
	buffers.Put(r.buffer)
	_ = r.calls.do(r.file.Close) // Nothing was written.
}

// givenUp is an adoption in which a call hung.
type givenUp struct {
	calls *calls
	err   error
}

// adoptUnlessHung tries a match again only once the calls that hung in it have returned.
func (r *round) adoptUnlessHung(ctx context.Context, s *subject) (*hold, error) {
	maps.DeleteFunc(r.hangs, func(_ uint64, h givenUp) bool { return h.calls.running.Load() == 0 })
	if earlier, hangs := r.hangs[s.turn]; hangs {
		return nil, earlier.err
	}
	h, err := r.adopt(ctx, s)
	if errors.Is(err, stuck.ErrHung) {
		r.hangs[s.turn] = givenUp{&s.top.calls, err}
	}
	return h, err
}
