package disk

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"farsnap/internal/model/block"
)

const pageSize = 4096

// ErrIndexing reports that the blocks can't all be listed yet.
var ErrIndexing = errors.New("a disk's index is being rebuilt; try again once `farsnap status` no longer shows the store copying")

// ErrUnseen reports that there may be blocks which can't be listed just now.
var ErrUnseen = errors.New("it can't read all of its disks")

// pager returns the next page of a list of blocks, which is in order. An empty one is the end.
type pager func() ([]block.ID, error)

func (next pager) each(fn func([]block.ID) error) error {
	for {
		page, err := next()
		if err != nil || len(page) == 0 {
			return err
		}
		if err := fn(page); err != nil {
			return err
		}
	}
}

// pages lists the blocks whose IDs follow the prefix in some key.
func (d *Disk) pages(prefix ...byte) pager {
	from, to := prefix, slices.Concat(prefix, bytes.Repeat([]byte{0xff}, block.IDSize+1))
	return func() (page []block.ID, err error) {
		err = d.view(func(x *index) error {
			if page = nil; prefix[0] != claimPrefix && d.indexing.Load() {
				return ErrIndexing
			}
			return x.scan(from, to, func(key, _ []byte) bool {
				if id, err := block.ParseID(key[len(prefix):]); err == nil && (len(page) == 0 || id != page[len(page)-1]) {
					page = append(page, id)
				}
				return len(page) < pageSize
			})
		})
		if len(page) > 0 {
			last := page[len(page)-1]
			last.Index++
			from = last.Append(slices.Clone(prefix))
		}
		return page, err
	}
}

// merge lists once each block that any of the lists has.
func merge(lists []pager) pager {
	if len(lists) == 1 {
		return lists[0]
	}
	heads := make([][]block.ID, len(lists))
	return func() (page []block.ID, err error) {
		for len(page) < pageSize {
			var least *block.ID
			for i, next := range lists {
				if len(heads[i]) == 0 && next != nil {
					if heads[i], err = next(); err != nil {
						return nil, err
					}
				}
				if len(heads[i]) == 0 {
					lists[i] = nil
				} else if least == nil || compareIDs(heads[i][0], *least) < 0 {
					least = &heads[i][0]
				}
			}
			if least == nil {
				break
			}
			page = append(page, *least)
			for i, head := range heads {
				if len(head) > 0 && head[0] == *least {
					heads[i] = head[1:]
				}
			}
		}
		return page, nil
	}
}

// compareIDs gives the order of their encodings.
func compareIDs(a, b block.ID) int {
	x, y := a.Stub, b.Stub
	if x.Ino != y.Ino {
		return cmp.Compare(x.Ino, y.Ino)
	}
	return cmp.Or(cmp.Compare(x.Version.Number, y.Version.Number), cmp.Compare(x.Version.Tag, y.Version.Tag), cmp.Compare(x.Size, y.Size), cmp.Compare(a.Index, b.Index))
}
