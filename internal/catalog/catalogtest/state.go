package catalogtest

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
)

// State is one snapshot of a Model, with the content versions that it must get.
type State struct {
	Snapshot tree.Snapshot
	Files    map[tree.Ino]tree.File
}

// Entries returns every entry, by directory and name.
func (s *State) Entries() (entries []tree.Entry) {
	for _, f := range s.Files {
		for _, l := range f.Links {
			entries = append(entries, tree.Entry{Link: l, Attr: f.Attr})
		}
	}
	slices.SortFunc(entries, byLink)
	return entries
}

func byLink(a, b tree.Entry) int {
	return cmp.Or(cmp.Compare(a.Parent, b.Parent), strings.Compare(a.Name, b.Name))
}

// Records returns the values of the tree's records, by key.
func (s *State) Records() map[string]string {
	records := map[string]string{}
	for _, e := range s.Entries() {
		key := catalog.Key{Space: catalog.NamesSpace, Ino: e.Ino, Parent: e.Parent, Name: []byte(e.Name)}
		records[string(key.Append(nil))] = string(tree.AppendAttr(nil, &e.Attr, &tree.Usual))
		key.Space = catalog.FilesSpace
		records[string(key.Append(nil))] = string(catalog.Present)
	}
	return records
}

// Has reports whether a regular file has those bytes.
func (s *State) Has(stub tree.Stub) bool {
	a := s.Files[stub.Ino].Attr
	return a.IsRegular() && a.Stub() == stub
}

// Under reports whether one of the names of ino lies below directory top.
func (s *State) Under(ino, top tree.Ino) bool {
	return slices.ContainsFunc(s.Files[ino].Links, func(l tree.Link) bool { return l.Parent == top || s.Under(l.Parent, top) })
}

// Walk returns the entries that c shows for the snapshot, by directory and name.
func (s *State) Walk(c *catalog.Catalog) ([]tree.Entry, error) {
	r, err := c.At(s.Snapshot.Version())
	if err != nil {
		return nil, err
	}
	defer r.Close()
	root, err := r.Lookup(0, "")
	entries := []tree.Entry{root}
	for i := 0; i < len(entries) && err == nil; i++ {
		if dir := entries[i]; dir.IsDir() {
			err = r.List(dir.Ino, "", func(name []byte, a *tree.Attr) bool {
				entries = append(entries, tree.Entry{Link: tree.Link{Parent: dir.Ino, Name: string(name)}, Attr: *a})
				return true
			})
		}
	}
	slices.SortFunc(entries, byLink)
	return entries, err
}

// Check requires that c shows exactly this state, with a right digest.
func (s *State) Check(t require.TestingT, c *catalog.Catalog) {
	got, err := s.Walk(c)
	require.NoError(t, err)
	want := s.Entries()
	require.Len(t, got, len(want))
	for i := range want {
		require.Equal(t, want[i], got[i])
	}
	require.NoError(t, c.Verify(context.Background(), s.Snapshot))
}
