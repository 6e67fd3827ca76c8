package feed

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/blake3"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

// notary signs a digest with the digest itself.
type notary struct {
	Network
	signed [32]byte
}

func (n *notary) Sign(digest [32]byte) (certificate, signature []byte, err error) {
	n.signed = digest
	return nil, digest[:], nil
}

func (*notary) Verify(digest [32]byte, _, signature []byte) error {
	if !slices.Equal(digest[:], signature) {
		return errors.New("the signature is of another digest")
	}
	return nil
}

// Release c593eaaa knows no joints, so the signature is all that keeps it from misreading a pack.
func TestAnEarlierReleaseRefusesAPack(t *testing.T) {
	store, segment := &notary{}, list.Segment{From: 1, To: 2}
	segment.List = 7
	pack, err := seal(store, segment, nil, nil)
	require.NoError(t, err)
	_, err = open(store, segment, pack.bytes)
	require.NoError(t, err)

	earlier := block.ID{Stub: segment.File}.Append([]byte("farsnap pack 2\x00"))
	for _, n := range []uint64{7, 1, 2} {
		earlier = binary.BigEndian.AppendUint64(earlier, n)
	}
	require.Error(t, store.Verify(blake3.Sum256(earlier), nil, store.signed[:]))
}
