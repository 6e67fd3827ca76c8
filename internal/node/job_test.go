package node_test

import (
	"errors"
	"io/fs"
	"path"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/client"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// job is a named pin on a subtree.
type job struct {
	c        *cluster
	name     string
	subtree  string
	snapshot tree.Snapshot
	uuid     uuid.UUID
	model    *synthetic.Model
}

// pin pins the head's shared set, whose files are small, and reads nothing.
func (c *cluster) pin(name string) *job {
	c.t.Helper()
	return c.pinSubtree(name, synthetic.SharedSet)
}

func (c *cluster) pinSubtree(name, subtree string) *job {
	c.t.Helper()
	return c.jobFor(&pb.PinRequest{Name: name, Subtree: []byte(subtree)})
}

// pinAfresh is pin at a site that was restored with its stores.
func (c *cluster) pinAfresh(name string) *job {
	c.t.Helper()
	return c.jobFor(&pb.PinRequest{Name: name, Subtree: []byte(synthetic.SharedSet), DespiteRestore: true})
}

func (c *cluster) jobFor(request *pb.PinRequest) *job {
	c.t.Helper()
	request.Id, request.Owner = uuid.NewString(), &pb.Owner{User: "root"}
	reply, err := c.site.Control().Pin(c.ctx, request)
	require.NoError(c.t, err)
	snapshot := reply.Pin.Snapshot.Tree()
	return &job{c: c, name: request.Name, subtree: string(request.Subtree), snapshot: snapshot, uuid: snapshot.UUID, model: c.fs.Model()}
}

func (j *job) end() {
	_, err := j.c.site.Control().Unpin(j.c.ctx, &pb.UnpinRequest{Name: j.name, Caller: &pb.Owner{}})
	require.NoError(j.c.t, err)
}

// read compares every name and byte with the model's, through a new client with
// an empty cache. A file may be gone, but never wrong.
func (j *job) read() (right, gone int64) {
	j.c.t.Helper()
	view := j.open()
	defer view.Close()
	return j.readThrough(view)
}

func (j *job) open() *client.FS {
	j.c.t.Helper()
	view, err := client.Open(j.c.ctx, j.c.worker.Path, client.Options{Pin: j.name, ReadTimeout: hang, CacheSize: 16 << 20})
	require.NoError(j.c.t, err)
	return view
}

func (j *job) readThrough(view *client.FS) (right, gone int64) {
	t := j.c.t
	t.Helper()
	require.Equal(t, j.uuid, view.Snapshot().UUID)
	truth, err := j.model.Snapshot(j.uuid)
	require.NoError(t, err)
	top, err := truth.Lookup(j.subtree)
	require.NoError(t, err)

	var want, got []string
	var rights, gones atomic.Int64
	var readers errgroup.Group
	readers.SetLimit(32)
	logStacks := sync.OnceFunc(func() { _ = pprof.Lookup("goroutine").WriteTo(t.Output(), 1) })
	for name, entry := range truth.Walk(&top) {
		name, file := path.Clean(strings.TrimPrefix(name, j.subtree+"/")), *entry
		if want = append(want, name); !file.IsRegular() {
			continue
		}
		readers.Go(func() error {
			data, err := view.ReadFile(name)
			if errors.Is(err, client.ErrGone) {
				gones.Add(1)
				return nil
			}
			if err != nil {
				logStacks() // Other reads are still waiting.
			}
			rights.Add(1)
			assert.True(t, err != nil || int64(len(data)) == j.c.fs.cut(file.Size) && file.Has(data, 0), "wrong bytes in %q", name)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		source, _ := j.c.operator.Report(j.c.ctx)
		require.NoError(t, err, "job %s\nthe site: %v\nits nodes: %v\nthe source: %v", j.name, j.c.site.Latest(), j.c.site.Survey(j.c.ctx), source)
	}
	require.NoError(t, fs.WalkDir(view, ".", func(name string, _ fs.DirEntry, err error) error {
		got = append(got, name)
		return err
	}))
	slices.Sort(want)
	slices.Sort(got[1:])
	require.Equal(t, want, got[1:])
	require.NotZero(t, rights.Load()+gones.Load())
	return rights.Load(), gones.Load()
}

func (j *job) readAll() {
	j.c.t.Helper()
	_, gone := j.read()
	require.Zero(j.c.t, gone, "files of job %s that are gone", j.name)
}
