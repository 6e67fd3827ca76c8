package btrfs

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

var benchFiles = flag.Int("files", 300_000, "how many files BenchmarkHistory makes")

// BenchmarkHistory times a scan and diffs along one history, first after a
// remount and then warm. Run it with -benchtime 1x.
func BenchmarkHistory(b *testing.B) {
	const perDirectory = 1000
	files := *benchFiles / perDirectory * perDirectory
	fs := btrfstest.New(b, 4<<30+int64(files)*2000)
	dir := func(i int) string { return fmt.Sprintf("%s/all/%d", fs.Subvolume, i) }
	name := func(i int) string { return fmt.Sprintf("%s/sample-%09d.dat", dir(i/perDirectory), i) }
	repeat := func(n int, do func(int) error) {
		var group errgroup.Group
		for _, half := range [][2]int{{0, n / 2}, {n / 2, n}} {
			group.Go(func() (err error) {
				for i := half[0]; i < half[1] && err == nil; i++ {
					err = do(i)
				}
				return err
			})
		}
		require.NoError(b, group.Wait())
	}
	d, err := Open(fs.Config())
	require.NoError(b, err)
	defer func() { d.Close() }()
	measure := func(title string, call func(driver.Emit) error) {
		require.NoError(b, d.Close())
		fs.Remount()
		d, err = Open(fs.Config())
		require.NoError(b, err)
		for _, cache := range []string{"cold", "warm"} {
			b.Run(title+"/"+cache, func(b *testing.B) {
				var emitted atomic.Int64
				for b.Loop() {
					require.NoError(b, call(func(files []driver.File) error { emitted.Add(int64(len(files))); return nil }))
				}
				b.ReportMetric(float64(emitted.Load())/float64(b.N), "files/op")
			})
		}
	}
	newer, err := d.Take(b.Context())
	require.NoError(b, err)
	step := func(title string, n int, do func(int) error) {
		repeat(n, do)
		older := newer
		newer, err = d.Take(b.Context())
		require.NoError(b, err)
		measure(title, func(emit driver.Emit) error { return d.Changes(b.Context(), older.UUID, newer.UUID, emit) })
	}
	overwrite := func(int) error { return os.WriteFile(name(rand.IntN(files)), []byte(time.Now().String()), 0o644) }

	repeat(files/perDirectory, func(i int) error { return os.MkdirAll(dir(i), 0o755) })
	step("create all", files, func(i int) error { return unix.Mknod(name(i), unix.S_IFREG|0o644, 0) })
	measure("scan", func(emit driver.Emit) error { return d.Scan(b.Context(), newer.UUID, emit) })
	step("overwrite 1000", 1000, overwrite)
	step("overwrite a tenth", files/10, overwrite)
	step("then 1000 more", 1000, overwrite)
	step("rename all", 1, func(int) error { return os.Rename(fs.Subvolume+"/all", fs.Subvolume+"/moved") })
	step("delete a third", files/perDirectory/3, func(i int) error { return os.RemoveAll(fmt.Sprintf("%s/moved/%d", fs.Subvolume, 3*i)) })
}
