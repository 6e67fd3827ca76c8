package block

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

func lastBlock(n int) ID {
	return ID{Stub: tree.Stub{Ino: 7, Version: tree.Version{Number: 2, Tag: 99}, Size: int64(3*Size + n)}, Index: 3}
}

func TestFramesRoundTripAndShrinkWhatTheyCan(t *testing.T) {
	noise := make([]byte, Size)
	_, _ = rand.Read(noise)
	for name, c := range map[string]struct {
		data    []byte
		longest int
	}{
		"hole":  {make([]byte, Size), HeaderSize},
		"text":  {bytes.Repeat([]byte("snapshot"), Size/8), Size / 200},
		"noise": {noise, MaxFrameSize},
		"byte":  {[]byte{1}, HeaderSize + 1},
	} {
		id := lastBlock(len(c.data))
		for _, effort := range []Effort{Light, Fast, ForMany} {
			sealed := Seal(nil, id, c.data, effort)
			assert.LessOrEqual(t, len(sealed), c.longest, name)
			frame, rest, err := Parse(append(sealed, 5))
			require.NoError(t, err, name)
			assert.Equal(t, []byte{5}, rest, name)
			assert.Equal(t, id, frame.ID(), name)
			contents, err := frame.Contents(make([]byte, Size))
			require.NoError(t, err, name)
			assert.True(t, bytes.Equal(c.data, contents), name)
		}
	}
}

func TestEveryFlippedBitAndCutIsCaught(t *testing.T) {
	sealed := Seal(nil, lastBlock(64), bytes.Repeat([]byte("abcdefgh"), 8), Fast)
	for bit := range 8 * len(sealed) {
		damaged := bytes.Clone(sealed)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, _, err := Parse(damaged)
		require.ErrorIs(t, err, ErrDamaged)
		_, _, err = Parse(sealed[:bit/8])
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestShortContentsAreAnError(t *testing.T) {
	_, err := Seal(nil, lastBlock(10), []byte("short"), Plain).Contents(make([]byte, 10))
	assert.ErrorIs(t, err, ErrDamaged)
}

func TestContentsOfAnotherLengthAreAnError(t *testing.T) {
	for _, effort := range []Effort{Light, Fast, ForMany} {
		for _, length := range []int{799, 801} {
			for _, room := range []int{length, ScratchSize} {
				_, err := Seal(nil, lastBlock(length), bytes.Repeat([]byte("abcd"), 200), effort).Contents(make([]byte, room))
				require.ErrorIs(t, err, ErrDamaged)
			}
		}
	}
}

func TestLZ4IsReadOnlyUnderItsOwnNumber(t *testing.T) {
	const contents, payload = "abababababababab12345", "\x2aab\x02\x00\x5012345"
	for encoding := range 256 {
		frame := finish(append(begin(nil, lastBlock(len(contents))), payload...), encoding)
		got, err := frame.Contents(make([]byte, Size))
		if encoding == 129 {
			require.NoError(t, err)
			assert.Equal(t, contents, string(got))
		} else if encoding != encodingHole {
			require.ErrorIs(t, err, ErrDamaged, "encoding %d", encoding)
		}
	}
}

func TestIDsPastTheEndAreRefused(t *testing.T) {
	id := lastBlock(1)
	id.Index++
	_, err := UnpackIDs(PackIDs([]ID{lastBlock(1), id}))
	assert.ErrorIs(t, err, ErrDamaged)
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(Seal(nil, lastBlock(800), bytes.Repeat([]byte("abcd"), 200), Fast)))
	f.Add([]byte(Seal(nil, lastBlock(800), bytes.Repeat([]byte("abcd"), 200), Light)))
	f.Add([]byte(Seal(nil, lastBlock(800), bytes.Repeat([]byte("abcd"), 200), ForMany)))
	f.Add(PackIDs([]ID{lastBlock(1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if ids, err := UnpackIDs(data); err == nil {
			require.Equal(t, string(data), string(PackIDs(ids)))
		}
		if frame, _, err := Parse(data); err == nil {
			if contents, err := frame.Contents(make([]byte, Size)); err == nil {
				require.Len(t, contents, frame.ID().Len())
			}
		}
	})
}

func TestEffortFollowsTheWaitForACore(t *testing.T) {
	assert.Equal(t, Fast, EffortFor(0))
	assert.Equal(t, Light, EffortFor(time.Second))
}
