// Package trend says when a disk will be full.
package trend

import (
	"slices"
	"time"
)

// The rate of filling is taken over Window, and over a quarter of that, and so on
// down to Shortest. Each is believed for reach times its own length.
const (
	Window   = time.Hour
	Shortest = time.Minute
	reach    = 24
)

// Sample is the free space at one time.
type Sample struct {
	At   time.Time
	Free int64
}

// SecondsUntilFull extends a steady fall of free space to none, or returns -1.
func SecondsUntilFull(trend []Sample) int64 { return ExtendFall(trend, Shortest) }

// ExtendFall is SecondsUntilFull on the evidence of another shortest span.
func ExtendFall(trend []Sample, shortest time.Duration) int64 {
	if len(trend) == 0 {
		return -1
	}
	const century = 100 * 365 * 24 * 3600
	last, soonest := trend[len(trend)-1], int64(-1)
	span := last.At.Sub(trend[0].At)
	for window := span; window >= shortest; window /= 4 {
		rate := steadyFall(trend, window)
		if rate <= 0 {
			continue
		}
		left := min(float64(last.Free)/rate, century)
		believed := left <= reach*window.Seconds() || window > Window-Shortest
		if believed && (soonest < 0 || int64(left) < soonest) {
			soonest = int64(left)
		}
	}
	return soonest
}

// steadyFall returns the bytes a second by which free space fell in at least three
// quarters of the last window. One large write lies in two of them at most.
func steadyFall(trend []Sample, window time.Duration) float64 {
	end := trend[len(trend)-1].At
	freeAt := func(quartersAgo int) int64 {
		at := end.Add(-window / 4 * time.Duration(quartersAgo))
		i, _ := slices.BinarySearchFunc(trend, at, func(s Sample, at time.Time) int { return s.At.Compare(at) })
		return trend[i].Free
	}
	var falls [4]int64
	for i := range falls {
		falls[i] = freeAt(i+1) - freeAt(i)
	}
	slices.Sort(falls[:])
	// Space that was freed in the fourth counts too.
	return min(float64(falls[1]), float64(freeAt(4)-freeAt(0))/4) / (window / 4).Seconds()
}
