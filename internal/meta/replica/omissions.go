package replica

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	omissionsFile   = "omissions.json"
	omissionsFormat = 2
)

// omissions remembers what the source's audits have found, so that new views of a wrong
// snapshot are still told after a restart with the link cut, or the loss of source.dir.
type omissions struct {
	file  string
	known atomic.Pointer[[]*pb.Omission] // nil if there never was one
}

func (o *omissions) open(dir string) error {
	o.file = filepath.Join(dir, omissionsFile)
	var saved []*pb.Omission
	err := durable.LoadSince(o.file, 1, omissionsFormat, &saved)
	if err == nil {
		o.known.Store(&saved)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil // The source will say them again.
	}
	return err
}

func (o *omissions) all() []*pb.Omission {
	if known := o.known.Load(); known != nil {
		return *known
	}
	return nil
}

// note takes those of a report. One that the source no longer reports stays while the node has one of its snapshots.
func (o *omissions) note(reported []*pb.Omission, history tree.History) {
	all := slices.Clone(reported)
	for _, old := range o.all() {
		repeats := func(r *pb.Omission) bool { return r.Repeats(old) }
		isWrong := func(s tree.Snapshot) bool { return old.First <= s.Number && s.Number <= old.Last }
		if !slices.ContainsFunc(reported, repeats) && slices.ContainsFunc(history, isWrong) {
			all = append(all, old)
		}
	}
	if !slices.EqualFunc(all, o.all(), func(a, b *pb.Omission) bool { return proto.Equal(a, b) }) {
		o.known.Store(&all)
	}
}

// keep saves each change. It runs by itself, since the disk may hang.
func (o *omissions) keep(ctx context.Context) {
	var saved *[]*pb.Omission
	for ok := true; ok; ok = monitor.Sleep(ctx, retryDelay) {
		if now := o.known.Load(); now != saved {
			if err := durable.Save(o.file, omissionsFormat, now); err != nil {
				slog.Debug("can't save what the source's audits have found; trying again", "error", err)
			} else {
				saved = now
			}
		}
	}
}
