package synthetic

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// batchUnits is how many cells or directories go into one batch.
const batchUnits = 1024

// batch collects files of one tree for a driver.Emit.
type batch struct {
	Tree
	files   []driver.File
	links   []tree.Link
	home    home // of the latest cell
	homeIno tree.Ino
}

// inBatches calls add for each number below n, on all cores, and emits what it adds.
func (t Tree) inBatches(ctx context.Context, n int64, emit driver.Emit, add func(*batch, int64)) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(int64(goruntime.Cores()), n/batchUnits+1) {
		group.Go(func() error {
			b := batch{Tree: t}
			for ctx.Err() == nil {
				end := next.Add(batchUnits)
				if end-batchUnits >= n {
					return nil
				}
				b.files, b.links = b.files[:0], b.links[:0]
				for i := end - batchUnits; i < min(end, n); i++ {
					add(&b, i)
				}
				if len(b.files) == 0 {
					continue
				}
				if err := emit(b.files); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (t Tree) scan(ctx context.Context, emit driver.Emit) error {
	return t.inBatches(ctx, t.turns.n, emit, func(b *batch, unit int64) {
		if unit >= t.cells {
			b.addDir(t.dirByNumber(unit - t.cells))
			return
		}
		c := b.enter(unit)
		for i := range c.inodes {
			if c.inodes[i].slots != 0 {
				b.addFile(&c, i, false)
			}
		}
	})
}

// eventsSince returns the number of cells and directories that had an event
// between two trees, and a function that gives each.
func (t Tree) eventsSince(older Tree) (n int64, unit func(int64) int64) {
	from, to := int64(min(older.clock, t.clock)), int64(max(older.clock, t.clock))
	return min(to-from, t.turns.n), func(i int64) int64 { return t.turns.forward((from + i) % t.turns.n) }
}

func (t Tree) changesSince(ctx context.Context, older Tree, emit driver.Emit) error {
	n, unitOf := t.eventsSince(older)
	return t.inBatches(ctx, n, emit, func(b *batch, event int64) {
		unit := unitOf(event)
		if unit >= t.cells {
			b.addDir(t.dirByNumber(unit - t.cells))
			return
		}
		c := b.enter(unit)
		for i, old := range older.cell(b.home.area, unit).inodes {
			switch now := c.inodes[i]; {
			case now == old:
			case now.slots == 0:
				b.files = append(b.files, driver.File{Attr: tree.Attr{FileID: tree.FileID{Ino: t.ino(t.serial(unit, i))}}})
			default:
				b.addFile(&c, i, now.sameContents(old))
			}
		}
	})
}

func (b *batch) enter(number int64) cell {
	if number < b.home.low || number >= b.home.high {
		b.home = newHome(b.dirOfCell(number))
		b.homeIno = b.ino(b.home.number())
	}
	return b.cell(b.home.area, number)
}

func (b *batch) addDir(d dir) {
	var e Entry
	b.setDir(&e, d)
	if d.number() > 0 {
		e.Link = tree.Link{Parent: b.ino(b.parent(d).number()), Name: string(b.appendDirName(nil, d))}
	}
	b.links = append(b.links, e.Link)
	b.files = append(b.files, driver.File{Attr: e.Attr, Links: slices.Clip(b.links[len(b.links)-1:])})
}

func (b *batch) addFile(c *cell, inode int, sameContents bool) {
	var e Entry
	var name [64]byte
	b.setFile(&e, &b.home, c, inode)
	first := len(b.links)
	for i, slot := range c.names {
		if i != inode {
			continue
		}
		link := tree.Link{Parent: b.homeIno, Name: string(b.home.appendName(name[:0], c, slot))}
		if d := b.home.slotDir(c.number, slot); d != b.home.dir {
			link.Parent = b.ino(d.number())
		}
		b.links = append(b.links, link)
	}
	b.files = append(b.files, driver.File{Attr: e.Attr, Links: slices.Clip(b.links[first:]), SameContents: sameContents && e.IsRegular()})
}
