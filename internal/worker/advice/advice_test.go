package advice

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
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

// play runs a job for some time, with the reports that its agent gives at each age.
func play(t *testing.T, lasts time.Duration, at func(age time.Duration) (view.Stats, *pb.Problem)) (said string) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		began := time.Now()
		inspect := func(context.Context) (*pb.AgentView, error) {
			stats, stall := at(time.Since(began))
			encoded, err := json.Marshal(stats)
			return &pb.AgentView{Stats: encoded, Stall: stall}, err
		}
		first, _ := inspect(t.Context())
		w := NewWatcher(&text, "--look-ahead", first)
		ctx, cancel := context.WithTimeout(t.Context(), lasts+time.Millisecond)
		defer cancel()
		w.Run(ctx, inspect)
		last, _ := at(lasts)
		w.Finish(&text, last)
		said = text.String()
	})
	return said
}

func TestALongWaitHasProgressAndAClosingLine(t *testing.T) {
	said := play(t, 300*time.Second, func(age time.Duration) (view.Stats, *pb.Problem) {
		if age > 100*time.Second { // The agent has restarted.
			age -= 100 * time.Second
		}
		return view.Stats{ReadBytes: int64(age.Seconds()) << 20, ColdWaits: int64(age.Seconds()), Waited: view.Waited{Source: age * 8 / 10, Listings: age / 10}}, nil
	})
	assert.Equal(t, 4, strings.Count(said, "still waiting"), said)
	assert.Contains(t, said, "this job waited for 4m30s of its 5m0s: 4m0s for files to cross the link, 30s for listings; --look-ahead")
}

func TestAJobHearsOnceWhatItsDataSetWouldCost(t *testing.T) {
	for want, set := range map[string]view.DataSet{
		"about 21m20s at this pace; `farsnap warm /data/train` .* --look-ahead .* 15 GiB on the link and in the stores, about 13s at 10 Gbit/s": {
			Path: "data/train", Files: 160_000, Bytes: 16e9, ColdBytes: 16e9, RoomBytes: 1e12,
		},
		`at least 9000 files.*farsnap estimate \$'/-a b\\x27\\n'`:       {Path: "-a b'\n", Files: 9000, Partial: true},
		"stalled on 250 cold opens":                                     {Files: notableFiles - 1},
		"15 GiB that is cold doesn't fit in the 954 MiB.*farsnap order": {Files: 160_000, Bytes: 16e9, ColdBytes: 16e9, RoomBytes: 1e9},
	} {
		said := play(t, 4*time.Second, func(age time.Duration) (view.Stats, *pb.Problem) {
			return view.Stats{ColdWaits: int64(125 * age.Seconds()), ColdWait: 8 * age, DataSet: &set}, nil
		})
		assert.Regexp(t, "^.*"+want+".*\n$", said)
	}
}

func TestAJobThatWaitedLittleHearsNothing(t *testing.T) {
	assert.Empty(t, play(t, time.Hour, func(age time.Duration) (view.Stats, *pb.Problem) {
		return view.Stats{Waited: view.Waited{Source: time.Hour, Site: age / 20}}, nil // An earlier job waited for the source.
	}))
}

func TestAnOutageIsNotBlamedOnTheJob(t *testing.T) {
	said := play(t, time.Minute, func(age time.Duration) (view.Stats, *pb.Problem) {
		return view.Stats{Waited: view.Waited{Site: age}}, &pb.Problem{What: "no store answers"}
	})
	assert.Contains(t, said, "mostly an outage (no store answers)")
}
