package retain

import (
	"slices"
	"time"
)

const (
	// The rate of filling is taken over trendWindow, and over a quarter of that, and so on
	// down to minTrend. Each is believed for trendReach times its own length.
	trendWindow = time.Hour
	minTrend    = time.Minute
	trendReach  = 24
)

type freeSample struct {
	at   time.Time
	free int64
}

// secondsUntilFull extends a steady fall of free space to none, or returns -1.
func secondsUntilFull(trend []freeSample) int64 { return extendFall(trend, minTrend) }

func extendFall(trend []freeSample, shortest time.Duration) int64 {
	if len(trend) == 0 {
		return -1
	}
	const century = 100 * 365 * 24 * 3600
	last, soonest := trend[len(trend)-1], int64(-1)
	span := last.at.Sub(trend[0].at)
	for window := span; window >= shortest; window /= 4 {
		rate := steadyFall(trend, window)
		if rate <= 0 {
			continue
		}
		left := min(float64(last.free)/rate, century)
		believed := left <= trendReach*window.Seconds() || window > trendWindow-minTrend
		if believed && (soonest < 0 || int64(left) < soonest) {
			soonest = int64(left)
		}
	}
	return soonest
}

// steadyFall returns the bytes a second by which free space fell in at least three
// quarters of the last window. One large write lies in two of them at most.
func steadyFall(trend []freeSample, window time.Duration) float64 {
	end := trend[len(trend)-1].at
	freeAt := func(quartersAgo int) int64 {
		at := end.Add(-window / 4 * time.Duration(quartersAgo))
		i, _ := slices.BinarySearchFunc(trend, at, func(s freeSample, at time.Time) int { return s.at.Compare(at) })
		return trend[i].free
	}
	var falls [4]int64
	for i := range falls {
		falls[i] = freeAt(i+1) - freeAt(i)
	}
	slices.Sort(falls[:])
	// Space that was freed in the fourth counts too.
	return min(float64(falls[1]), float64(freeAt(4)-freeAt(0))/4) / (window / 4).Seconds()
}
