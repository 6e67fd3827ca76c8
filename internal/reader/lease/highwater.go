package lease

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"farsnap/internal/base/durable"
)

// highWater is the newest snapshot that this worker has shown.
type highWater struct {
	path string // empty if it isn't kept on disk

	saving sync.Mutex // Renewals read the number without it, so that a stalled disk stops none.
	number atomic.Uint64
}

type highWaterFile struct {
	Snapshot uint64 `json:"snapshot"`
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
	if h.path != "" {
		if err := durable.Save(h.path, highWaterFormat, highWaterFile{Snapshot: number}); err != nil {
			return fmt.Errorf("record the newest snapshot shown: %w", err)
		}
	}
	h.number.Store(number)
	return nil
}
