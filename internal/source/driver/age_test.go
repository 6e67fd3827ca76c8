package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAgeBefore(t *testing.T) {
	early, late := time.Unix(100, 0), time.Unix(200, 0)
	published := Age{Time: time.Unix(150, 0), FileSystem: "tank", Transaction: 7, Series: "daily", Rank: "03"}
	for name, c := range map[string]struct {
		age    Age
		before bool
	}{
		"the same":                               {published, false},
		"another driver's, earlier":              {Age{Time: early}, true},
		"another driver's, later":                {Age{Time: late}, false},
		"live, after the clock stepped back":     {Age{Live: true, Time: early}, false},
		"followed, after the clock stepped back": {Age{Time: early, FileSystem: "tank", Transaction: 8}, false},
		"taken while the clock was ahead":        {Age{Time: late, FileSystem: "tank", Transaction: 6}, true},
		"taken after the disk was restored":      {Age{Time: late, FileSystem: "tank", Transaction: 6, Series: "daily", Rank: "02", Forked: true}, false},
		"from before the disk was restored":      {Age{Time: early, FileSystem: "tank", Transaction: 9, Forked: true}, true},
		"of a new file system":                   {Age{Time: late, FileSystem: "other", Transaction: 1}, false},
		"a copy that was finished late":          {Age{Time: late, Series: "daily", Rank: "02"}, true},
		"an old copy under a later name":         {Age{Time: early, Series: "daily", Rank: "04"}, true},
		"of another series":                      {Age{Time: late, Series: "hourly", Rank: "01"}, false},
	} {
		assert.Equal(t, c.before, c.age.Before(published), name)
		assert.False(t, c.age.Before(Age{}), name)
	}
}
