package quorum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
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
	sum         uint64            // of their checksums
	roster      *pb.Roster
	restored    bool // see pb.Standing
}

// readSaved reads an etcd directory without running etcd or changing a byte.
func readSaved(dir string, epoch int64) (s *saved, err error) {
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

	s = &saved{epoch: epoch, term: mark.GetTerm(), index: mark.GetIndex()}
	db, err := s.load(datadir.ToBackendFileName(dir))
	if err == nil && db.applied < s.index {
		// The member stopped between saving the leader's snapshot and installing it.
		var path string
		if path, err = snap.New(etcdLogger, datadir.ToSnapDir(dir)).DBFilePath(s.index); err == nil {
			db, err = s.load(path)
		}
	}
	if err != nil {
		return nil, err
	}
	var txns []loggedTxn
	for _, entry := range entries {
		if entry.GetTerm() < s.term {
			break // a deposed leader's entries, which the snapshot replaced
		}
		s.term, s.index = entry.GetTerm(), entry.GetIndex()
		if entry.GetType() == raftpb.EntryNormal {
			var request etcdserverpb.InternalRaftRequest
			if err := proto.Unmarshal(entry.Data, &request); err != nil {
				return nil, err
			}
			txns = append(txns, loggedTxn{request.Txn, s.index})
		}
	}
	if err := s.catchUp(db, txns); err != nil {
		return nil, err
	}
	return s, s.check()
}

// loggedTxn is a request that Tx.commit made. Other entries of the log have a nil one.
type loggedTxn struct {
	*etcdserverpb.TxnRequest
	index uint64
}

// database is what etcd's database says of its own end.
type database struct {
	applied uint64            // the index of the last log entry that it includes
	last    map[string][]byte // what its last revision wrote; nil for a deletion
}

// catchUp replays the log over the database. Nothing in the database shows the loss of its
// last records, so the replay starts at the transaction that made the last that it has.
// If none is lost, those up to the applied one fail or change nothing, as they did before.
func (s *saved) catchUp(db database, txns []loggedTxn) error {
	for i, txn := range slices.Backward(txns) {
		if all, only := s.wrote(txn, db.last); all && only && txn.index <= db.applied {
			for _, txn := range txns[i+1:] {
				s.replay(txn)
			}
			return nil
		}
	}
	if db.applied > s.index { // a leader may apply an entry before it has logged it
		s.index = db.applied
		return nil
	}
	for _, txn := range txns {
		torn, _ := s.wrote(txn, db.last)
		if changed := s.replay(txn); txn.index <= db.applied && (changed || torn) {
			return fmt.Errorf("the database is %w: it lacks log entry %d", durable.ErrDamaged, txn.index)
		}
	}
	return nil
}

// wrote reports whether a transaction writes all of the last revision's records, and whether
// it would have made only those.
func (s *saved) wrote(txn loggedTxn, records map[string][]byte) (all, only bool) {
	found, only := 0, true
	for key, value := range txn.writes() {
		if record, ok := records[key]; ok && bytes.Equal(record, value) {
			found++
		} else if value != nil || s.values[key] != nil {
			only = false
		}
	}
	return found > 0 && found == len(records), only
}

// writes yields each key with its new value, which is nil for a deletion.
func (t loggedTxn) writes() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, op := range t.GetSuccess() {
			key, value := op.GetRequestDeleteRange().GetKey(), []byte(nil)
			if put := op.GetRequestPut(); put != nil {
				key, value = put.Key, put.Value
			}
			if !yield(string(key), value) {
				return
			}
		}
	}
}

// replay applies a transaction, and reports whether etcd would have made a revision for it.
func (s *saved) replay(txn loggedTxn) (changed bool) {
	for _, condition := range txn.GetCompare() {
		if !bytes.Equal(s.values[string(condition.Key)], condition.GetValue()) {
			return false
		}
	}
	for key, value := range txn.writes() {
		changed = changed || value != nil || s.values[key] != nil
		s.set(key, value)
	}
	return changed
}

func (s *saved) set(key string, sealed []byte) {
	s.sum += sealOf(sealed) - sealOf(s.values[key])
	if s.values[key] = sealed; sealed == nil {
		delete(s.values, key)
	}
}

// load reads the values in etcd's database.
func (s *saved) load(path string) (end database, err error) {
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: 10 * time.Second})
	if err != nil {
		return end, err
	}
	defer db.Close()
	s.values, s.sum = map[string][]byte{}, 0
	err = db.View(func(tx *bbolt.Tx) error {
		meta := tx.Bucket(schema.Meta.Name())
		if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
			end.applied = binary.BigEndian.Uint64(index)
		}
		compacted := int64(1) // the revision of an empty database
		if revision := meta.Get(schema.ScheduledCompactKeyName); revision != nil {
			compacted = mvcc.BytesToRev(revision).Main
		}
		last, sums := mvcc.Revision{Main: compacted}, map[int64]uint64{}
		return tx.Bucket(schema.Key.Name()).ForEach(func(key, record []byte) error {
			var kv mvccpb.KeyValue
			if err := proto.Unmarshal(record, &kv); err != nil {
				return err
			}
			name, at := string(kv.Key), mvcc.BytesToBucketKey(key).Revision
			// Since the last compaction the history is whole, which shows a lost record. A sum
			// shows one from before.
			if at.Main > compacted {
				follows := at == mvcc.Revision{Main: last.Main, Sub: last.Sub + 1} || at == mvcc.Revision{Main: last.Main + 1}
				last = at
				if !follows || mvcc.IsTombstone(key) && s.values[name] == nil || name == sumKey && contradicts(kv.Value, s.epoch, sums) {
					return fmt.Errorf("the history is %w at revision %d", durable.ErrDamaged, at.Main)
				}
			}
			if mvcc.IsTombstone(key) {
				kv.Value = nil
			}
			s.set(name, kv.Value)
			if _, begun := sums[at.Main]; !begun && at.Main >= compacted {
				end.last = map[string][]byte{}
			}
			if at.Main >= compacted {
				sums[at.Main], end.last[name] = s.sum, kv.Value
			}
			return nil
		})
	})
	return end, err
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
