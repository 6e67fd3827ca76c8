package publish

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/dustin/go-humanize/english"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Compare lists a held snapshot in full, and describes how the catalog differs from it, if it does.
// It calls each with every difference, one at a time.
func (p *Publisher) Compare(ctx context.Context, newest tree.Snapshot, progress func(done, total int64), each func(catalog.Mismatch)) (string, error) {
	if auditor, ok := p.driver.(driver.Reholder); ok {
		if difference, err := auditor.Audit(ctx, newest.UUID); err != nil {
			return "", err
		} else if difference != "" {
			return fmt.Sprintf("snapshot %d differs from the file system: %s", newest.Number, difference), nil
		}
	}
	top, err := p.topOf(newest)
	if err != nil {
		return "", err
	}
	var listed atomic.Int64
	scan := func(emit driver.Emit) error {
		return p.driver.Scan(ctx, newest.UUID, func(files []driver.File) error {
			progress(listed.Add(int64(len(files))), newest.Entries)
			return emit(files)
		})
	}
	const examples = 20 // for the log
	var first []tree.Link
	var count int
	err = p.catalog.Compare(ctx, newest, withWays(top.Ways(), nil, scan), func(m catalog.Mismatch) error {
		each(m)
		if count++; count <= examples {
			first = append(first, m.Link)
		}
		return nil
	})
	if err != nil || count == 0 {
		return "", err
	}
	paths := p.catalog.Paths(newest, first)
	slog.Error("the catalog differs from the file system", "snapshot", newest.Number, "names", count, "first", paths)
	return fmt.Sprintf("snapshot %d differs from the file system in %s, such as %q", newest.Number, english.Plural(count, "name", ""), paths[:min(len(paths), 3)]), nil
}
