package agent

import (
	"os"
	"path/filepath"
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
	audited := func(r *record) {
		r.Wrong = &pb.Omission{First: 2, Last: 3, Names: []*pb.WrongName{{Path: []byte("a/\xff"), Parent: 2, Ino: 3, Listed: true}}}
		r.Uses = append(r.Uses, &use{
			ID: "step-id", Owner: r.Pin.Owner, Since: r.Uses[0].Since, Process: local.Process{PID: 1, Started: 2}, ForJob: true, Misled: "why",
			Afterword: &pb.Afterword{JobFile: "/agent/slurm/4.json", Helper: []string{"name", "4"}, Env: [][]byte{[]byte("A=\xff")}},
		})
	}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			m := &mounted{master: filepath.Join(dir, "view-id"), record: sample()}
			m.Guard, m.Made = guarded, made
			audited(&m.record)
			require.NoError(t, os.Mkdir(m.master, 0o700))
			require.NoError(t, (&agent{views: map[string]*mounted{m.id: m}}).save(m))
		},
		Read: func(t *testing.T, dir string) error {
			records, err := loadRecords(dir)
			if err == nil {
				want := sample()
				switch filepath.Base(t.Name()) {
				case "1.zip":
				case "2.zip":
					want.Guard = guarded
				case "3.zip":
					want.Guard, want.Made = guarded, made
				default:
					want.Guard, want.Made = guarded, made
					audited(&want)
				}
				require.Equal(t, map[string]*record{"view-id": &want}, records)
			}
			return err
		},
		Supersede: frozen.StateFile("view-id"+recordSuffix, recordFormat),
	}.Test(t)
}
