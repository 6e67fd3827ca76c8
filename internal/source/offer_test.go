package source

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree/treetest"
)

type offerWitness struct {
	witnessDriver
	noted func()
}

func (w offerWitness) NoteOffer(uuid.UUID) error {
	w.noted()
	return nil
}

func TestAnOfferIsRecordedWithFewReadsAheadOfIt(t *testing.T) {
	var shares int
	var seen []int
	s := &daemon{driver: offerWitness{noted: func() { seen = append(seen, shares) }}}
	s.shareDisk = func() func() {
		shares++
		return func() { shares-- }
	}
	require.NoError(t, s.noteOfferLocked(treetest.Snapshot("1")))
	assert.Equal(t, []int{1}, seen)
	assert.Zero(t, shares)
}
