package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

var manySnapshots = flag.Int("snapshots", 2000, "how many BenchmarkManySnapshots takes")

// BenchmarkManySnapshots prints disk use and listing time as snapshots each
// overwrite 1% of the files. A job starts every 20, and five are alive.
func BenchmarkManySnapshots(b *testing.B) {
	const dirs, files, every, alive = 100, 20_000, 20, 5
	btrfs := btrfstest.New(b, 1<<30)
	write := func(file, round int) {
		path := filepath.Join(btrfs.Subvolume, fmt.Sprint(file%dirs), fmt.Sprint(file))
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(b, os.WriteFile(path, fmt.Appendf(nil, "%500d", round), 0o644))
	}
	for file := range files {
		write(file, 0)
	}
	l := labtest.Up(b, lab.Options{Btrfs: new(btrfs.Config()), Catalogs: 1, Stores: 1, Workers: 1, Interval: config.Duration(time.Hour)})
	for round := 1; round <= *manySnapshots; round++ {
		for range files / 100 {
			write(rand.N(files), round)
		}
		l.Run(lab.Source, "snapshot", fmt.Sprint("--wait=", round%10 == 0))
		if round%every == 0 {
			l.Run("worker-0", "warm", "--pin", pinFor(b, l, round), "0")
			if round > alive*every {
				l.Run("worker-0", "unpin", fmt.Sprint("job-", round-alive*every))
			}
		}
		if round%250 == 0 {
			fmt.Printf("%4d snapshots: btrfs %s, source %s, catalog %s, all of its node %s, store %s, listing %s\n", round, config.Size(btrfs.Used()),
				sizeOf(l.Data(lab.Source)), sizeOf(l.Data("catalog-0"), "catalog"), sizeOf(l.Data("catalog-0")), sizeOf(l.Data("store-0")), timeListing(b, l))
		}
	}
}

func pinFor(b *testing.B, l *labtest.Lab, round int) string {
	name := fmt.Sprint("job-", round)
	view, err := client.Open(b.Context(), l.WorkerConfig(0), client.Options{Pin: name})
	require.NoError(b, err)
	require.NoError(b, view.Close())
	return name
}

func timeListing(b *testing.B, l *labtest.Lab) time.Duration {
	view, err := client.Open(b.Context(), l.WorkerConfig(0), client.Options{})
	require.NoError(b, err)
	defer view.Close()
	began := time.Now()
	require.NoError(b, fs.WalkDir(view, ".", func(_ string, _ fs.DirEntry, err error) error { return err }))
	return time.Since(began).Round(time.Millisecond)
}

// sizeOf adds up a directory, in which files may come and go meanwhile.
func sizeOf(path ...string) (size config.Size) {
	_ = filepath.Walk(filepath.Join(path...), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += config.Size(info.Size())
		}
		return nil
	})
	return size
}
