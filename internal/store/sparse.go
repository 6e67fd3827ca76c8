package store

import (
	"context"
	"errors"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

// Evacuation keeps a very sparse file's maps in place of the blocks in its holes.

// Map returns the contents of a map, or nil if it can't be had.
func (rs Remote) Map(ctx context.Context, id block.ID) (bitmap block.Bitmap, err error) {
	var frame block.Frame
	ask := site.Ask{Class: pb.Class_CLASS_BACKGROUND, Job: pb.StoresAccount}
	if _, err := rs.Site.Read(ctx, ask, []block.ID{id}, func(f block.Frame) { frame = append(frame, f...) }); err != nil || frame == nil {
		return nil, err
	}
	return frame.Contents(nil)
}

func mayHaveMap(id block.ID) bool { return !id.IsMap() && id.Stub.Size > block.MappedSize }

// landKnownHoles answers the flights that a map on this store shows to be zeros.
func (s *Store) landKnownHoles(flights []*flight) {
	for _, f := range flights {
		if !mayHaveMap(f.id) {
			continue
		} else if hole, _, _ := s.readMap(f.id); hole {
			s.land(f, block.Zeros(f.id), false)
		}
	}
}

// landIfHole answers a flight that the source refuses, doubts, or can't be asked for, if its map shows it to be zeros.
func (s *Store) landIfHole(f *flight) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.flights.mu.Lock()
	if f.pulls = append(f.pulls, &pull{flights: 1, cancel: cancel}); f.decided.Load() {
		cancel()
	}
	class := f.class
	s.flights.mu.Unlock()

	switch hole, err := s.isHole(ctx, f.id, class); {
	case hole:
		s.land(f, block.Zeros(f.id), false)
	case err == nil:
		s.flights.mu.Lock()
		f.mapping, f.search = false, searchTimer{}
		s.flights.mu.Unlock()
		signal(s.flights.refused)
	case f.decided.CompareAndSwap(false, true):
		s.end(f, nil, false, err)
	}
}

func (s *Store) isHole(ctx context.Context, id block.ID, class pb.Class) (bool, error) {
	for {
		if hole, known, err := s.readMap(id); known {
			return hole, err
		}
		c := s.newCall(class, "", func(r *pb.Reply) error {
			if len(r.Rest.GetGone())+len(r.Rest.GetFailed()) > 0 {
				return errNoMap
			}
			return nil
		})
		// As a forwarded call it finds room in a window that is full of the flights which wait for it.
		c.job, c.own, c.checked, c.forwarded = pb.StoresAccount, true, true, true
		if err := c.run(ctx, []block.ID{id.Map()}); errors.Is(err, errNoMap) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
}

// readMap looks the block up in its map, if this store has that.
func (s *Store) readMap(id block.ID) (hole, known bool, err error) {
	frame := s.ownFrame(id.Map())
	if frame == nil {
		return false, false, nil
	}
	scratch := wire.Buffers().Get(block.ScratchSize)
	defer wire.Buffers().Put(scratch)
	bitmap, err := frame.Contents(*scratch)
	return err == nil && !block.Bitmap(bitmap).Has(id.Index), true, err
}

var errNoMap = errors.New("the file has no map")
