package layer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/worker/local"
)

type sample struct {
	record   record
	baseline baseline
	manifest manifest
	holder   Holder
}

// Layers outlast an upgrade of the agent, and kept directories any number of them.
func TestFrozen(t *testing.T) {
	base := Base{Snapshot: uuid.UUID{1}, Number: 7, Subtree: []byte("projects/\xff")}
	spec := Spec{
		UID: 1001, GIDs: []uint32{50, 1001}, View: "view", Size: MinSize, Since: time.Unix(1_800_000_000, 0).UTC(),
		Process: local.Process{PID: 2, Started: 3}, JobFile: "/agent/slurm/4.json", Keep: []byte("/home/\xff"), Base: base,
	}
	noted := baseline{origin{Kept: uuid.UUID{2}}, map[string]stamp{"a": {Ino: 11, Ctime: 12, IsDir: true}, "a/\xff": {Ino: 13, Ctime: 14}}, nil}
	listed := manifest{ID: uuid.UUID{2}, Base: base, Removed: [][]byte{[]byte("a/\xfe")}}
	first := sample{record: record{Spec: spec}, baseline: noted, manifest: listed}
	second := first
	second.record.Lower, second.record.Run = "/agent/views/view/top", "run"
	second.record.state = state{Stage: unsaved, Ended: spec.Since.Add(time.Hour), Late: true, Failure: "full", Torn: true}
	second.baseline = baseline{origin{uuid.UUID{2}, 3}, map[string]stamp{
		"a": {Ino: 11, Ctime: 12, look: look{style{0o100640, 50, 5}, 6, [2]int64{7, 8}, 0}, Mirror: true, Covers: true, Due: doubted},
		"b": {Absent: true, Hides: true, Unsure: true, Due: changed, Clears: true},
	}, nil}
	second.manifest.Unsure, second.manifest.TopMode, second.manifest.Saves = [][]byte{[]byte("b")}, new(uint32(0o750)), 4
	third := second
	third.record.Run, third.record.Guarded = "styled", true
	third.baseline.stamps = map[string]stamp{"c": {Ino: 11, Ctime: 12, IsDir: true, Generation: 13, Stripped: true, Restyled: &style{0o40750, 50, 5}}}
	third.manifest.Stripped, third.manifest.TopACL, third.manifest.TopDefault = [][]byte{[]byte("c")}, []byte{1}, []byte{2}
	fourth := third
	fourth.record.Run, fourth.baseline.stamps = "dated", map[string]stamp{"d": {Ino: 11}}
	fourth.manifest.TopGroup, fourth.manifest.Originals = new(uint32(50)), []original{{[]byte("c"), os.ModeDir | 0o750, 50, []byte{1}, []byte{2}, style{0o40700, 1001, 0}}}
	fifth := fourth
	fifth.record.Run = "numbered"
	sixth := fifth
	sixth.record.Run, sixth.baseline.unlisted = "unlisted", [][]byte{[]byte("e/\xff")}
	seventh := sixth
	seventh.record.Run, seventh.record.Keep = "kinds", []byte("/disk/home/\xff")
	eighth := seventh
	eighth.record.Run, eighth.record.Marked = "marked", true
	eighth.baseline.stamps = map[string]stamp{"d": {Ino: 11, IsDir: true, look: look{Xattrs: 12}, Thinned: true}}
	eighth.manifest.Xattrs = []listedXattrs{{[]byte("d"), []pair{{[]byte("user.\xff"), []byte{0}}}}}
	eighth.holder = Holder{Layer: "id", Worker: "worker-0", Job: "4", PID: 2, Since: spec.Since}
	latest := eighth
	latest.record.Run = "versions"
	latest.baseline.stamps = map[string]stamp{
		"d": {Ino: 11, Owner: 1001, Target: 12, Due: changed, Versions: []version{{1, [2]int64{2, 3}, 1001, true, 4}}},
		"e": {Ino: 13, IsDir: true, Due: changed, Versions: []version{}},
	}
	byRun := map[string]sample{"": first, "run": second, "styled": third, "dated": fourth, "numbered": fifth, "unlisted": sixth, "kinds": seventh, "marked": eighth, "versions": latest}
	start, err := os.Getwd()
	require.NoError(t, err)
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			defer t.Chdir(start)
			require.NoError(t, os.MkdirAll(filepath.Join(dir, "kept", ownDir), 0o700))
			t.Chdir(dir + "/kept")
			require.NoError(t, kept{manifest: latest.manifest}.saveManifest())
			require.NoError(t, durable.Save(markFile, format, latest.holder))
			require.NoError(t, os.MkdirAll(dir+"/layers/id", 0o700))
			t.Chdir(dir + "/layers/id")
			require.NoError(t, latest.baseline.write())
			require.NoError(t, (&layer{Spec: latest.record.Spec}).write(latest.record.state))
		},
		Read: func(t *testing.T, dir string) error {
			defer t.Chdir(start)
			s, err := Open(dir, 0, nil)
			if err != nil {
				return err
			}
			l := s.layers["id"]
			want := byRun[l.Run]
			if durable.Load(l.path(recordFile), 1, &Spec{}) == nil {
				want.record.state = state{Stage: unsaved, Ended: l.Ended, Failure: l.Failure}
			}
			require.Equal(t, want.record, record{Spec: l.Spec, state: l.state})
			t.Chdir(s.layers["id"].dir)
			b, err := loadBaseline()
			require.NoError(t, err)
			require.Equal(t, want.baseline, b)
			k, err := openKept(dir+"/kept", nil, Base{})
			require.NoError(t, err)
			require.Equal(t, want.manifest, k.manifest)
			holder, err := HolderOf(".")
			require.NoError(t, err)
			require.Equal(t, want.holder, holder)
			if hasHistory := l.Run != "" && !l.Marked; hasHistory {
				for id, alone := range map[string]bool{"id": true, "another": false} {
					untouched, err := k.hasOnlySavesOf(id, b.origin)
					require.NoError(t, err)
					require.Equal(t, alone, untouched, id)
				}
			}
			return k.lock.Close()
		},
		Supersede: frozen.StateFile("layers/id/"+recordFile, format),
	}.Test(t)
}
