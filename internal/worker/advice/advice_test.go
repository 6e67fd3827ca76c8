package advice

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

func TestOnlyASubstantialStallIsReported(t *testing.T) {
	report := func(before, after view.Stats, elapsed time.Duration) string {
		var text strings.Builder
		(&Watcher{out: &text, flag: "--look-ahead", before: before}).noteCold(after, elapsed)
		return text.String()
	}
	stalled := view.Stats{ColdWaits: 500, ColdWait: 30 * time.Second}
	assert.Regexp(t, "500 cold opens.*30s of its 40s.*--look-ahead", report(view.Stats{}, stalled, 40*time.Second))
	assert.Empty(t, report(view.Stats{}, stalled, time.Hour))
	assert.Empty(t, report(stalled, stalled, 40*time.Second), "an earlier job of the same view stalled")
	stalled.LookAhead = true
	assert.Empty(t, report(view.Stats{}, stalled, 40*time.Second))
}

func TestAStallThatComesAndGoesIsNotRepeatedAtOnce(t *testing.T) {
	var text strings.Builder
	w, now := NewWatcher(&text, "", nil), time.Now()
	slow, down := &pb.Problem{What: "slow"}, &pb.Problem{What: "down"}
	for _, cause := range []*pb.Problem{nil, slow, slow, nil, slow, nil, down} {
		w.noteStall(cause, now)
	}
	w.noteStall(down, now.Add(repeatAfter))
	assert.Regexp(t, "^.*slow.*\n.*no longer.*\n.*down.*\n.*down.*\n$", text.String())
}
