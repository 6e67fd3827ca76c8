package layer

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
)

// original is the style of a directory whose copy can't show it: that lacks its group or an ACL, or root has restyled another user's.
type original struct {
	Path    []byte      `json:"path"`
	Mode    fs.FileMode `json:"mode"`
	GID     uint32      `json:"gid"`
	ACL     []byte      `json:"acl,omitempty"`
	Default []byte      `json:"default,omitempty"`
	Copy    style       `json:"copy"` // the style that it got in the kept directory
}

func (m manifest) originalOf(name []byte) (o original, found bool) {
	i, found := slices.BinarySearchFunc(m.Originals, name, func(o original, name []byte) int { return bytes.Compare(o.Path, name) })
	if found {
		o = m.Originals[i]
	}
	return o, found
}

// restore gives a kept directory's entry what its copy lacks. What has been changed in the copy since then stays.
func (m manifest) restore(e *entry) {
	_, e.stripped = slices.BinarySearchFunc(m.Stripped, e.Path, bytes.Compare)
	o, found := m.originalOf(e.Path)
	if !found || e.Stat.Gid != o.Copy.GID {
		return
	}
	if lookOf(*e).style == o.Copy {
		e.Mode, e.ACL, e.stripped = o.Mode, o.ACL, true
	}
	if e.Stat.Gid, e.restored = o.GID, true; e.Default == nil {
		e.Default = o.Default
	}
}

// noteOriginal follows each write of a directory's style.
func (a *applier) noteOriginal(name string, e entry, restyled bool) error {
	there, err := a.w.read(keptPath(name))
	_, wasNoted := a.originalOf([]byte(name))
	isAnothers := e.Stat.Uid != a.order.UID
	lacks := there.Stat.Gid != e.Stat.Gid || !bytes.Equal(there.ACL, e.ACL) || !bytes.Equal(there.Default, e.Default)
	if a.originals[name] = nil; lacks && !isAnothers || isAnothers && a.order.UID == 0 && (restyled || wasNoted) {
		a.originals[name] = &original{[]byte(name), e.Mode, e.Stat.Gid, e.ACL, e.Default, lookOf(there).style}
	}
	return err
}

// listOriginals puts in the manifest what this copy has noted of its directories.
func (a *applier) listOriginals() {
	a.Stripped = slices.DeleteFunc(a.Stripped, func(name []byte) bool {
		_, written := a.stripped[string(name)]
		return written
	})
	for name, stripped := range a.stripped {
		if stripped {
			a.Stripped = append(a.Stripped, []byte(name))
		}
	}
	for _, o := range a.Originals {
		if _, written := a.originals[string(o.Path)]; !written {
			a.originals[string(o.Path)] = &o
		}
	}
	a.Originals = nil
	for _, name := range slices.Sorted(maps.Keys(a.originals)) {
		if o := a.originals[name]; o != nil {
			a.Originals = append(a.Originals, *o)
		}
	}
}
