package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// maxLosses bounds the files that wait to be judged.
const maxLosses = 1024

// losses lists the reads that were told that a block is gone. Where both copies went with
// their labels, as when all stores are restored, nothing else shows that an evacuated pin is hurt.
//
// The account alone proves nothing. A job also pays for the blocks of a reading list that a job on
// another snapshot made, for others' blocks in a forwarded call, and for an ended pin that had its name.
type losses struct {
	mu    sync.Mutex
	noted map[loss]block.ID
}

type loss struct {
	account string
	file    tree.Stub
}

func (l *losses) note(account string, id block.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.noted == nil {
		l.noted = map[loss]block.ID{}
	}
	if len(l.noted) < maxLosses {
		l.noted[loss{account, id.Stub}] = id
	}
}

func (l *losses) take() (noted map[loss]block.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	noted, l.noted = l.noted, nil
	return noted
}

// hurtPin has one of the pin's own blocks, which is gone.
type hurtPin struct {
	job string
	id  block.ID
}

// lossWatch finds the evacuated pins that have lost blocks.
type lossWatch struct {
	*commons
	losses losses
}

// reportLosses names those pins until they end, or the block is back.
// The source names the pins whose holds are broken, and the catalog nodes those that moved after that.
func (w *lossWatch) reportLosses(ctx context.Context) {
	for hurt := map[string]hurtPin{}; monitor.Sleep(ctx, w.timing.release); {
		if noted := w.losses.take(); len(noted)+len(hurt) > 0 {
			w.judgeLosses(ctx, noted, hurt)
			w.forgetFound(ctx, hurt)
		}
		var err error
		if len(hurt) > 0 {
			first := slices.MinFunc(slices.Collect(maps.Values(hurt)), func(a, b hurtPin) int { return cmp.Compare(a.job, b.job) })
			err = fmt.Errorf("reads of %d evacuated pins, such as %q, fail: no store has their blocks", len(hurt), first.job)
		}
		w.setTrouble(ctx, "serve all evacuated data", "restart those jobs on new pins, and end the old ones", err)
	}
}

// judgeLosses brings hurt, which is by pin, up to date. What it can't judge yet is noted again.
func (w *lossWatch) judgeLosses(ctx context.Context, noted map[loss]block.ID, hurt map[string]hurtPin) {
	live := w.allPins(ctx)
	ours := func(pin *pb.Pin) bool { return pin.GetHold() > pin.GetSnapshot().GetNumber() && !pin.LostFiles }
	maps.DeleteFunc(hurt, func(id string, _ hurtPin) bool {
		return (live.complete || live.byID[id] != nil) && !ours(live.byID[id])
	})
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	for l, id := range noted {
		judged := live.complete
		for _, pin := range live.byID {
			if !ours(pin) || !pin.MayCharge(l.account) {
				continue
			}
			if has, err := w.pinHas(ctx, pin, id); has {
				if _, known := hurt[pin.Id]; !known {
					slog.Warn("a read of an evacuated pin found its block neither at the source nor on a store", "pin", pin.Id, "block", id)
				}
				hurt[pin.Id] = hurtPin{pin.Job(), id}
			} else if err != nil {
				judged = false
			}
		}
		if !judged {
			w.losses.note(l.account, id)
		}
	}
}

// pinHas reports whether the pin's views show that version of the file, with data in the block.
func (w *lossWatch) pinHas(ctx context.Context, pin *pb.Pin, id block.ID) (bool, error) {
	for _, subtree := range pin.Subtrees().Paths() {
		if has, err := w.subtreeHas(ctx, pin, subtree, id); has || err != nil {
			return has, err
		}
	}
	return false, nil
}

func (w *lossWatch) subtreeHas(ctx context.Context, pin *pb.Pin, subtree string, id block.ID) (bool, error) {
	catalog, snapshot := w.site.Catalog(), pb.FromVersion(pin.Snapshot.Tree().Version())
	var top tree.Entry
	for name := range strings.SplitSeq(strings.TrimSuffix(path.Join("/", subtree), "/"), "/") { // The root's name is empty.
		reply, err := catalog.Lookup(ctx, &pb.LookupRequest{Snapshot: snapshot, Dir: uint64(top.Ino), Name: []byte(name)})
		if !reply.GetFound() {
			return false, err
		} else if top, err = reply.Tree(); err != nil {
			return false, err
		}
	}
	reply, err := catalog.Stat(ctx, &pb.StatRequest{Snapshot: snapshot, Ino: uint64(id.Stub.Ino), Within: uint64(top.Ino)})
	if !reply.GetFound() {
		return false, err
	}
	entry, err := reply.Tree()
	data, some := entry.SeekData(id.Offset())
	return err == nil && entry.Stub() == id.Stub && some && data < id.Offset()+int64(id.Len()), err
}

// forgetFound looks for the blocks again, since a store or a snapshot may have come back. In doubt they stay lost.
func (w *lossWatch) forgetFound(ctx context.Context, hurt map[string]hurtPin) {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	sought := map[block.ID]bool{}
	for _, h := range hurt {
		sought[h.id] = true
	}
	if short, err := (Remote{w.site}).Find(ctx, slices.Collect(maps.Keys(sought))); err == nil {
		maps.DeleteFunc(hurt, func(_ string, h hurtPin) bool {
			return !slices.Contains(short.Lost, h.id) && !slices.Contains(short.Unreadable, h.id)
		})
	}
}
