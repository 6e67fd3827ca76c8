package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

var errHeirsFull = errors.New("the other stores are full, and what they would evict can't be fetched again until the source answers")

var errUnreadBlocks = errors.New("it can't read some blocks that no other store has, and the source hasn't replaced them")

// finishRetiring tells the site that this store can go, once all has been handed over.
func (rep *repair) finishRetiring(ctx context.Context, r *roster) {
	if listed := slices.ContainsFunc(r.members, func(m member) bool { return m.peer == nil }); !listed {
		rep.noteRetiring(ctx, nil) // It may have tried again, and failed, before it heard that it had left.
		return
	} else if rep.leftOut(r) || rep.uncopied.Load() > 0 || rep.owesPass(r) {
		return
	}
	rep.noteRetiring(ctx, rep.leaveSite(ctx, r))
}

func (rep *repair) noteRetiring(ctx context.Context, failure error) {
	remedy := "start or add a store that can take this one's data"
	if errors.Is(failure, ErrOneStore) {
		remedy = "wait for the evacuated pins to end, " + OneStoreRemedy
	} else if errors.Is(failure, errUnreadBlocks) || errors.Is(failure, disk.ErrUnseen) {
		remedy = "mend its disk; to give those blocks up, stop the store and run `farsnap retire --dead`"
	}
	rep.setTrouble(ctx, "retire", remedy, failure)
}

// leaveSite counts only the copies that their stores have just read from their disks.
func (rep *repair) leaveSite(ctx context.Context, r *roster) error {
	// Keep has been refused here since before now, so this sees every label that can be read.
	before, labelsUnread := rep.disk.Stats(), rep.disk.LabelsUnread()
	if err := rep.handOverEvacuated(ctx, r); err != nil {
		rep.heldUp.Store(true)
		return err
	}
	if rep.heldUp.Swap(false) { // The rest may take hours.
		rep.noteRetiring(ctx, nil)
	}
	full := map[*peer]bool{}
	var unread error
	err := rep.disk.Walk(func(ids []block.ID) error {
		unsent, err := rep.handOver(ctx, r, ids, full)
		if err == nil && len(unsent) > 0 {
			unread = cmp.Or(rep.replaceUnread(ctx, r, unsent), unread)
		}
		return err
	})
	if err != nil && !errors.Is(err, disk.ErrUnseen) {
		return err
	}
	if err := rep.disk.LabelsUnread(); err != nil {
		return fmt.Errorf("it may have evacuated data that it can't read: %w", err)
	}
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	// A disk that was out of use at any time may have been passed over.
	if now := rep.disk.Stats(); now.LabelsAdded != before.LabelsAdded || now.Changes != before.Changes || labelsUnread != nil {
		rep.heldUp.Store(true)
		return errors.New("it may have found more evacuated data, which it hands over next")
	}
	_, err = rep.site.Control().Retire(ctx, &pb.RetireRequest{Name: rep.name, Gone: true})
	return err
}

func (rep *repair) handOverEvacuated(ctx context.Context, r *roster) error {
	if !slices.ContainsFunc(r.members, member.active) {
		return errors.New("no other store is up")
	}
	claims := rep.disk.Claims()
	if len(claims) > 0 && lacksSecondStore(r.site) {
		return ErrOneStore
	}
	for claim := range claims {
		if _, err := rep.evacuation.keepAgain(ctx, r.layout(rep.timing.evacuatedLost), claim, checkedClaim{}, false); err != nil {
			return err
		}
	}
	return nil
}

// handOver gives each block that no other store has to the first that has room, or can make it
// by dropping second copies. If none can they evict, as long as the source could replace that.
// It returns the blocks that it couldn't read.
func (rep *repair) handOver(ctx context.Context, r *roster, ids []block.ID, full map[*peer]bool) (unsent []block.ID, err error) {
	for len(ids) > 0 {
		if ids, err = r.onNone(ctx, ids); err != nil || len(ids) == 0 {
			return unsent, err
		}
		hasRoom := func(m member) bool { return m.active() && !full[m.peer] }
		evicting := !slices.ContainsFunc(r.members, hasRoom)
		if evicting && !rep.link.Answers(ctx) {
			return nil, errHeirsFull
		} else if evicting {
			hasRoom = member.active
		}
		shares := r.byFirst(ids, hasRoom)
		if len(shares[nil]) > 0 {
			return nil, errors.New("no other store is up")
		}
		ids = nil
		for p, share := range shares {
			unread, err := rep.copier.giveReadable(ctx, p, share, repairRest, func() *pb.StoreFrames { return &pb.StoreFrames{IfRoom: !evicting, Thin: true} })
			if unsent = append(unsent, unread...); status.Code(err) == codes.ResourceExhausted && !evicting {
				full[p], ids = true, append(ids, share...)
			} else if err != nil {
				return nil, fmt.Errorf("store %q: %w", p.name, err)
			}
		}
	}
	return unsent, nil
}

// replaceUnread has the heirs fetch what this store can't read, so that a bad sector needn't hold up its retirement.
func (rep *repair) replaceUnread(ctx context.Context, r *roster, ids []block.ID) error {
	if rep.link.Answers(ctx) {
		_, _ = Remote{rep.site}.Find(ctx, ids)
	}
	lacking, err := r.onNone(ctx, ids)
	if len(lacking) > 0 {
		return errUnreadBlocks
	}
	return err
}

// byFirst groups blocks as first does.
func (r *roster) byFirst(ids []block.ID, usable func(member) bool) map[*peer][]block.ID {
	shares := map[*peer][]block.ID{}
	for _, id := range ids {
		p := r.first(id, usable)
		shares[p] = append(shares[p], id)
	}
	return shares
}

// onNone returns the blocks that no active store can read. It asks their owners first, which have most.
func (r *roster) onNone(ctx context.Context, ids []block.ID) (lacking []block.ID, err error) {
	for p, share := range r.byFirst(ids, member.active) {
		if p != nil {
			if share, err = p.lacks(ctx, share, true); err != nil {
				return nil, fmt.Errorf("store %q: %w", p.name, err)
			}
		}
		lacking = append(lacking, share...)
	}
	for _, m := range r.members {
		if m.active() && len(lacking) > 0 {
			if lacking, err = m.lacks(ctx, lacking, true); err != nil {
				return nil, fmt.Errorf("store %q: %w", m.name, err)
			}
		}
	}
	return lacking, nil
}

// fetching reports whether blocks are coming from the source, or would if the disk kept up. A full store is then
// evicting, and what it evicts can be fetched again.
func (rep *repair) fetching() bool {
	return rep.link.DeliveredWithin(time.Second) || rep.link.Backlogged() && !rep.unlinked.Load()
}

// thin makes room by dropping blocks that their owner has just read from its disk, and reports
// whether that sufficed. An owner drops nothing, so two stores can't each rely on the other.
func (rep *repair) thin(ctx context.Context, bytes int64) (bool, error) {
	r := rep.roster.Load()
	return rep.disk.Thin(bytes, rep.fetching, func(ids []block.ID) []block.ID {
		return r.onTheirOwners(ctx, rep.uncovered(slices.Clone(ids)), true)
	})
}

// onTheirOwners returns the blocks that another store owns, and says that it has. One whose disk gives errors must have checked them.
func (r *roster) onTheirOwners(ctx context.Context, ids []block.ID, checked bool) (found []block.ID) {
	for p, share := range r.byFirst(ids, func(m member) bool { return m.peer == nil || m.active() }) {
		if p != nil {
			has, _, _ := p.has(ctx, share, checked || p.failing.Load()) // Without an answer, it has none.
			found = append(found, slices.DeleteFunc(share, func(id block.ID) bool { return !has[id] })...)
		}
	}
	return found
}
