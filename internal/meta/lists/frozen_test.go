package lists

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
)

func TestFrozen(t *testing.T) {
	const id, user = 1<<63 + 1, 4_000_000_000
	created, blocks := time.Unix(1_800_000_000, 0).UTC(), files(100, 200)
	name := fmt.Sprintf(fileName, uint64(id))
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			s := New(nil)
			l := s.lists.add(id, user, created)
			s.lists.extend(l, named(blocks))
			s.lists.keep(l)
			require.NoError(t, s.save(dir, created, true))
		},
		Read: func(t *testing.T, dir string) error {
			s := New(nil)
			err := s.load(dir)
			if l := s.lists.lists[id]; err == nil {
				require.Equal(t, []any{blocks, uint32(user), created}, []any{l.blocks, l.user, l.created})
				want := named(blocks)
				if durable.LoadSince(filepath.Join(dir, name), 2, format, &savedList{}) == nil { // Format 1 has no names.
					require.Equal(t, want, l.reads())
				}
			}
			return err
		},
		Supersede: frozen.StateFile(name, format),
	}.Test(t)
}
