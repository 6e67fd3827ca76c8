package lease

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"farsnap/internal/base/durable"
)

// highWater is the newest snapshot that this worker has shown.
type highWater struct {
	path string // empty if it isn't kept on disk

	mu     sync.Mutex
	number uint64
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
	h.number = file.Snapshot
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return h, durable.SyncDir(filepath.Dir(dir))
}

func (h *highWater) get() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.number
}

func (h *highWater) raise(number uint64) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if number <= h.number {
		return nil
	}
	if h.path != "" {
		if err := durable.Save(h.path, highWaterFormat, highWaterFile{Snapshot: number}); err != nil {
			return fmt.Errorf("record the newest snapshot shown: %w", err)
		}
	}
	h.number = number
	return nil
}
