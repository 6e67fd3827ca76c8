package agent

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

func TestFrozen(t *testing.T) {
	sample := func() record {
		owner, since := &pb.Owner{Uid: 1001, User: "alice", Host: "w1"}, time.Unix(1e9, 1).UTC()
		return record{
			Pin: &pb.Pin{
				Id: "pin-id", Name: "job", Subtree: []byte("projects/\xff"), Owner: owner, CreatedUnix: 1e9, Hold: 4, Revision: 1 << 60,
				Snapshot: &pb.Snapshot{Number: 3, Uuid: []byte("sixteen bytes.. "), DigestHi: 1<<64 - 1, DigestLo: 2, TakenUnixNanos: 5, Entries: 6},
			},
			Root:      &pb.EntryReply{Found: true, Parent: 2, Name: []byte("\xff"), Attr: []byte{0, 1, 2}},
			Ways:      []*pb.EntryReply{{Found: true, Parent: 3, Name: []byte("scratch"), Attr: []byte{0, 4}}},
			LookAhead: true, ReadTimeout: time.Minute,
			Uses: []*use{
				{ID: "mount-id", Owner: owner, Path: []byte("/data/\xff"), Since: since, Mount: 1 << 40},
				{ID: "shell-id", Owner: owner, Path: []byte("/data"), Since: since, Process: local.Process{PID: 77, Started: 88}, Shell: true},
			},
		}
	}
	guarded := &guard{Mounter: 1001, Above: []*pb.EntryReply{{Found: true, Parent: 1, Name: []byte("projects"), Attr: []byte{0, 5}}}}
	made := madeDirs{
		Added:    []*pb.EntryReply{{Found: true, Parent: 3, Name: []byte("out"), Attr: []byte{0, 6}}},
		Covering: []*pb.EntryReply{{Found: true, Parent: 3, Name: []byte("runs"), Attr: []byte{0, 7}}},
	}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			m := &mounted{master: filepath.Join(dir, "view-id"), record: sample()}
			m.Guard, m.Made = guarded, made
			require.NoError(t, os.Mkdir(m.master, 0o700))
			require.NoError(t, (&agent{views: map[string]*mounted{m.id: m}}).save(m))
		},
		Read: func(t *testing.T, dir string) error {
			records, err := loadRecords(dir)
			if err == nil {
				want := sample()
				if !strings.HasSuffix(t.Name(), "/1.zip") {
					want.Guard = guarded
				}
				if !strings.HasSuffix(t.Name(), "/1.zip") && !strings.HasSuffix(t.Name(), "/2.zip") {
					want.Made = made
				}
				require.Equal(t, map[string]*record{"view-id": &want}, records)
			}
			return err
		},
		Supersede: frozen.StateFile("view-id"+recordSuffix, recordFormat),
	}.Test(t)
}
