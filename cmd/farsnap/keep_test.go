package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAListByDescriptorGivesItsRuleNoName(t *testing.T) {
	list, err := os.Create(t.TempDir() + "/list")
	require.NoError(t, err)
	defer list.Close()
	nameOf := func(from string) string { return (&keepOptions{pathFlags: pathFlags{from: from}}).listName() }
	assert.Equal(t, "list:"+list.Name(), nameOf(list.Name()))
	assert.Empty(t, nameOf(fmt.Sprint("/dev/fd/", list.Fd())))
	assert.Empty(t, nameOf(fmt.Sprint("/proc/self/fd/", list.Fd())))
}
