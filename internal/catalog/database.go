package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/durable"
)

const (
	// formatDir holds the database. Its name is the version of the format.
	formatDir = "v2"
	// olderFormatDir differs only in having no holes and no omitted xattrs, which its
	// release would misread.
	olderFormatDir = "v1"
	// scratchDir holds sort spills and tables not yet ingested. Open empties it.
	scratchDir = "scratch"
)

var anyFormatDir = regexp.MustCompile(`^v[0-9]+$`)

// database is an open Pebble, with the options of the tables that it ingests.
type database struct {
	*pebble.DB
	options      *pebble.Options
	tableOptions sstable.WriterOptions
}

// CheckFormat refuses a catalog that another release wrote, as Open does, and changes nothing.
func CheckFormat(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if anyFormatDir.MatchString(name) && name != formatDir && name != olderFormatDir {
			return fmt.Errorf("%s has format %s, and this release reads only up to %s; run the release that wrote it", dir, name, formatDir)
		}
	}
	return nil
}

// upgrade gives a database of the older format the current name.
func (c *Catalog) upgrade() error {
	err := c.fs.Rename(c.fs.PathJoin(c.dir, olderFormatDir), c.fs.PathJoin(c.dir, formatDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirWith(c.fs.OpenDir, c.dir)
}

func (c *Catalog) openDatabase() (*database, error) {
	if err := c.upgrade(); err != nil {
		return nil, err
	}
	options := c.pebbleOptions()
	options.Cache = newBlockCache(c.options.CacheSize)
	defer options.Cache.Unref()
	db, err := pebble.Open(c.fs.PathJoin(c.dir, formatDir), options)
	if err != nil {
		// Pebble doesn't class a lost marker, or a table of the wrong length, as corruption.
		if errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, c.check(err)
	}
	// Pebble's lock is held by now, so no other process is using the scratch files.
	scratch := c.fs.PathJoin(c.dir, scratchDir)
	if err := errors.Join(c.fs.RemoveAll(scratch), c.fs.MkdirAll(scratch, 0o700)); err != nil {
		_ = db.Close()
		return nil, err
	}
	return &database{db, c.pebbleOptions(), options.MakeWriterOptions(0, db.TableFormat())}, nil
}

// removeDatabase makes the database the scratch directory, which the next opening
// empties. So a crash leaves all of it or none.
func (c *Catalog) removeDatabase() error {
	scratch := c.fs.PathJoin(c.dir, scratchDir)
	if err := c.fs.RemoveAll(scratch); err != nil {
		return err
	}
	if err := c.fs.Rename(c.fs.PathJoin(c.dir, formatDir), scratch); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirWith(c.fs.OpenDir, c.dir)
}

// pebbleFS makes up for what Pebble leaves out.
type pebbleFS struct {
	vfs.FS
	failed atomic.Bool // a flush or a compaction has, since a table was last begun
}

func (o *pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble tries again at once, thousands of times a second on a full disk.
	if strings.HasSuffix(name, ".sst") && o.failed.Swap(false) {
		time.Sleep(time.Second)
	}
	// Pebble creates a manifest and the marker that names it with no directory sync
	// in between, so a power loss could keep the marker alone.
	if strings.HasPrefix(o.PathBase(name), "marker.") {
		if err := durable.SyncDirWith(o.OpenDir, o.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return o.FS.Create(name, category)
}

// Open shows Pebble its record of the last options as empty. That file has no
// checksum, so damage to it would pass for a mistake in ours.
func (o *pebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(o.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	return o.FS.Open(name, options...)
}

func (c *Catalog) scratchPath() string {
	return c.fs.PathJoin(c.dir, scratchDir, strconv.FormatInt(c.scratches.Add(1), 10))
}

// newBlockCache returns a cache of that size with four shards for each core.
// Pebble makes only four in all unless each would get 4 MiB, and under a scan
// every eviction then walks much of a large shard while holding its lock.
func newBlockCache(size int64) *pebble.Cache {
	sharded := max(size, int64(runtime.GOMAXPROCS(0))*16<<20)
	cache := pebble.NewCache(sharded)
	cache.Reserve(int(sharded - size))
	return cache
}

func (c *Catalog) pebbleOptions() *pebble.Options {
	disk := &pebbleFS{FS: c.fs}
	options := &pebble.Options{
		FS:                         disk,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		Logger:                     logger{},
		MaxManifestFileSize:        cmp.Or(c.options.manifestBytes, manifestBytes),
		MaxOpenFiles:               8192,
		MemTableSize:               16 << 20,
		L0StopWritesThreshold:      64,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(Workers()/4, 1) },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				disk.failed.Store(true)
				slog.Error("the catalog can't tidy its files, and keeps trying; check its disk for space and errors", "error", err.Error())
			},
			// Pebble's default ends the process.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if c.Damage() == nil {
					slog.Error("the catalog is damaged", "file", info.Path, "error", info.Details.Error())
				}
				_ = c.check(info.Details)
			},
		},
	}
	// Pebble takes a damaged record of its manifest for the end, and would replay its
	// newest log over those older tables: deletions without the unlisting that allowed
	// them. With no log, every beginning of the manifest is a catalog that once was.
	// A batch is durable after the next Flush.
	options.DisableWAL = true
	// An ingest then always goes straight into the manifest.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A diff seeks all over the tree, which Pebble would answer by rewriting it.
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.Levels[level].BlockSize = 16 << 10
		options.Levels[level].IndexBlockSize = 256 << 10 // One block indexes a whole table.
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
		// Transfers are divided where tables begin, so tables stay small.
		options.TargetFileSizes[level] = 3 << 20
	}
	options.EnsureDefaults()
	return options
}

type logger struct{}

func (logger) Infof(format string, args ...any) {
	slog.Debug("catalog storage", "detail", fmt.Sprintf(format, args...))
}

func (logger) Errorf(format string, args ...any) {
	slog.Error("catalog storage", "error", fmt.Sprintf(format, args...))
}

// Fatalf is called when Pebble can't tell what is on disk, as after a failed
// write to its manifest. Only a restart finds out.
func (logger) Fatalf(format string, args ...any) {
	slog.Error("the catalog can't be written; check its disk for space and errors, then start again", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}
