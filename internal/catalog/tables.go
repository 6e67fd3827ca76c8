package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// CheckTables reads every table from the disk and tests its checksums. It finds
// what Verify can't: damage under a cached block, and in other snapshots' records.
func (c *Catalog) CheckTables(ctx context.Context, progress func(doneBytes, totalBytes int64)) error {
	db, err := c.acquire()
	if err != nil {
		return err
	}
	defer c.release()
	tables, err := db.tables()
	if err != nil {
		return err
	}
	var done, total int64
	for _, table := range tables {
		total += int64(table.Size)
	}
	options := db.options.MakeReaderOptions()
	var mu sync.Mutex
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(Workers())
	for _, table := range tables {
		checks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			path := c.tablePath(table)
			err := c.checkTable(ctx, path, options)
			if errors.Is(err, fs.ErrNotExist) && !db.uses(table) {
				err = nil // compacted meanwhile
			} else if errors.Is(err, syscall.EIO) { // a bad sector, or the file system's own checksum
				err = fmt.Errorf("%w: %w", ErrCorrupt, err)
			}
			if err != nil {
				return c.check(fmt.Errorf("%s: %w", path, err))
			}
			mu.Lock()
			defer mu.Unlock()
			done += int64(table.Size)
			progress(done, total)
			return nil
		})
	}
	return checks.Wait()
}

func (c *Catalog) tablePath(table pebble.SSTableInfo) string {
	return c.fs.PathJoin(c.dir, formatDir, table.BackingSSTNum.String()+".sst")
}

func (db *database) tables() ([]pebble.SSTableInfo, error) {
	levels, err := db.SSTables()
	return slices.Concat(levels...), err
}

func (db *database) uses(table pebble.SSTableInfo) bool {
	tables, _ := db.tables()
	return slices.ContainsFunc(tables, func(t pebble.SSTableInfo) bool { return sameTable(t, table) })
}

func (c *Catalog) checkTable(ctx context.Context, path string, options sstable.ReaderOptions) error {
	file, err := c.fs.Open(path)
	if err != nil {
		return err
	}
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // Memory may have a sound copy of what is damaged.
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums()
}
