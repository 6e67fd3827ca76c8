package keep

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

// slowLink is a queue on a link that carries one batch in each second.
type slowLink struct {
	inputs
	now    time.Time
	rules  map[string]*rule
	wished []*pb.Input
}

func newSlowLink() *slowLink { return &slowLink{now: time.Unix(1e9, 0), rules: map[string]*rule{}} }

func (w *slowLink) add(uid uint32, batches int64) *rule {
	in := &pb.Input{Uid: uid, Name: fmt.Append(nil, len(w.wished))}
	r := &rule{Rule: &pb.Rule{Owner: &pb.Owner{Uid: uid}}, key: in.RuleKey(), secured: true, feeding: true, cold: batches * batchBytes, coldLeft: batches * batchBytes}
	w.rules[r.key], w.wished = r, append(w.wished, in)
	return r
}

// allowed lets a second pass, and returns the rules that may start a batch.
func (w *slowLink) allowed() (rules []*rule) {
	w.now = w.now.Add(time.Second)
	w.wish("kestrel", w.wished, w.now)
	w.arrange(w.rules, w.now)
	for _, in := range w.order {
		if in.allowed {
			rules = append(rules, in.rule)
		}
	}
	return rules
}

func (w *slowLink) carry(r *rule) {
	r.coldLeft -= batchBytes
	r.feeding = r.coldLeft > 0
	w.charge(r.Owner.Uid, batchBytes, w.now)
}

func TestNoInputEndsLaterThanOnEqualShares(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 2)), newSlowLink()
	lines, left := map[uint32][]*rule{}, map[*rule]float64{} // on equal shares
	ended, endedEqually := map[*rule]int{}, map[*rule]int{}
	for second := 0; second < 3000 || len(lines) > 0 || len(ended) < len(w.rules); second++ {
		if second < 3000 && random.IntN(60) == 0 {
			uid, batches := uint32(random.IntN(6)), int64(1)<<random.IntN(9)
			r := w.add(uid, batches)
			lines[uid], left[r] = append(lines[uid], r), float64(batches)
		}
		if allowed := w.allowed(); len(ended) < len(w.rules) {
			require.Len(t, allowed, 1)
			if w.carry(allowed[0]); allowed[0].coldLeft == 0 {
				ended[allowed[0]] = second
			}
		}
		share := 1 / float64(max(len(lines), 1))
		for uid, line := range lines {
			if left[line[0]] -= share; left[line[0]] <= 0 {
				if endedEqually[line[0]], lines[uid] = second, line[1:]; len(line) == 1 {
					delete(lines, uid)
				}
			}
		}
	}
	gained := 0
	for r, second := range ended {
		assert.LessOrEqual(t, second, endedEqually[r]+1)
		gained += endedEqually[r] - second
	}
	assert.Greater(t, gained/len(ended), 20)
}

func TestAUsersInputsGoInTheirOrderAndASmallOnePassesAnothersHugeOne(t *testing.T) {
	w := newSlowLink()
	huge, next := w.add(1, 1000), w.add(1, 1)
	w.carry(w.allowed()[0])
	assert.Equal(t, []*rule{huge}, w.allowed())
	small := w.add(2, 2)
	assert.Equal(t, []*rule{small}, w.allowed())
	small.feeding, small.coldOut = false, 2*leastWindow
	assert.Empty(t, w.allowed(), "it has yet to leave the link")
	small.coldOut = batchBytes
	assert.Equal(t, []*rule{small, huge}, w.allowed())
	slices.Reverse(w.wished)
	assert.Same(t, next, w.allowed()[0])
}

func TestAStalledUserHoldsUpNoOther(t *testing.T) {
	w := newSlowLink()
	for range 10 {
		w.add(1, 1)
	}
	other := w.add(2, 100)
	for range stallTime / time.Second {
		require.NotContains(t, w.allowed(), other)
	}
	w.allowed()
	assert.Contains(t, w.allowed(), other)

	w.arrange(w.rules, w.now.Add(2*queueLease))
	assert.Empty(t, w.byKey, "a silent sweep leaves plain rules")
}
