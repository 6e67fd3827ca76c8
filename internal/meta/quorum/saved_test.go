package quorum

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire/wiretest"
)

const never = -1

// lone founds a cluster of one. The caller stops it.
func lone(t testing.TB) (*Member, *etcd) {
	site := wiretest.NewSite(t)
	m := &Member{
		seat: seats("a")[0], peerURL: url.URL{Scheme: "https", Host: "127.0.0.1:1"}, // a lone member dials nobody
		id: site.Identity(pki.Catalog), disk: &disk{dir: t.TempDir()}, changed: make(chan struct{}),
	}
	e, err := m.found(context.Background(), &saved{}, &pb.Roster{Seats: seats("a")}, m.peerURL.String())
	require.NoError(t, err)
	return m, e
}

// history runs one member through puts, deletes, lost races and a compaction. It
// returns the directory, the final values, and the database as it was before all that.
func history(t testing.TB, compactAfter int) (dir string, values map[string][]byte, earlyDB []byte) {
	ctx := context.Background()
	_, e := lone(t)
	defer e.stop()
	write := func(fn func(*Tx)) { require.NoError(t, e.do(ctx, func(tx *Tx) error { fn(tx); return nil })) }
	write(func(tx *Tx) { tx.Put("kept", wrapperspb.Int64(1)); tx.Put("dropped", wrapperspb.Int64(1)) })
	var snapshot bytes.Buffer
	db := e.Backend().Snapshot()
	_, err := db.WriteTo(&snapshot)
	require.NoError(t, errors.Join(err, db.Close()))

	for i, key := range []string{"kept", "absent"} {
		if i == compactAfter {
			_, err := e.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: e.KV().Rev(), Physical: true})
			require.NoError(t, err)
		}
		loser, err := e.view(func(tx *Tx) error {
			tx.Get(key, &wrapperspb.Int64Value{})
			tx.Put("lost", wrapperspb.Int64(1))
			return nil
		})
		require.NoError(t, err)
		write(func(tx *Tx) {
			tx.Get(key, &wrapperspb.Int64Value{})
			tx.Put(key, wrapperspb.Int64(0)) // an empty encoding
			tx.Delete("dropped")
		})
		require.ErrorIs(t, loser.commit(ctx), errAgain)
	}
	values = map[string][]byte{}
	write(func(tx *Tx) {
		for _, kv := range tx.scan("", "\xff", mvcc.RangeOptions{}).KVs {
			values[string(kv.Key)] = kv.Value
		}
	})
	require.Len(t, values, 3)
	return e.Cfg.DataDir, values, snapshot.Bytes()
}

func TestSavedStateIsWhatEtcdHad(t *testing.T) {
	for compactAfter := range 3 {
		t.Run(fmt.Sprint(compactAfter), func(t *testing.T) { checkSaved(t, compactAfter) })
	}
}

func checkSaved(t *testing.T, compactAfter int) {
	dir, values, earlyDB := history(t, compactAfter)
	whole, err := readSaved(dir, 0)
	require.NoError(t, err)
	require.Equal(t, values, whole.values)

	// After a crash, the last writes are only in the log.
	require.NoError(t, os.WriteFile(datadir.ToBackendFileName(dir), earlyDB, 0o600))
	replayed, err := readSaved(dir, 0)
	require.NoError(t, err)
	require.Equal(t, values, replayed.values)
	require.Equal(t, []uint64{whole.term, whole.index}, []uint64{replayed.term, replayed.index})
}

// FuzzDamagedDirectory changes one byte of the database or the log. That may
// cost the newest writes, like an old disk, but must not make up a value.
func FuzzDamagedDirectory(f *testing.F) {
	dir, values, earlyDB := history(f, never)
	early, earlyPath := &saved{}, filepath.Join(f.TempDir(), "db")
	require.NoError(f, os.WriteFile(earlyPath, earlyDB, 0o600))
	_, err := early.load(earlyPath)
	require.NoError(f, err)
	logs, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal"))
	for offset := uint16(0); offset < 40<<10; offset += 509 {
		f.Add(true, offset, byte(0x10))
		f.Add(false, offset/16, byte(0x81))
	}
	f.Fuzz(func(t *testing.T, inDB bool, offset uint16, mask byte) {
		path := logs[0]
		if inDB {
			path = datadir.ToBackendFileName(dir)
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		defer file.Close()
		was := []byte{0}
		if _, err := file.ReadAt(was, int64(offset)); err != nil {
			return
		}
		_, err = file.WriteAt([]byte{was[0] ^ mask}, int64(offset))
		require.NoError(t, err)
		defer func() { _, _ = file.WriteAt(was, int64(offset)) }()
		if s, err := readSaved(dir, 0); err == nil {
			for key, value := range s.values {
				require.True(t, bytes.Equal(values[key], value) || bytes.Equal(early.values[key], value), "key %q", key)
			}
		}
	})
}

// damage edits the records of a stopped member's database, which are in the order of their revisions.
func damage(t *testing.T, dir string, edit func(keys, meta *bbolt.Bucket, revisions [][]byte) error) (copied string) {
	copied = t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	db, err := bbolt.Open(datadir.ToBackendFileName(copied), 0o600, nil)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Update(func(tx *bbolt.Tx) error {
		keys, revisions := tx.Bucket(schema.Key.Name()), [][]byte(nil)
		_ = keys.ForEach(func(key, _ []byte) error { revisions = append(revisions, bytes.Clone(key)); return nil })
		return edit(keys, tx.Bucket(schema.Meta.Name()), revisions)
	}))
	return copied
}

func TestALostEndOfTheDatabaseIsMendedOrNoticed(t *testing.T) {
	dir, values, earlyDB := history(t, never)
	mended := 0
	for lost, all := 1, 1; lost <= all; lost++ {
		s, err := readSaved(damage(t, dir, func(keys, _ *bbolt.Bucket, revisions [][]byte) (err error) {
			all = len(revisions)
			for _, key := range revisions[all-lost:] {
				err = errors.Join(err, keys.Delete(key))
			}
			return err
		}), 0)
		if !errors.Is(err, durable.ErrDamaged) {
			require.NoError(t, err)
			require.Equal(t, values, s.values, "%d records lost", lost)
			mended++
		}
	}
	require.Positive(t, mended)

	whole, err := readSaved(dir, 0)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(datadir.ToBackendFileName(dir), earlyDB, 0o600))
	s, err := readSaved(damage(t, dir, func(_, meta *bbolt.Bucket, _ [][]byte) error {
		return meta.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, 1<<20))
	}), 0)
	require.NoError(t, err)
	require.Equal(t, values, s.values, "the database claims more of the log than it has")
	require.Equal(t, whole.index, s.index)
}

func TestARecordLostFromBeforeACompactionIsNoticed(t *testing.T) {
	_, e := lone(t)
	put := func(key string) {
		require.NoError(t, e.do(t.Context(), func(tx *Tx) error { tx.Put(key, wrapperspb.Int64(tx.revision)); return nil }))
	}
	// As a founding copies it from the epoch before.
	require.NoError(t, e.do(t.Context(), func(tx *Tx) error { tx.Put(sumKey, &pb.StateSum{Epoch: 1, Revision: 9, Sum: 1}); return nil }))
	for _, key := range []string{"ended", "head", "head", "head"} {
		put(key)
	}
	compactAt := e.KV().Rev()
	for range 2 {
		require.NoError(t, e.writeSum(t.Context(), 1))
		put("head")
	}
	_, err := e.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: compactAt, Physical: true})
	require.NoError(t, err)
	e.stop()

	s, err := readSaved(e.Cfg.DataDir, e.epoch)
	require.NoError(t, err)
	require.Contains(t, s.values, "ended")
	_, err = readSaved(damage(t, e.Cfg.DataDir, func(keys, _ *bbolt.Bucket, revisions [][]byte) error {
		i := slices.IndexFunc(revisions, func(key []byte) bool { return bytes.Contains(keys.Get(key), []byte("ended")) })
		return keys.Delete(revisions[i])
	}), e.epoch)
	require.ErrorIs(t, err, durable.ErrDamaged)
}

func TestAChangeThatIsTooLargeIsNotALostMajority(t *testing.T) {
	_, e := lone(t)
	defer e.stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, e.do(ctx, func(tx *Tx) error {
		tx.Put("large", wrapperspb.Bytes(make([]byte, maxRequestBytes)))
		return nil
	}), "can't be over 32 MiB")
}
