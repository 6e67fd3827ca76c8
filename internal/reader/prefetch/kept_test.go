package prefetch

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestKeptFilesRaiseTheBudgetAtTheStoresAndNotOnTheLink(t *testing.T) {
	var plain, kept Budget
	kept.ReadsKept()
	assert.Greater(t, min(kept.Spare(Site), kept.Spare(List)), int64(1<<30))
	assert.Equal(t, plain.Spare(Link), kept.Spare(Link))
}
