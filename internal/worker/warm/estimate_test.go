package warm

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALargeWarmThatFitsAndFetchesNeedsWay(t *testing.T) {
	for sizes, want := range map[[2]int64]bool{{80, 10}: true, {80, 0}: false, {80, 1}: false, {40, 40}: false, {120, 50}: false} {
		assert.Equal(t, want, Report{Counted: true, RoomBytes: 100, Bytes: sizes[0], MissingBytes: sizes[1]}.needsWay(), sizes)
	}
}
