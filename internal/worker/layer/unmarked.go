package layer

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"

	"farsnap/internal/base/durable"
)

// A layer from before format 3 has no mark. It gets one only while no other layer has saved to its directory since it started.

// history is what format 2 has noted of a directory's saves. The first save of format 3 removes it.
type history struct {
	Authors map[uint64]struct {
		Layer string `json:"layer"`
	} `json:"authors"` // by the number of their save
}

// hasOnlySavesOf reports whether a layer has made all of the directory's saves since it started from there.
func (k kept) hasOnlySavesOf(id string, from origin) (bool, error) {
	if k.ID != from.Kept || k.Saves < from.Saves {
		return false, nil
	}
	var h history
	if err := loadOwn(historyFile, &h); errors.Is(err, fs.ErrNotExist) {
		return k.Saves == from.Saves, nil
	} else if err != nil {
		return false, err
	}
	for number, author := range h.Authors { // It lacks the saves of which later ones have left nothing.
		if number > from.Saves && author.Layer != id {
			return false, nil
		}
	}
	return true, nil
}

type adoptOrder struct {
	Dir    []byte
	Self   Holder
	Origin origin
}

var adopter = defineTask("farsnap-adopt", func(o adoptOrder) (marked bool, _ error) {
	k, err := lockKept(string(o.Dir))
	if err != nil {
		return false, err
	}
	defer k.lock.Close()
	if err := k.loadManifest(); err != nil {
		return false, err
	}
	if untouched, err := k.hasOnlySavesOf(o.Self.Layer, o.Origin); !untouched {
		return false, err
	}
	holder, err := k.markIfFree(o.Self)
	return holder.Layer == o.Self.Layer, err
})

// adopt gives an unmarked layer its mark, if it may have that, so that no other job starts without its writes.
func (s *Set) adopt(ctx context.Context, l *layer) {
	if now := s.stateOf(l); !l.isKept() || now.Marked || now.Done {
		return
	}
	order, marked := adoptOrder{Dir: l.Keep, Self: l.asHolder()}, false
	err := durable.LoadSince(l.path(baselineFile), 1, format, &order.Origin)
	if err == nil {
		err = adopter.run(ctx, order, &marked, new(l.user()))
	}
	if err != nil {
		slog.Info("an earlier release's layer can't mark its directory", "layer", l.id, "error", err)
	} else if marked {
		s.update(l, func(now *state) { now.Marked = true })
	}
	if marked && s.stateOf(l).Done { // It has ended meanwhile.
		l.letGoSoon(releasePatience)
	}
}
