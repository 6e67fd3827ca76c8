package retain

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
)

// Where the file system doesn't say what holds cost, evacuation goes by how far free space has
// fallen while each was held. A source that forgot that at a restart would evacuate too late.
const (
	freeFile   = "free.json"
	freeFormat = 1
)

// loadMostFree changes nothing. A damaged file counts as absent.
func loadMostFree(dir string) (mostFree map[uuid.UUID]int64, err error) {
	err = durable.Load(filepath.Join(dir, freeFile), freeFormat, &mostFree)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil, nil
	}
	return mostFree, err
}

// SaveMostFree leaves a failure for the next change to try again. Holds must be released on a full disk too.
func SaveMostFree(dir string, mostFree map[uuid.UUID]int64) {
	if err := durable.Save(filepath.Join(dir, freeFile), freeFormat, mostFree); err != nil {
		slog.Warn("can't save the free space that holds began with, so evacuation may start late after a restart; check source.dir", "error", err)
	}
}
