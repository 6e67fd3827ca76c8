package retain

import (
	"slices"
	"time"

	"farsnap/internal/source/driver"
)

// lastMoment leaves a file system the time to free a released snapshot, several times over.
const lastMoment = 5 * freeingTime

// IsShort reports whether the site's writes are about to fail, or the floor to break a hold.
func (st *Meter) IsShort(floor int64) bool {
	space := st.Last
	if space.Total == 0 || space.Doubt != nil {
		return false
	}
	return space.Free-floor < space.Total/warnFraction || st.SecondsLeft >= 0 && st.SecondsLeft < int64(lastMoment/time.Second) ||
		slices.ContainsFunc(space.Quotas, func(q driver.Quota) bool { return q.Held > 0 && q.Free < q.Total/warnFraction })
}
