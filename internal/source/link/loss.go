package link

import (
	"math"
	"time"

	"farsnap/internal/rpc/wire"
)

// A path with a shallow buffer drops packets before it delays them, so the window
// would grow without end. TCP then backs some connections off for many seconds, with
// urgent blocks stuck in them. So loss puts a ceiling on the window.
const (
	// tolerableLoss is the part of its bytes that TCP may have to send again.
	tolerableLoss = 0.03
	// heavyLoss is never random: the path has become narrower.
	heavyLoss = 0.1
	// lossSample is the least traffic that says anything about loss.
	lossSample = 4 << 20
	// The ceiling falls by the first factor with loss, and rises by the second without.
	lossFall, lossRise = 0.85, 1.04
	// After lossRecovery periods it is back where loss began. If there is none there now,
	// the loss was a passing one, and each further period rises faster.
	lossRecovery = 4
	// maxStretch is the most base round trips' worth of bytes that light loss leaves in flight.
	maxStretch = 2
)

// noteLoss takes what TCP has sent in a period. Random loss doesn't lessen as the
// ceiling falls, so it stays above half of what the path has lately carried. Busy machines
// stretch the round trip, and the same rate then needs more in flight: only heavy loss takes that away.
func (w *window) noteLoss(sent wire.Sent, period time.Duration) {
	carried := float64(sent.All-sent.Again) * float64(w.base) / float64(period)
	heavy := float64(sent.Again) > heavyLoss*float64(sent.All)
	memory := 0.998
	if heavy {
		memory = lossFall
	}
	w.carried = max(carried, w.carried*memory)
	if float64(sent.Again) > tolerableLoss*float64(sent.All) {
		w.ceiling = int64(max(min(lossFall*float64(w.ceiling), 1.25*w.carried), w.carried/2, minWindow))
		if !heavy {
			w.ceiling = max(w.ceiling, int64(w.carried*min(maxStretch, float64(w.smoothed)/float64(w.base))))
		}
		w.lossless = 0
	} else if w.ceiling < maxWindow {
		w.lossless++
		w.ceiling = int64(math.Pow(lossRise, float64(max(1, w.lossless-lossRecovery))) * float64(w.ceiling))
	}
}

// lossMeter sums up the lanes' counts.
type lossMeter struct {
	since time.Time
	sent  wire.Sent
}

// checkLossLocked ends a period that is long enough to show the last change's effect.
func (s *Server) checkLossLocked(now time.Time) {
	m := &s.loss
	if now.Sub(m.since) < 3*s.window.base {
		return
	}
	for _, se := range s.sessions {
		for _, l := range se.lanes {
			if !l.used {
				continue
			}
			l.used = len(l.unacked) > 0
			if sent := wire.SentOn(l.ctx); sent.All > l.sent.All {
				m.sent.All += sent.All - l.sent.All
				m.sent.Again += sent.Again - l.sent.Again
				l.sent = sent
			}
		}
	}
	if m.sent.All >= min(lossSample, s.window.limit()) {
		s.window.noteLoss(m.sent, now.Sub(m.since))
	}
	*m = lossMeter{since: now}
}
