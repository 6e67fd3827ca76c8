package agent

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/results"
)

// madeDirs are those that a view has beyond its snapshot's, for its jobs' results. Only jobs that need the same ones share it.
type madeDirs struct {
	Added    []*pb.EntryReply `json:"added,omitempty"`
	Covering []*pb.EntryReply `json:"covering,omitempty"` // each in the place of a link
}

// planResults notes in u what its results need, and returns the snapshot's directories that lead to them.
func (u *use) planResults(ctx context.Context, caller *local.Caller, r *pb.ViewRequest, o opened) (ways []tree.Entry, _ error) {
	if len(r.Results) == 0 {
		return nil, nil
	} else if u.isMount() {
		return nil, errors.New("a mount can't have results; use `farsnap run` or `farsnap shell`")
	}
	planner := results.Planner{Tree: o.view, User: userOf(caller), At: string(r.Path), Top: string(r.Path)}
	if r.Borrower != nil { // A scheduler shows a subtree at its usual path.
		planner.Top = filepath.Join(planner.At, o.lease.Pin().Subtrees().Top())
	}
	plan, err := planner.Plan(ctx, r.Results)
	if errors.As(err, &results.Refusal{}) {
		err = lease.Closed{Err: err}
	}
	u.results, u.made = plan.Places, madeDirs{encodeDirs(plan.Added), encodeDirs(plan.Covering)}
	return plan.Ways, err
}

func (d madeDirs) equal(other madeDirs) bool {
	same := func(a, b *pb.EntryReply) bool { return a.Parent == b.Parent && slices.Equal(a.Name, b.Name) }
	return slices.EqualFunc(d.Added, other.Added, same) && slices.EqualFunc(d.Covering, other.Covering, same)
}

// addTo must wrap every view whose answers reach the kernel.
func (d madeDirs) addTo(v fusefs.View) fusefs.View {
	return fusefs.WithDirs(v, decodeDirs(d.Added), decodeDirs(d.Covering))
}

func encodeDirs(dirs []tree.Entry) (encoded []*pb.EntryReply) {
	for i := range dirs {
		encoded = append(encoded, pb.FromEntry(&dirs[i]))
	}
	return encoded
}

func decodeDirs(encoded []*pb.EntryReply) (dirs []tree.Entry) {
	for _, e := range encoded {
		if dir, err := e.Tree(); err == nil { // The record has a checksum.
			dirs = append(dirs, dir)
		}
	}
	return dirs
}
