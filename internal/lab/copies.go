package lab

import (
	"os"
	"path/filepath"
	"time"
)

// FinishCopy renames a directory and renames it back, so that the directory driver takes it for a whole copy.
func FinishCopy(top string) error {
	// A source that isn't running yet goes by times, and those tell a rename from a copy only ticks apart.
	time.Sleep(50 * time.Millisecond)
	hidden := filepath.Join(filepath.Dir(top), "."+filepath.Base(top))
	if err := os.Rename(top, hidden); err != nil {
		return err
	}
	return os.Rename(hidden, top)
}
