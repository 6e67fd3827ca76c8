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

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/pebbledb"
	"farsnap/internal/catalog/extsort"
)

const (
	// formatDir holds the database. Its name is the version of the format.
	formatDir = "v2"
	// olderFormatDir differs only in having no holes and no omitted xattrs, which its
	// release would misread.
	olderFormatDir = "v1"
	// scratchDir holds sort spills and tables not yet ingested. Open empties it.
	scratchDir = "scratch"
	// manifestBytes is the size from which Pebble replaces its manifest, once most of
	// that is history. Every snapshot adds to it, and Pebble's own limit is 128 MiB.
	manifestBytes = 64 << 10
)

var anyFormatDir = regexp.MustCompile(`^v[0-9]+$`)

// database is an open Pebble, with the options of the tables that it ingests.
type database struct {
	*pebbledb.DB
	options      *pebble.Options
	tableOptions sstable.WriterOptions
	roomy        span // where makeRoom has nothing left to do; under the sweeping token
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

// closeToOthers hides the tree from the machine's users, since Pebble leaves its files' modes to the umask.
func (c *Catalog) closeToOthers() {
	if info, err := os.Stat(c.dir); vfs.Root(c.fs) != vfs.Default || err == nil && info.Mode()&0o077 == 0 {
		return
	}
	if err := os.Chmod(c.dir, 0o700); err != nil { // A full or read-only disk must still serve.
		slog.Warn("other users of this machine may be able to read the catalog", "error", err)
	}
}

func (c *Catalog) openDatabase() (*database, error) {
	if err := c.upgrade(); err != nil {
		return nil, err
	}
	if err := c.emptyScratch(); err != nil {
		return nil, err
	}
	options := c.pebbleOptions()
	options.Cache = newBlockCache(c.options.CacheSize)
	defer options.Cache.Unref()
	open := pebbledb.Open
	if c.options.ReadIfFull {
		open = pebbledb.OpenOrRead
	}
	db, err := open("the catalog", c.fs.PathJoin(c.dir, formatDir), options, c.noteTrouble)
	if err != nil {
		return nil, c.check(err)
	}
	c.closeToOthers() // Only if Pebble makes the directory does it sync those above.
	if err := c.fs.MkdirAll(c.fs.PathJoin(c.dir, scratchDir), 0o700); err != nil && db.Halted() == nil {
		_ = db.Close()
		return nil, err
	}
	return &database{DB: db, options: c.pebbleOptions(), tableOptions: options.MakeWriterOptions(0, db.TableFormat())}, nil
}

// emptyScratch comes before Pebble opens, which needs the room that a crash may have left
// taken. Pebble's lock shows that no other process is using the files.
func (c *Catalog) emptyScratch() error {
	lock, err := c.fs.Lock(c.fs.PathJoin(c.dir, formatDir, "LOCK"))
	if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.fs.RemoveAll(c.fs.PathJoin(c.dir, scratchDir))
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

// noteTrouble hears of what goes wrong in the background.
func (c *Catalog) noteTrouble(err error) {
	// Opening it again may show a snapshot whose commit failed, which the daemons expect only of a restart.
	if errors.Is(err, pebbledb.ErrHalted) {
		slog.Error("stopping, to open the catalog again")
		os.Exit(1)
	} else if errors.Is(err, pebbledb.ErrDamaged) {
		_ = c.check(err)
	}
}

// NewSorter returns one that spills beside the catalog. What a crash leaves of it goes at the next start.
func (c *Catalog) NewSorter(buffers, bufferBytes int) (*extsort.Sorter, error) {
	return extsort.New(c.fs, c.scratchPath(), buffers, bufferBytes)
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
	options := &pebble.Options{
		FS:                         c.fs,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		MaxManifestFileSize:        cmp.Or(c.options.manifestBytes, manifestBytes),
		MaxOpenFiles:               8192,
		MemTableSize:               16 << 20,
		L0StopWritesThreshold:      64,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(Workers()/4, 1) },
	}
	// There is no log, so an ingest must go straight into the manifest.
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
