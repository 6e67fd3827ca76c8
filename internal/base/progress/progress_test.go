package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAPipeGetsPlainLinesUntilTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		stop := Show(&out, func() string { return "half" })
		time.Sleep(12 * time.Second)
		stop()
		time.Sleep(time.Minute)
		assert.Equal(t, "half\nhalf\n", out.String())
	})
}
