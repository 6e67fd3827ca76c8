package mounts

import (
	"cmp"
	"strings"
)

// LayerSource returns the source of an overlay that makes a view writable.
func LayerSource(view string) string { return layerPrefix + view }

const layerPrefix = "farsnap-layer:"

// Under returns the id of the view that a mount makes writable, or "".
func (t Table) Under(id uint64) string {
	if mount := t[id]; mount != nil && mount.FSType == "overlay" {
		if view, found := strings.CutPrefix(mount.Source, layerPrefix); found {
			return view
		}
	}
	return ""
}

// ViewOrUnder returns the id of the view that a mount shows, with a layer or without, or "".
func (t Table) ViewOrUnder(id uint64) string { return cmp.Or(t.View(id), t.Under(id)) }

// LayersOver returns the ids of the mounts that make a view writable.
func (t Table) LayersOver(view string) (ids []uint64) {
	for id := range t {
		if t.Under(id) == view {
			ids = append(ids, id)
		}
	}
	return ids
}

// MayRenumber reports whether a mount may show a view's file under another inode number: it is an overlay but no view's layer, or is no longer listed.
func (t Table) MayRenumber(id uint64) bool {
	return t[id] == nil || t.isForeignOverlay(id)
}

func (t Table) isForeignOverlay(id uint64) bool {
	return t[id].FSType == "overlay" && t.Under(id) == ""
}

// HasOverlayBeyond reports whether the table has an overlay that is no view's layer, and that the other lacks.
func (t Table) HasOverlayBeyond(other Table) bool {
	known := map[int]bool{}
	for _, mount := range other {
		known[mount.Minor] = known[mount.Minor] || mount.FSType == "overlay"
	}
	for id, mount := range t {
		if t.isForeignOverlay(id) && !known[mount.Minor] {
			return true
		}
	}
	return false
}
