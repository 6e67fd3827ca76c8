package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/model/access"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/layer"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// writer is the job whose layer lies over a view. No other shares that, since the view must know which files the layer has copied.
type writer struct {
	job  string // as in layer.Spec.Job; empty for a view without a layer
	kept bool
}

func writerOf(w *pb.Writable, u *use) writer {
	if w == nil {
		return writer{}
	}
	return writer{layer.Spec{JobFile: w.JobFile, Run: w.Run, Process: u.Process}.Job(), len(w.Keep) > 0}
}

// writerOver is for a view that an earlier agent has made.
func (a *agent) writerOver(view string) writer {
	job, kept := a.layers.Over(view)
	return writer{job, kept}
}

// lieUnderLayer comes before a view is served.
func (m *mounted) lieUnderLayer() {
	if m.writer.job == "" {
		return
	}
	u := m.Uses[0]
	over := fusefs.Layer{User: access.User{UID: u.Owner.GetUid(), GIDs: u.Groups}, Top: path.Join(m.master, fusefs.Top), Copies: copiesPath(m.id)}
	if m.writer.kept {
		over.Links = m.view.Links
	}
	m.fs.LieUnder(over)
}

// copiesPath is like cachedPath, for the list of the files that a view's layer has copied.
func copiesPath(view string) string { return "/run/farsnap-" + view + ".copies1" }

// topFor returns the directory of which a use gets a copy: the view's top, or a writable layer's.
func (a *agent) topFor(ctx context.Context, caller *local.Caller, r *pb.ViewRequest, m *mounted, u *use) (_ string, err error) {
	w, top := r.Writable, path.Join(m.master, fusefs.Top)
	switch {
	case w == nil:
		return top, nil
	case u.isMount():
		return "", errors.New("a mount can't be writable; use `farsnap run` or `farsnap shell`")
	case (w.JobFile != "") != (r.Borrower != nil) || len(caller.GIDs) == 0:
		return "", errors.New("a scheduler, and nobody else, must name the file and groups of a writable job")
	case len(w.Keep) >= unix.PathMax || len(w.Keep) > 0 && w.Keep[0] != '/':
		return "", errors.New("the directory that keeps the writes needs an absolute path of under 4096 bytes")
	}
	snapshot := m.Pin.Snapshot.Tree()
	request := layer.Request{Rebase: w.Rebase, Spec: layer.Spec{
		UID: caller.UID, GIDs: caller.GIDs, View: m.id, Size: w.Size, Since: time.Now(), Process: u.Process, JobFile: w.JobFile, Keep: w.Keep,
		Lower: top, Guarded: u.guarded, Run: w.Run, Base: layer.Base{Snapshot: snapshot.UUID, Number: snapshot.Number, Subtree: m.Pin.Subtree},
	}}
	if len(w.Keep) > 0 && r.Borrower == nil {
		if request.Proof = caller.Conn.Take(); request.Proof == nil {
			return "", errNoKept
		}
		defer request.Proof.Close()
	}
	if w.JobFile != "" || len(w.Keep) > 0 && !u.Shell { // An idle shell's view must be free to end.
		request.Hold = func(id string) error { return a.holdFor(m, u, &use{ID: id}) }
	}
	u.layer, top, err = a.layers.Join(ctx, request)
	u.layerTook = time.Since(request.Since)
	return top, err
}

var errNoKept = errors.New("the directory that keeps the writes didn't come with the call")

// holdFor completes a use that keeps a view between a job's steps. Its process is the machine's first, so no exit ends it.
// One for a layer has that layer's id, and lasts until the writes are compared with the view.
func (a *agent) holdFor(m *mounted, step, hold *use) error {
	first, err := local.FindProcess(1)
	if err != nil {
		return err
	}
	a.mu.Lock()
	if a.views[m.id] != nil && !m.hasAfterwordLocked(hold.Afterword) {
		hold.Owner, hold.Path, hold.Since, hold.Process, hold.ForJob, hold.Groups = step.Owner, step.Path, step.Since, first, true, step.Groups
		m.Uses = append(m.Uses, hold)
		a.watchLocked(m, hold)
	}
	a.mu.Unlock()
	return a.save(m)
}

func (a *agent) releaseHold(id string) {
	if m, u := a.findUse(func(_ *mounted, u *use) bool { return u.ID == id }); u != nil {
		a.endUse(m, u)
	}
}

// releaseStrayHolds finishes for an agent that died between removing a layer and releasing its view.
func (a *agent) releaseStrayHolds() {
	layers := a.layers.List(0)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, m := range a.views {
		for _, u := range m.Uses {
			if u.isHold() && u.Afterword == nil && !slices.ContainsFunc(layers, func(l *pb.Layer) bool { return l.Id == u.ID }) {
				go a.endUse(m, u)
			}
		}
	}
}

// overlaysOf returns the mounts through which a thread writes over a view. They can outlast their layers' records.
func overlaysOf(thread int, view string) []uint64 {
	table, _ := mounts.ReadOf(thread) // The thread may have ended.
	ids := table.LayersOver(view)
	// After a chroot below a mount's top, the thread's table lacks that mount.
	var root unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/root", thread), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &root) != nil || table[root.Mnt_id] != nil {
		return ids
	}
	own, _ := mounts.Read() // It then has no layer to find.
	for _, id := range own.LayersOver(view) {
		if own[id].Major == int(root.Dev_major) && own[id].Minor == int(root.Dev_minor) {
			return append(ids, root.Mnt_id)
		}
	}
	return ids
}

// layerService implements pb.LayersServer.
type layerService struct {
	pb.UnimplementedLayersServer
	layers *layer.Set
}

func (s layerService) List(ctx context.Context, _ *pb.Empty) (*pb.LayerList, error) {
	return &pb.LayerList{Layers: s.layers.List(local.CallerOf(ctx).UID)}, nil
}

func (s layerService) Save(ctx context.Context, r *pb.LayerRequest) (*pb.Layer, error) {
	return s.layers.Save(local.CallerOf(ctx).UID, r), nil
}

func (s layerService) End(ctx context.Context, r *pb.LayerRequest) (*pb.Layer, error) {
	return s.layers.End(local.CallerOf(ctx).UID, r), nil
}

func (s layerService) Rescue(ctx context.Context, r *pb.LayerRequest) (*pb.Layer, error) {
	caller := local.CallerOf(ctx)
	proof := caller.Conn.Take()
	defer proof.Close()
	if len(r.Keep) > 0 && proof == nil && caller.UID != 0 {
		return nil, errNoKept
	}
	return s.layers.Rescue(caller.UID, r, proof)
}

func (s layerService) Discard(ctx context.Context, r *pb.LayerRequest) (*pb.Empty, error) {
	return &pb.Empty{}, s.layers.Discard(local.CallerOf(ctx).UID, r.Id)
}

// GiveKept opens the directory that keeps a layer's writes, if there is one, for the next call.
func (c *Client) GiveKept(path []byte) error {
	if len(path) == 0 {
		return nil
	}
	dir, err := mounts.OpenDir(string(path))
	if err == nil {
		c.socket.Give(dir)
	}
	return err
}

// IsCopyingIn reports whether the agent is making a layer from a kept directory.
func IsCopyingIn(ctx context.Context, cfg *config.Config, keep []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	list, _ := CallLayers(ctx, cfg, pb.LayersClient.List, &pb.Empty{}) // WhyWaiting tells of a silent agent.
	return slices.ContainsFunc(list.GetLayers(), func(l *pb.Layer) bool { return l.Starting && bytes.Equal(l.Keep, keep) })
}

// CallLayers calls a method of pb.LayersClient, past a restart of the agent.
func CallLayers[Request, Reply any](ctx context.Context, cfg *config.Config,
	method func(pb.LayersClient, context.Context, Request, ...grpc.CallOption) (Reply, error), r Request,
) (reply Reply, err error) {
	err = CallPastRestart(ctx, cfg, func(c *Client) (err error) {
		request, _ := any(r).(*pb.LayerRequest)
		// Root leaves a new directory for the layer's user to make.
		if err := c.GiveKept(request.GetKeep()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		reply, err = method(pb.NewLayersClient(c.conn), ctx, r)
		return Plain(err)
	})
	return reply, err
}
