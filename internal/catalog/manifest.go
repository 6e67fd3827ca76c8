package catalog

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// manifestBytes is the size from which Pebble replaces its manifest, once most of
// that is history. Every snapshot adds to it, and Pebble's own limit is 128 MiB.
const manifestBytes = 64 << 10

// checkSequence refuses a database whose tables have keys from its future. A manifest
// that replaces another lists the tables in its first record, and has the sequence
// number only in the second. If that is damaged, Pebble counts from the start again,
// and hides some of the keys.
func (db *database) checkSequence() error {
	now := db.NewSnapshot()
	next := db.Metrics().Snapshots.EarliestSeqNum
	_ = now.Close() // It fails only if it is closed twice.
	tables, err := db.tables()
	if slices.ContainsFunc(tables, func(t pebble.SSTableInfo) bool { return t.LargestSeqNum >= next }) {
		return fmt.Errorf("%w: its manifest has lost the sequence number", ErrCorrupt)
	}
	return err
}
