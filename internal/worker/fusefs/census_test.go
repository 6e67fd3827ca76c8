package fusefs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStalledCensusDoesNotPutOffTheNextForLong(t *testing.T) {
	var c census
	began := time.Now()
	c.record(nil, time.Hour)
	assert.WithinRange(t, c.next, began.Add(maxCensusRest), time.Now().Add(maxCensusRest))
}
