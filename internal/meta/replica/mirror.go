package replica

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"

	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/timedfs"
	"farsnap/internal/catalog"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

// A mirror is a catalog node that only serves listings. It has no vote, counts in no
// majority, supplies no other node and never calls the source. It reads no agreed state
// either: it keeps what the leader says that every node should have. A mirror that is
// behind or has dropped too much costs only time, since it then sends readers elsewhere.

// NewMirror is New for a mirror of that site.
func NewMirror(cfg *config.Config, id *wire.Identity, server *wire.Server, c *catalog.Catalog, files *timedfs.FS, s *site.Site) *Replica {
	r := newReplica(cfg, id, c)
	r.register(server)
	r.files, r.mirrored = files, s
	return r
}

// watchSite enrols the mirror, and then follows the list of voters. A mirror that goes from
// the list within an epoch was retired. If a new epoch lacks it, the voters have lost it.
func (r *Replica) watchSite(ctx context.Context) {
	self := &pb.Member{Name: r.cfg.Node.Name, Address: r.cfg.Node.Advertise}
	task := "serve listings from mirror " + self.Name
	r.enrol(ctx, self, task)
	var listedIn int64
	retired := false
	for s, err := r.mirrored.Current(ctx); err == nil; s, err = r.mirrored.Next(ctx, s.Revision) {
		r.mu.Update(func() { r.state = &control.State{Catalogs: s.Catalogs} })
		switch {
		case slices.ContainsFunc(s.Mirrors, func(m *pb.Member) bool { return m.Name == self.Name && m.Address == self.Address }):
			listedIn, retired = s.Epoch, false
			r.failures.Note(task, "", nil)
		case retired || s.Epoch == listedIn:
			retired = true
			r.failures.Note(task, "stop it if it was retired, or restart it to add it again", errors.New("the site no longer lists it"))
		default:
			r.enrol(ctx, self, task)
		}
	}
}

func (r *Replica) enrol(ctx context.Context, self *pb.Member, task string) {
	for {
		_, err := r.mirrored.Control().EnrolMirror(ctx, self)
		if err == nil || ctx.Err() != nil {
			r.failures.Note(task, "", nil)
			return
		}
		r.failures.Note(task, "the node keeps trying", errors.New(status.Convert(err).Message()))
		monitor.Sleep(ctx, heartbeat)
	}
}

// asSuppliers adapts the voters' holdings to a mirror. Mirrors spread over the voters,
// and wait for a whole snapshot, so as not to slow those that the head is waiting for.
func asSuppliers(voters []holdings, mirror string) []holdings {
	if len(voters) == 0 {
		return nil
	}
	first := int(crc32.ChecksumIEEE([]byte(mirror)) % uint32(len(voters)))
	suppliers := slices.Concat(voters[first:], voters[:first])
	for i := range suppliers {
		suppliers[i].receiving = tree.Snapshot{}
	}
	return suppliers
}

// mirrorKeeps is keepLocked for a mirror. Without a leader's word, nothing may go.
func mirrorKeeps(wanted tree.History) func(tree.Snapshot) bool {
	if len(wanted) == 0 {
		return nil
	}
	return func(s tree.Snapshot) bool { return wanted.Has(s) || s.Number > wanted.Newest().Number }
}

// restoring reports whether the leader says that its list of pins may have gaps.
func restoring(voters []holdings) bool {
	return slices.ContainsFunc(voters, func(n holdings) bool { return n.restoring })
}
