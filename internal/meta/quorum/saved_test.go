package quorum

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/protobuf/types/known/wrapperspb"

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
		id: site.Identity(pki.Catalog), tls: site.Files("a", pki.Catalog), disk: &disk{dir: t.TempDir()}, changed: make(chan struct{}),
	}
	e, err := m.found(context.Background(), &saved{}, &pb.Roster{Seats: seats("a")})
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
		for _, kv := range tx.scan("", "\xff", false).KVs {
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
	whole, err := readSaved(dir)
	require.NoError(t, err)
	require.Equal(t, values, whole.values)

	// After a crash, the last writes are only in the log.
	require.NoError(t, os.WriteFile(datadir.ToBackendFileName(dir), earlyDB, 0o600))
	replayed, err := readSaved(dir)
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
		if s, err := readSaved(dir); err == nil {
			for key, value := range s.values {
				require.True(t, bytes.Equal(values[key], value) || bytes.Equal(early.values[key], value), "key %q", key)
			}
		}
	})
}
