package serve

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/sent"
)

// changedTo is an Index in which every file has that mode now, or is gone if that is zero.
type changedTo struct {
	everywhere
	mode uint32
}

func blockOf(owner, mode uint32) sent.Block {
	return sent.Block{Audience: access.Reach{}.Audience(&tree.Attr{UID: owner, Mode: mode})}
}

func (x changedTo) Find(_ tree.Snapshot, _ tree.Stub, use func(tree.Link, driver.Ref) error) error {
	if x.mode == 0 {
		return ErrOtherVersion
	}
	return use(tree.Link{}, driver.Ref{Audience: blockOf(1, x.mode).Audience})
}

func TestAFileThatWasClosedOrDeletedConfirmsNoGuess(t *testing.T) {
	matches := func(now uint32, other sent.Block) bool {
		return (&Files{Index: changedTo{mode: now}}).StillMatch(blockOf(1, 0o644), other)
	}
	assert.True(t, matches(0o644, blockOf(2, 0o644)))
	assert.False(t, matches(0o600, blockOf(2, 0o644)))
	assert.False(t, matches(0o600, blockOf(1, 0o644)))
	assert.False(t, matches(0, blockOf(2, 0o644)))
	assert.False(t, matches(0, blockOf(1, 0o666)))
	assert.True(t, matches(0, blockOf(1, 0o644)))
}
