package pebbledb_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/pebbledb"
	"farsnap/internal/base/testenv"
)

// faulty is a disk on which one kind of operation fails, on files whose names have some text.
type faulty struct {
	vfs.FS
	failing atomic.Bool
}

func newFaulty(kind errorfs.OpKind, text string, err error) *faulty {
	f := &faulty{}
	f.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if f.failing.Load() && op.Kind == kind && strings.Contains(filepath.Base(op.Path), text) {
			return err
		}
		return nil
	}))
	return f
}

func open(t *testing.T, disk vfs.FS) *pebbledb.DB {
	db, err := pebbledb.Open("the test's database", "db", &pebble.Options{FS: disk}, nil)
	require.NoError(t, err)
	return db
}

func set(t *testing.T, db *pebbledb.DB, key string) error {
	require.NoError(t, db.Set([]byte(key), nil, pebble.NoSync))
	return db.Save(t.Context())
}

func requireKey(t *testing.T, db *pebbledb.DB, key string) {
	t.Helper()
	_, closer, err := db.Get([]byte(key))
	require.NoError(t, err)
	require.NoError(t, closer.Close())
}

func TestAFullDiskStallsWritesUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	disk := newFaulty(errorfs.OpFileWrite, ".sst", syscall.ENOSPC)
	db := open(t, disk)
	require.NoError(t, set(t, db, "before"))
	disk.failing.Store(true)
	require.ErrorIs(t, set(t, db, "during"), syscall.ENOSPC)
	require.ErrorIs(t, db.Unwritable(), syscall.ENOSPC)
	requireKey(t, db, "before")

	disk.failing.Store(false)
	require.Eventually(t, func() bool { return db.Unwritable() == nil }, 3*time.Minute, 10*time.Millisecond)
	require.NoError(t, db.Close())
	db = open(t, disk)
	defer db.Close()
	requireKey(t, db, "during")
}

func TestSaveReturnsHoweverOftenTheDiskHasFailedIt(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		mended := make(chan struct{})
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpCreate || !strings.HasSuffix(op.Path, ".sst") {
				return nil
			} else if hangs {
				<-mended
				return nil
			}
			return syscall.ENOSPC
		}))
		db, err := pebbledb.Open("the test's database", "db", &pebble.Options{FS: disk, MemTableSize: 256 << 10}, nil)
		require.NoError(t, err)
		for i := range 5 {
			require.NoError(t, db.Set(fmt.Append(nil, i), nil, pebble.NoSync))
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			require.Error(t, db.Save(ctx))
			cancel()
		}
		if close(mended); hangs {
			require.NoError(t, db.Save(t.Context()))
		}
		require.NoError(t, db.Close())
	}
}

// The edit is on disk though its sync failed, so the table that it names must stay.
func TestAFailedWriteOfTheManifestCostsNothingThatWasFlushed(t *testing.T) {
	t.Parallel()
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync} {
		disk := newFaulty(kind, "MANIFEST", syscall.EIO)
		db := open(t, disk)
		require.NoError(t, set(t, db, "before"))
		disk.failing.Store(true)
		require.ErrorIs(t, set(t, db, "during"), pebbledb.ErrHalted)
		disk.failing.Store(false)
		require.ErrorIs(t, set(t, db, "after"), pebbledb.ErrHalted)
		requireKey(t, db, "before")
		_ = db.Close()

		db = open(t, disk)
		requireKey(t, db, "before")
		require.NoError(t, set(t, db, "after"))
		require.NoError(t, db.Close())
	}
}

func TestAMissingTableIsDamageAndNoMissingName(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	db := open(t, disk)
	require.NoError(t, set(t, db, "key"))
	require.NoError(t, db.Close())
	names, err := disk.List("db")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			require.NoError(t, disk.Remove("db/"+name))
		}
	}
	_, err = pebbledb.Open("the test's database", "db", &pebble.Options{FS: disk}, nil)
	require.ErrorIs(t, err, pebbledb.ErrDamaged)
	require.NotErrorIs(t, err, syscall.ENOENT)
}

func TestOnlyAReadErrorThatLastsIsDamage(t *testing.T) {
	t.Parallel()
	testenv.Synctest(t, func(t *testing.T) {
		disk := newFaulty(errorfs.OpFileReadAt, ".sst", syscall.EIO)
		db := open(t, disk)
		require.NoError(t, set(t, db, "key"))
		require.NoError(t, db.Close())

		for _, lasting := range []bool{false, true} {
			db = open(t, disk)
			disk.failing.Store(true)
			_, _, err := db.Get([]byte("key"))
			require.ErrorIs(t, err, syscall.EIO)
			time.Sleep(3 * time.Second)
			disk.failing.Store(lasting)
			time.Sleep(time.Minute)
			require.Equal(t, lasting, db.Damage() != nil)
			require.NoError(t, db.Close())
		}
	})
}

func TestAnUnreadableManifestIsDamage(t *testing.T) {
	t.Parallel()
	testenv.Synctest(t, func(t *testing.T) {
		disk := newFaulty(errorfs.OpFileRead, "MANIFEST", syscall.EIO)
		require.NoError(t, open(t, disk).Close())
		disk.failing.Store(true)
		time.AfterFunc(3*time.Second, func() { disk.failing.Store(false) })
		require.NoError(t, open(t, disk).Close())

		disk.failing.Store(true)
		_, err := pebbledb.Open("the test's database", "db", &pebble.Options{FS: disk}, nil)
		require.ErrorIs(t, err, pebbledb.ErrDamaged)
	})
}
