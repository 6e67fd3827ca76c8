package source

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

// A young catalog may give its tree a new number, and a backup's tree may be an old one.
func TestOnlyAnOriginalLedgerStaysYoung(t *testing.T) {
	for _, original := range []bool{true, false} {
		s := &daemon{ledger: &pb.SourceLedger{Young: true}, original: original}
		s.noteRestore()
		assert.Equal(t, original, s.ledger.Young)
	}
}
