package quorum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// saved is the state at the end of a stopped member's log. It includes entries
// that the member never learned were committed, since they may have been; a new
// raft leader commits its whole log for the same reason.
type saved struct {
	epoch       int64
	term, index uint64            // of the last entry
	values      map[string][]byte // sealed
	roster      *pb.Roster
}

// readSaved reads an etcd directory without running etcd or changing a byte.
func readSaved(dir string) (s *saved, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if failure := recover(); failure != nil { // how bbolt and the log's reader meet bad bytes
			err = fmt.Errorf("%w: %v", durable.ErrDamaged, failure)
		}
	}()
	marks, err := wal.ValidSnapshotEntries(etcdLogger, datadir.ToWALDir(dir))
	if err != nil {
		return nil, err
	}
	mark := marks[len(marks)-1]
	log, err := wal.OpenForRead(etcdLogger, datadir.ToWALDir(dir), mark)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil {
		return nil, err
	}

	s = &saved{term: mark.GetTerm(), index: mark.GetIndex()}
	applied, err := s.load(datadir.ToBackendFileName(dir))
	if err == nil && applied < s.index {
		// The member stopped between saving the leader's snapshot and installing it.
		var path string
		if path, err = snap.New(etcdLogger, datadir.ToSnapDir(dir)).DBFilePath(s.index); err == nil {
			applied, err = s.load(path)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.GetTerm() < s.term {
			break // a deposed leader's entries, which the snapshot replaced
		}
		s.term, s.index = entry.GetTerm(), entry.GetIndex()
		if s.index > applied && entry.GetType() == raftpb.EntryNormal {
			var request etcdserverpb.InternalRaftRequest
			if err := proto.Unmarshal(entry.Data, &request); err != nil {
				return nil, err
			}
			s.replay(request.Txn)
		}
	}
	s.index = max(s.index, applied) // a leader may apply an entry before it has logged it
	return s, s.check()
}

// load reads the values in etcd's database, and returns the index of the last
// log entry that they include.
func (s *saved) load(path string) (applied uint64, err error) {
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: 10 * time.Second})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	s.values = map[string][]byte{}
	err = db.View(func(tx *bbolt.Tx) error {
		meta := tx.Bucket(schema.Meta.Name())
		if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
			applied = binary.BigEndian.Uint64(index)
		}
		compacted := int64(1) // the revision of an empty database
		if revision := meta.Get(schema.ScheduledCompactKeyName); revision != nil {
			compacted = mvcc.BytesToRev(revision).Main
		}
		last := mvcc.Revision{Main: compacted}
		return tx.Bucket(schema.Key.Name()).ForEach(func(key, record []byte) error {
			var kv mvccpb.KeyValue
			if err := proto.Unmarshal(record, &kv); err != nil {
				return err
			}
			// Since the last compaction the history is whole, which shows a lost record.
			if at := mvcc.BytesToBucketKey(key).Revision; at.Main > compacted {
				follows := at == mvcc.Revision{Main: last.Main, Sub: last.Sub + 1} || at == mvcc.Revision{Main: last.Main + 1}
				last = at
				if !follows || mvcc.IsTombstone(key) && s.values[string(kv.Key)] == nil {
					return fmt.Errorf("the history is %w at revision %d", durable.ErrDamaged, at.Main)
				}
			}
			s.values[string(kv.Key)] = kv.Value
			if mvcc.IsTombstone(key) {
				delete(s.values, string(kv.Key))
			}
			return nil
		})
	})
	return applied, err
}

// replay applies a request that Tx.commit made.
func (s *saved) replay(request *etcdserverpb.TxnRequest) {
	for _, condition := range request.GetCompare() {
		if !bytes.Equal(s.values[string(condition.Key)], condition.GetValue()) {
			return
		}
	}
	for _, op := range request.GetSuccess() {
		if put := op.GetRequestPut(); put != nil {
			s.values[string(put.Key)] = put.Value
		} else {
			delete(s.values, string(op.GetRequestDeleteRange().Key))
		}
	}
}

func (s *saved) check() error {
	for key, sealed := range s.values {
		if _, err := unseal(key, sealed); err != nil {
			return err
		}
	}
	roster, err := unseal(rosterKey, s.values[rosterKey])
	s.roster = &pb.Roster{}
	return errors.Join(err, proto.Unmarshal(roster, s.roster))
}
