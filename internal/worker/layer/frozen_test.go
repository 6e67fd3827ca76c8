package layer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/worker/local"
)

type sample struct {
	record   record
	baseline baseline
	manifest manifest
	history  history
}

// Layers outlast an upgrade of the agent, and kept directories any number of them.
func TestFrozen(t *testing.T) {
	base := Base{Snapshot: uuid.UUID{1}, Number: 7, Subtree: []byte("projects/\xff")}
	spec := Spec{
		UID: 1001, GIDs: []uint32{50, 1001}, View: "view", Size: MinSize, Since: time.Unix(1_800_000_000, 0).UTC(),
		Process: local.Process{PID: 2, Started: 3}, JobFile: "/agent/slurm/4.json", Keep: []byte("/home/\xff"), Base: base,
	}
	noted := baseline{origin{Kept: uuid.UUID{2}}, map[string]stamp{"a": {Ino: 11, Ctime: 12, IsDir: true}, "a/\xff": {Ino: 13, Ctime: 14}}, 0, nil}
	listed := manifest{ID: uuid.UUID{2}, Base: base, Removed: [][]byte{[]byte("a/\xfe")}}
	first := sample{record{Spec: spec}, noted, listed, history{map[uint64]author{}, map[uint64]mark{}}}
	second := first
	second.record.Lower, second.record.Run = "/agent/views/view/top", "run"
	second.record.state = state{Stage: unsaved, Ended: spec.Since.Add(time.Hour), Late: true, Failure: "full", Spent: true, Torn: true}
	second.baseline = baseline{origin{uuid.UUID{2}, 3}, map[string]stamp{
		"a": {Ino: 11, Ctime: 12, look: look{style{0o100640, 50, 5}, 6, [2]int64{7, 8}}, Digest: []byte{9}, Mirror: true, Covers: true, Due: doubted, Own: true},
		"b": {Absent: true, Hides: true, Unsure: true, Due: changed, Clears: true},
	}, 0, nil}
	second.manifest.Unsure, second.manifest.TopMode, second.manifest.Saves = [][]byte{[]byte("b")}, new(uint32(0o750)), 4
	second.history = history{map[uint64]author{4: {Layer: "id", Run: "run", At: spec.Since}}, map[uint64]mark{keyOf("b", cleared): {Save: 4}}}
	second.history.Marks[keyOf("a/b", itself)], second.history.Marks[keyOf("a", within)] = mark{Save: 4, IsFile: true, Covers: true}, mark{Save: 4}
	third := second
	third.record.Run, third.record.Guarded = "styled", true
	third.baseline.stamps = map[string]stamp{"c": {
		Ino: 11, Ctime: 12, IsDir: true, Generation: 13, Wrote: 14, Block: 15, Stripped: true, Saved: 2, Restyled: &style{0o40750, 50, 5}, StyledAt: 16, StyleSaved: 3,
	}}
	third.manifest.Stripped, third.manifest.TopACL, third.manifest.TopDefault = [][]byte{[]byte("c")}, []byte{1}, []byte{2}
	third.history = history{
		map[uint64]author{4: {Layer: "id", Run: "styled", Start: 3, At: spec.Since, Lingers: true}},
		map[uint64]mark{keyOf("c", itself): {Save: 4, Doubted: true, Ctime: 5, Renamed: 6}, keyOf("c", styled): {Save: 4, Narrowed: true}, keyOf("run/c", replaced): {Save: 4}},
	}
	fourth := third
	fourth.record.Run, fourth.baseline.seen = "dated", 10
	fourth.baseline.stamps = map[string]stamp{"d": {Ino: 11, From: 12, By: 13, Links: 1, SavedInDoubt: true, StyledAt: 16, StyledWithin: 2}}
	fourth.manifest.TopGroup, fourth.manifest.Originals = new(uint32(50)), []original{{[]byte("c"), os.ModeDir | 0o750, 50, []byte{1}, []byte{2}, style{0o40700, 1001, 0}}}
	fourth.history = history{
		map[uint64]author{4: {Layer: "id", At: spec.Since}},
		map[uint64]mark{keyOf("d", linked): {Save: 4}, keyOf("d", made): {Save: 4, AsMade: true, Ctime: 5, By: 6}},
	}
	fifth := fourth
	fifth.record.Run, fifth.history.Authors = "numbered", map[uint64]author{4: {Layer: "id", Job: "4.json", At: spec.Since}}
	sixth := fifth
	sixth.record.Run, sixth.baseline.unlisted = "unlisted", [][]byte{[]byte("e/\xff")}
	sixth.history.Marks = map[uint64]mark{keyOf("d", styled): {Save: 4, Was: style{0o40750, 50, 5}}}
	latest := sixth
	latest.record.Run, latest.history.Marks = "kinds", map[uint64]mark{}
	latest.record.Resolved = []byte("/disk/home/\xff")
	latest.history.set("gone", itself, mark{Save: 4, WasNew: true})
	latest.history.notePut("100/b", mark{Save: 4, IsFile: true, Covers: true})
	for _, name := range []string{"101", "102", "103"} { // One has the key of 100's mark.
		latest.history.notePut(name, mark{Save: 4})
	}
	byRun := map[string]sample{"": first, "run": second, "styled": third, "dated": fourth, "numbered": fifth, "unlisted": sixth, "kinds": latest}
	start, err := os.Getwd()
	require.NoError(t, err)
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			defer t.Chdir(start)
			require.NoError(t, os.MkdirAll(filepath.Join(dir, "kept", ownDir), 0o700))
			t.Chdir(dir + "/kept")
			require.NoError(t, kept{manifest: latest.manifest}.saveManifest())
			require.NoError(t, latest.history.saveHistory())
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
			require.Equal(t, want.record, record{l.Spec, l.state})
			t.Chdir(s.layers["id"].dir)
			b, err := loadBaseline()
			require.NoError(t, err)
			require.Equal(t, want.baseline, b)
			k, err := openKept(dir+"/kept", nil, Base{}, unix.LOCK_SH)
			require.NoError(t, err)
			require.Equal(t, want.manifest, k.manifest)
			h, err := loadHistory()
			require.NoError(t, err)
			require.Equal(t, want.history, h)
			return k.lock.Close()
		},
		Supersede: frozen.StateFile("layers/id/"+recordFile, format),
	}.Test(t)
}
