package lease

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// highWater is the newest snapshot that this worker has shown, its last named pins, and the site's last move.
type highWater struct {
	path string // empty if it isn't kept on disk

	saving sync.Mutex // Renewals read the rest without it, so that a stalled disk stops none.
	number atomic.Uint64
	pins   atomic.Pointer[shownPins]
	move   atomic.Pointer[pb.Move]
}

type highWaterFile struct {
	Snapshot uint64    `json:"snapshot"`
	Pins     shownPins `json:"pins,omitempty"`
	Move     *pb.Move  `json:"move,omitempty"`
}

const highWaterFormat = 1

func openHighWater(dir string) (*highWater, error) {
	if dir == "" {
		return &highWater{}, nil
	}
	h := &highWater{path: filepath.Join(dir, "high-water.json")}
	var file highWaterFile
	if err := durable.Load(h.path, highWaterFormat, &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	h.number.Store(file.Snapshot)
	h.pins.Store(&file.Pins)
	h.move.Store(file.Move)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return h, durable.SyncDir(filepath.Dir(dir))
}

func (h *highWater) get() uint64 { return h.number.Load() }

func (h *highWater) raise(number uint64) error {
	if number <= h.get() {
		return nil
	}
	h.saving.Lock()
	defer h.saving.Unlock()
	if number <= h.get() {
		return nil
	}
	if err := h.save(number, h.shown()); err != nil {
		return fmt.Errorf("record the newest snapshot shown: %w", err)
	}
	h.number.Store(number)
	return nil
}

func (h *highWater) shown() shownPins {
	if pins := h.pins.Load(); pins != nil {
		return *pins
	}
	return nil
}

func (h *highWater) remember(pin *pb.Pin) {
	if !h.shown().lacks(pin) {
		return
	}
	h.saving.Lock()
	defer h.saving.Unlock()
	if pins := h.shown(); pins.lacks(pin) {
		h.setShown(pins.with(pin))
	}
}

func (h *highWater) forget(pin *pb.Pin) {
	h.saving.Lock()
	defer h.saving.Unlock()
	h.setShown(h.shown().without(pin))
}

// setShown needs h.saving. A full disk stops no job, since the stores and the source know the names too.
func (h *highWater) setShown(pins shownPins) {
	if err := h.save(h.get(), pins); err != nil {
		slog.Warn("can't record the names of this worker's pins; check agent.dir", "error", err)
	}
	h.pins.Store(&pins)
}

// hearMove takes the site's move, if it has one, and returns the last that was heard. It doesn't wait for the disk.
func (h *highWater) hearMove(move *pb.Move) *pb.Move {
	if move != nil && !proto.Equal(move, h.move.Swap(move)) {
		go func() {
			h.saving.Lock()
			defer h.saving.Unlock()
			if err := h.save(h.get(), h.shown()); err != nil {
				slog.Warn("can't record that the catalog nodes have moved; check agent.dir", "error", err)
			}
		}()
	}
	return h.move.Load()
}

func (h *highWater) save(number uint64, pins shownPins) error {
	if h.path == "" {
		return nil
	}
	return durable.Save(h.path, highWaterFormat, highWaterFile{number, pins, h.move.Load()})
}
