package team

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"
	"google.golang.org/grpc"

	"farsnap/internal/base/durable"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/recovery"
)

// smallFiles is what a reader copies of the taker's source.dir as it is. Any other file there may be the site's own.
// A copied ledger shows that it is one, so the daemon trusts it no more than a backup.
var smallFiles = []string{
	"free.json", "homes.json", "ledger.json", "mounts.json", "paused.json", "published.json", "recheck.json", "rescan", "driver/destinations.json",
}

func isSmallFile(name string) bool { return slices.Contains(smallFiles, name) }

func readSmallFiles(dir string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, name := range smallFiles {
		if text, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			files[name] = text
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

func writeSmallFiles(dir string, files map[string][]byte) error {
	had, err := readSmallFiles(dir)
	for name, text := range files {
		if old, has := had[name]; isSmallFile(name) && (!has || !bytes.Equal(old, text)) {
			err = errors.Join(err, durable.WriteFile(filepath.Join(dir, name), text, 0o600))
		}
		delete(had, name)
	}
	for name := range had {
		err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
	}
	return err
}

// mirror makes source.dir a copy of the taker's. The ledger comes last, so that it names no tree that the catalog lacks.
func (r *reader) mirror(ctx context.Context, conn *grpc.ClientConn, state *pb.TakerState) error {
	if err := r.pullTrees(ctx, conn, pb.History(state.History), pb.History(state.Needed)); err != nil {
		return err
	}
	err := r.sharer.Mirror(ctx, state.Driver, func(id uuid.UUID, take func([]byte) error) error { return export(ctx, conn, id, take) })
	r.setHeld(pb.History(state.Held))
	r.mu.Update(func() { r.mirrored = pb.History(state.History).Newest().Number })
	return cmp.Or(err, writeSmallFiles(r.cfg.Dir, state.Files), r.reclaim(ctx, pb.History(state.History)))
}

// pullTrees first drops what the taker doesn't know, such as a snapshot that this machine took as it was deposed.
func (r *reader) pullTrees(ctx context.Context, conn *grpc.ClientConn, history, needed tree.History) error {
	c := r.catalog
	if err := c.Mend(); err != nil {
		return err
	}
	if newest := c.Newest(); newest.Number > 0 && !history.Has(newest) || c.Damage() != nil {
		if err := recovery.Rewind(ctx, c, history, nil, nil); err != nil {
			return err
		}
	}
	receiver, conns := transfer.NewReceiver(c, filepath.Join(r.cfg.Dir, "incoming")), []*grpc.ClientConn{conn}
	for _, snapshot := range needed {
		var err error
		shared := slices.DeleteFunc(slices.Clone(tree.History(c.Snapshots())), func(own tree.Snapshot) bool { return !history.Has(own) })
		switch base := shared.Before(snapshot.Number); {
		case shared.Has(snapshot):
		case base.Number > 0:
			err = receiver.PullSince(ctx, conns, base, snapshot)
		default:
			err = receiver.PullWhole(ctx, conns, snapshot)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reclaim keeps what the taker keeps, so that after a handover an old destination is still sent only the changes.
func (r *reader) reclaim(ctx context.Context, history tree.History) error {
	dropped := slices.DeleteFunc(slices.Clone(r.catalog.Snapshots()), history.Has)
	if len(dropped) == 0 {
		return nil
	}
	return cmp.Or(recovery.NoteAncestors(r.cfg.Dir, dropped), r.catalog.Reclaim(ctx, history.Has))
}

func export(ctx context.Context, conn *grpc.ClientConn, id uuid.UUID, take func([]byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewMachinesClient(conn).Export(ctx, &pb.ExportRequest{Uuid: id[:]})
	for err == nil {
		var part *pb.ExportPart
		if part, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = take(part.Data)
		}
	}
	return err
}
