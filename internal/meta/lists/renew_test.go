package lists

import (
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// named calls the files env/0, env/1 and so on, and puts a failed lookup before each.
func named(ids []block.ID) (reads []read) {
	for i, id := range ids {
		path := fmt.Sprint("env/", i)
		reads = append(reads, read{ID: id, Step: list.Step{Path: path, Looks: []list.Look{{Path: path + ".so"}}}})
	}
	return reads
}

// environment is a tree of the files that named has named.
type environment []read

func (environment) Close() {}

func (env environment) Path(ino tree.Ino) (string, error) {
	return env[slices.IndexFunc(env, func(r read) bool { return r.Stub.Ino == ino })].Path, nil
}

func (env environment) Lookup(dir tree.Ino, name string) (e tree.Entry, _ error) {
	if dir < 2 {
		e.Ino, e.Mode = dir+1, syscall.S_IFDIR
		return e, nil
	}
	at := slices.IndexFunc(env, func(r read) bool { return r.Path == "env/"+name })
	if at < 0 {
		return e, fs.ErrNotExist
	}
	stub := env[at].Stub
	e.Ino, e.Mode, e.Size, e.Version = stub.Ino, syscall.S_IFREG, stub.Size, stub.Version
	return e, nil
}

func (r *reader) readNamed(snapshot uint64, reads []read) *pb.ListPlace {
	var c contents
	c.add(reads)
	r.Names, r.Snapshot = packNames(reads), pb.FromVersion(tree.Version{Number: snapshot})
	return r.read(c.blocks)
}

func TestAFollowerGetsTheNamesOfEachSegmentIfItAsks(t *testing.T) {
	s, reads := New(nil), named(files(100, 300))
	id := newReader(t, s, "first", 0).readNamed(1, reads).List
	assert.Empty(t, follow(t, s, &pb.FollowRequest{List: id}).Names)
	reply := follow(t, s, &pb.FollowRequest{List: id, From: 100, Names: true})
	rest := reads[reply.From:]
	for i, length := range reply.Lengths {
		assert.Equal(t, packNames(rest[:length]), reply.Names[i])
		rest = rest[length:]
	}
	assert.Empty(t, rest)
	copied, err := readsOf(follow(t, s, &pb.FollowRequest{List: id, Copy: true}))
	require.NoError(t, err)
	assert.Equal(t, reads, copied)
}

func TestAListOfAnEarlierReleaseGainsNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, reads := New(nil), named(files(100, 300))
		s.RenewFrom(func(tree.Version) (Tree, error) { return environment(reads), nil })
		learn(t, s, files(100, 300), 0)
		time.Sleep(time.Minute)
		place := newReader(t, s, "second", 0).readNamed(1, reads[:1])
		renewed, _ := readsOf(follow(t, s, &pb.FollowRequest{List: place.List, Copy: true}))
		for i := range reads {
			reads[i].Looks = nil
		}
		assert.Equal(t, reads, renewed)
	})
}

// renamed is an environment that used to be called old.
type renamed struct{ environment }

func (r renamed) Lookup(dir tree.Ino, name string) (tree.Entry, error) {
	if name == "old" {
		return tree.Entry{}, fs.ErrNotExist
	}
	return r.environment.Lookup(dir, name)
}

func TestARenewedListKeepsTheFilesOfARenamedDirectory(t *testing.T) {
	before, after := named(files(100, 20)), named(files(100, 20))
	for i := range before {
		before[i].Path = fmt.Sprint("old/", i)
		before[i].Looks[0].Path = before[i].Path + ".so"
	}
	after[19].Stub.Version.Number++ // Another file has taken its inode number.
	assert.Equal(t, after[:19], resolve(renamed{after}, before))
}

func TestAListSurvivesAnUpdateOfItsFiles(t *testing.T) {
	for name, update := range map[string]struct {
		from   int
		inodes tree.Ino
	}{"all replaced": {0, 5000}, "all rewritten in place": {0, 0}, "a later package replaced": {200, 5000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, before := New(nil), named(files(100, 600))
				after := slices.Delete(slices.Clone(before), 400, 410)
				for i := update.from; i < len(after); i++ {
					after[i].Stub.Ino += update.inodes
					after[i].Stub.Version.Number = 2
				}
				var renewals atomic.Int32
				s.RenewFrom(func(tree.Version) (Tree, error) { renewals.Add(1); return environment(after), nil })
				old := newReader(t, s, "first", 0).readNamed(1, before).List
				follow(t, s, &pb.FollowRequest{List: old, From: 600, Proved: true}) // It waits until the front has gone.

				var crowd sync.WaitGroup
				for range 10 {
					crowd.Go(func() {
						r := newReader(t, s, "second", 0)
						r.readNamed(2, after[:update.from])
						place := r.readNamed(2, after[update.from:][:list.Strays])
						assert.False(t, place.Front)
						assert.EqualValues(t, update.from+list.Strays, place.Cursor)
						renewed, _ := readsOf(follow(t, s, &pb.FollowRequest{List: place.List, Copy: true}))
						assert.Equal(t, after, renewed)
					})
				}
				crowd.Wait()
				assert.Equal(t, old, newReader(t, s, "an older pin", 0).readNamed(1, before[update.from:][:list.Strays]).List)
				assert.EqualValues(t, 1, renewals.Load())
			})
		})
	}
}
