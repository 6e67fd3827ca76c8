package mounts

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAViewCountsOnceHoweverOftenItIsMounted(t *testing.T) {
	table := Table{
		1: {FSType: "ext4", Source: "/dev/sda"},
		2: {FSType: fsType, Source: sourcePrefix + "a"},
		3: {FSType: fsType, Source: sourcePrefix + "a"},
		4: {FSType: "overlay", Source: LayerSource("a")},
		5: {FSType: fsType, Source: sourcePrefix + "b"},
	}
	assert.Equal(t, 2, table.CountViews())
}
