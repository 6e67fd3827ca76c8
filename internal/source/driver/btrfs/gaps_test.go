package btrfs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func TestANestedSubvolumesOwnerIsFoundWhereverItHasMoved(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, "for name in roots users deleted; do btrfs subvolume create $name; done; chown 1001 users")
	taken := h.Take()
	shell(t, fs.Subvolume, "mv roots moved; mv users roots; btrfs subvolume delete deleted")
	gaps, err := h.Driver.Gaps(t.Context(), taken.UUID)
	require.NoError(t, err)
	owners := map[string]uint32{}
	for _, name := range []string{"roots", "users", "deleted"} {
		if uid, known := gaps.Owner(tree.Link{Parent: tree.Root, Name: name}); known {
			owners[name] = uid
		}
	}
	require.Equal(t, map[string]uint32{"roots": 0, "users": 1001}, owners)
}
