package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func TestAStripeKeepsItsGroupThroughAnAppend(t *testing.T) {
	old := tree.Stub{Ino: 7, Version: tree.Version{Number: 1, Tag: 11}, Size: 10 << 20}
	grown := tree.Stub{Ino: 7, Version: tree.Version{Number: 2, Tag: 12}, Size: 100 << 20}
	groups := map[Group]bool{}
	for _, id := range block.Span(nil, old, 0, old.Size) {
		groups[GroupOf(id)] = true
		assert.Equal(t, GroupOf(id), GroupOf(block.ID{Stub: grown, Index: id.Index}))
	}
	assert.Len(t, groups, 3)
}
