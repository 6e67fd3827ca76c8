package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func TestAClaimGivesItsLinesBack(t *testing.T) {
	pins := Range{Subtree: 1<<63 + 1, First: 2, Last: 1 << 60}
	claim, err := NewClaim([]string{pins.Line(), UserLine(1<<32 - 1), MoveLine(7)})
	require.NoError(t, err)
	got, has := claim.Range()
	require.Equal(t, []any{pins, true, uint32(1<<32 - 1), int64(7)}, []any{got, has, claim.UID(), claim.Move()})
	require.Empty(t, claim.Pins())
	_, has = Claim("move:7\npin").Range()
	require.False(t, has)
}

func TestFreeTakesOnlyLaterVersionsAndNothingThatWasAskedForSince(t *testing.T) {
	d := mustOpen(t, vfs.Default, t.TempDir(), MinCapacity)
	defer d.Close()
	var ids, freed []block.ID
	for n := range uint64(4) {
		id := block.ID{Stub: tree.Stub{Ino: 7, Version: tree.Version{Number: n + 1}, Size: 1}}
		require.NoError(t, d.carry[probation].append([]write{{frame: block.Seal(nil, id, []byte{1}, block.Fast)}}))
		ids = append(ids, id)
	}
	const claim = "range:0000000000000001:0:9"
	free := func(after uint64, judged Moment) error {
		return alone(d).Free(claim, after, judged, func(ids []block.ID) { freed = append(freed, ids...) })
	}
	mustLabel(t, d, claim, ids)
	judged := Now()
	mustLabel(t, d, claim, ids[3:])
	require.ErrorIs(t, free(2, judged), ErrAskedAgain)
	require.Empty(t, freed)

	require.NoError(t, free(2, Now()))
	require.Equal(t, ids[2:], freed)
	require.Equal(t, ids[2:], d.Remove(ids))
	require.NoError(t, free(0, Now()))
	require.Empty(t, d.Claims())
	require.Zero(t, d.claims.charged())
}
