package ledger

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
)

// patience is how long a write is waited for. The daemon answers nobody meanwhile.
const patience = 10 * time.Second

// ErrStalled reports a write that goes on alone, and may still take effect.
var ErrStalled = errors.New("its disk has stalled")

// Writer saves ledgers one at a time, and makes a disk that hangs look like one that fails. Calls mustn't overlap.
type Writer struct {
	// Saved is the ledger as it is on disk, or nil if that isn't known.
	Saved *pb.SourceLedger

	writing *pb.SourceLedger
	done    chan error // nil unless a write is under way
}

// Save does nothing if dir has that ledger already.
func (w *Writer) Save(dir string, ledger *pb.SourceLedger) error {
	return w.save(ledger, func() error { return Save(dir, ledger) })
}

func (w *Writer) save(ledger *pb.SourceLedger, write func() error) error {
	if w.Stalled() {
		return ErrStalled
	} else if w.Saved != nil && proto.Equal(ledger, w.Saved) {
		return nil
	}
	done := make(chan error, 1)
	w.writing, w.done = ledger, done
	go func() { done <- write() }()
	select {
	case err := <-done:
		w.end(err)
		return err
	case <-time.After(patience):
		w.Saved = nil
		return ErrStalled
	}
}

// Stalled reports whether a write that was given up is still under way.
func (w *Writer) Stalled() bool {
	select {
	case err := <-w.done:
		w.end(err)
	default:
	}
	return w.done != nil
}

// Wait comes before anything else writes the ledger.
func (w *Writer) Wait() {
	if w.done != nil {
		w.end(<-w.done)
	}
}

func (w *Writer) end(err error) {
	if w.done = nil; err == nil {
		w.Saved = w.writing
	}
}
