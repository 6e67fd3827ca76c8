package publish

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// namesakes is a driver whose tree has "b", with that ctime, and "old/b".
type namesakes struct {
	*mounter
	ctime time.Time
}

func (n namesakes) Scan(_ context.Context, _ uuid.UUID, emit driver.Emit) error {
	dir := func(ino, parent tree.Ino, name string) driver.File {
		return driver.File{
			Attr:  tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: 0o40755, Ctime: tree.Time{Sec: n.ctime.Unix()}},
			Links: []tree.Link{{Parent: parent, Name: name}},
		}
	}
	return emit([]driver.File{dir(tree.Root, 0, ""), dir(7, tree.Root, "b"), dir(8, tree.Root, "old"), dir(9, 8, "b")})
}

func TestANewDirectoryWhereANewMountWasRenamedAwayIsNoGap(t *testing.T) {
	seen := time.Now().Add(-time.Minute)
	later, earlier := seen.Add(2*time.Second), seen.Add(-time.Hour)
	for name, c := range map[string]struct {
		looks [][]string // the first is at seen
		ctime time.Time
		isGap bool
	}{
		"renamed":                    {[][]string{{"b"}, {"old/b"}}, later, false},
		"renamed, and no look since": {[][]string{{"b"}}, later, false},
		"moved off its directory":    {[][]string{{"b"}, {"old/b"}}, earlier, true},
		"the other was there":        {[][]string{{"b", "old/b"}, {"old/b"}}, later, true},
		"the other came later":       {[][]string{{"b"}, nil, {"old/b"}}, later, true},
		"no look saw the other":      {[][]string{{"b"}, nil}, later, true},
	} {
		d := namesakes{&mounter{nested: &nested{dir: t.TempDir()}, points: map[tree.Ino]string{9: "old/b"}}, c.ctime}
		p := New(&config.Source{Dir: t.TempDir()}, d, newCatalogless(t, d).catalog)
		for i, points := range c.looks {
			p.points.note(seen.Add(time.Duration(i)*4*time.Second), points)
		}
		require.True(t, nextHasGap(t, p, driver.Age{Time: seen.Add(3 * time.Second)}), name)
		r, err := p.catalog.At(p.catalog.Newest().Version())
		require.NoError(t, err)
		b, err := r.Resolve("b")
		r.Close()
		require.NoError(t, err)
		require.Equal(t, c.isGap, b.IsGap(), name)
	}
}
