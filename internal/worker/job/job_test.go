package job

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/reader/view"
)

func TestOnlyASubstantialStallIsReported(t *testing.T) {
	report := func(before, after view.Stats, elapsed time.Duration) string {
		var text strings.Builder
		NewWatcher(&text, "--look-ahead", before).noteCold(after, elapsed)
		return text.String()
	}
	stalled := view.Stats{ColdWaits: 500, ColdWait: 30 * time.Second}
	assert.Regexp(t, "500 cold opens.*30s of its 40s.*--look-ahead", report(view.Stats{}, stalled, 40*time.Second))
	assert.Empty(t, report(view.Stats{}, stalled, time.Hour))
	assert.Empty(t, report(stalled, stalled, 40*time.Second), "an earlier job of the same view stalled")
	stalled.LookAhead = true
	assert.Empty(t, report(view.Stats{}, stalled, 40*time.Second))
}
