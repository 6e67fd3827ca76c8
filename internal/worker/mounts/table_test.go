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

func TestOnlyAnOverlayWithCopiesMayRenumberAViewsFiles(t *testing.T) {
	table := Table{
		1: {FSType: fsType},
		2: {FSType: "overlay", VFSOptions: "ro,lowerdir=a:b"},
		3: {FSType: "overlay", VFSOptions: "rw,lowerdir=a,upperdir=b", Source: LayerSource("view")},
		4: {FSType: "overlay", VFSOptions: "rw,lowerdir=a,upperdir=b"},
		5: {FSType: "overlay", VFSOptions: "ro,lowerdir=a:b,metacopy=on"},
	}
	for id, want := range map[uint64]bool{1: false, 2: false, 3: false, 4: true, 5: true, 6: true} {
		assert.Equal(t, want, table.MayRenumber(id), id)
	}
}
