package view

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAUsersCountersDoNotDependOnWhatAListHasBroughtInVain(t *testing.T) {
	shown := func(unread int64) []int64 {
		brought := Prefetched{300 + unread, 300}
		s := Redact(Stats{SiteBytes: 700 + unread, listBytes: 200 + unread, Prefetch: PrefetchStats{List: brought, Loader: brought}})
		return []int64{s.SiteBytes, s.Prefetch.List.FetchedBytes, s.Prefetch.Loader.FetchedBytes}
	}
	assert.Equal(t, shown(0), shown(12345))
}
