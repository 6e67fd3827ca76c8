package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// Audit implements driver.Reholder.
func (d *Driver) Audit(ctx context.Context, id uuid.UUID) (difference string, err error) {
	h, t, done, err := d.use(id)
	if err != nil {
		return "", err
	}
	defer done()
	if err = d.checkRecorded(ctx, &subject{top: t}, h); errors.Is(err, errChanging) {
		return fmt.Sprintf("%q is not as it was adopted: %v", h.Path, err), nil
	}
	return "", err
}

// identify gives an entry its inode number, keeps the walk out of what is unlisted, and reports whether it is as recorded.
func (m manifest) identify(e entry) (bool, error) {
	was, err := m.lookup(byName, uint64(e.Parent), e.Name)
	if was == nil {
		return false, err
	}
	if e.Ino = was.Ino; was.IsUnlisted() {
		e.SetUnlisted()
	}
	return e.foreign || was.inode == e.inode && was.Ctime == e.Ctime && was.Mode == e.Mode && (e.IsSymlink() || was.Size == e.Size), nil
}

// wasMountPoint reports whether another directory was recorded under e's name. If its parent is unchanged, only a mount explains that.
func (m manifest) wasMountPoint(e entry) bool {
	was, _ := m.lookup(byName, uint64(e.Parent), e.Name) // identify has just read it.
	return was != nil && was.IsDir() && e.IsDir() && (was.inode != e.inode || was.birth != e.birth)
}

// checkRecorded returns errChanging unless a subject is just as h's manifest says, but for its top.
func (d *Driver) checkRecorded(ctx context.Context, s *subject, h *hold) error {
	m := d.manifests.of(h)
	var count int64
	for f, err := range m.files(0) {
		if err != nil {
			return err
		}
		count += int64(len(f.links))
	}
	var covered bool // A mount may hide names. The directories' ctimes show that no others are missing.
	sums := newSummer(ctx, m, false)
	err := walk(ctx, s.top, func(e entry) error {
		if count--; e.Parent == 0 {
			e.Ino = tree.Root
			return nil
		}
		covered = covered || s.remounted && e.foreign && s.kind != image
		if same, err := m.identify(e); !same {
			if err == nil && s.remounted && m.wasMountPoint(e) {
				e.SetUnlisted()
				return nil
			}
			return cmp.Or(err, fmt.Errorf("%q: %w", e.Name, errChanging))
		}
		if s.kind == image && h.Summed {
			return sums.add(e)
		}
		return nil
	})
	if err = cmp.Or(sums.wait(), err); err == nil && count != 0 && !covered {
		return fmt.Errorf("it lacks %d names: %w", count, errChanging)
	}
	return err
}
